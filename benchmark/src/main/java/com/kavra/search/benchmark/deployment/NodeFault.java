package com.kavra.search.benchmark.deployment;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A way to fail one node of a launched cluster. */
public enum NodeFault {
  KILL,
  PAUSE,
  /** A graceful stop and an immediate start. Applied to each node, it is a rolling restart. */
  RESTART;

  /** Returns when the node serves HTTP again. A restart ignores {@code outageDuration}. */
  public void failAndRecoverNode(LaunchedCluster cluster, int nodeIndex, Duration outageDuration)
      throws IOException {
    failAndRecoverNodes(cluster, List.of(nodeIndex), outageDuration);
  }

  /** Like {@link #failAndRecoverNode}, for nodes that fail and return together. */
  public void failAndRecoverNodes(
      LaunchedCluster cluster, List<Integer> nodeIndexes, Duration outageDuration)
      throws IOException {
    List<ProcessHandle> processes = nodeIndexes.stream().map(cluster::getProcess).toList();
    if (this == RESTART) {
      processes.forEach(ProcessHandle::destroy);
      processes.forEach(process -> process.onExit().join());
    } else {
      processes.forEach(process -> sendSignal(this == KILL ? "KILL" : "STOP", process));
      Uninterruptibles.sleepUninterruptibly(outageDuration);
    }
    if (this == PAUSE) {
      processes.forEach(process -> sendSignal("CONT", process));
    } else if (nodeIndexes.size() == 1) {
      cluster.restartNode(nodeIndexes.getFirst());
    } else {
      cluster.startNodes();
    }
  }

  // The shell's built-in kill exists even where the kill program is not installed.
  private static void sendSignal(String signal, ProcessHandle process) {
    Commands.runCommand(List.of("sh", "-c", "kill -s " + signal + " " + process.pid()));
  }
}
