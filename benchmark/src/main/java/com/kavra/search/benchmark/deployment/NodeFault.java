package com.kavra.search.benchmark.deployment;

import java.io.IOException;
import java.util.List;

/** A way to fail one node of a launched cluster. */
public enum NodeFault {
  KILL,
  PAUSE;

  public void injectFault(LaunchedCluster cluster, int nodeIndex) {
    sendSignal(this == KILL ? "KILL" : "STOP", cluster.getProcess(nodeIndex));
  }

  public void recoverNode(LaunchedCluster cluster, int nodeIndex) throws IOException {
    if (this == KILL) {
      cluster.restartNode(nodeIndex);
    } else {
      sendSignal("CONT", cluster.getProcess(nodeIndex));
    }
  }

  // The shell's built-in kill exists even where the kill program is not installed.
  private static void sendSignal(String signal, ProcessHandle process) {
    Commands.runCommand(List.of("sh", "-c", "kill -s " + signal + " " + process.pid()));
  }
}
