package com.kavra.search.simulation.cluster;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.kavra.search.cluster.node.NodeResources;
import com.kavra.search.cluster.node.SerialExecutorFactory;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;

/** Measures the real time that each node's control executor runs, and counts messages and links. */
public final class ControlPlaneMeter {
  private final Map<NodeId, Long> busyNanosByNode = new HashMap<>();
  private final Multiset<String> messageTypes = HashMultiset.create();
  private final Set<List<String>> links = new HashSet<>();

  /**
   * The cost of one period.
   *
   * @param linkCount the ordered pairs of nodes between which a request was sent
   */
  public record Cost(
      Duration busiestNodeTime,
      Duration meanNodeTime,
      Multiset<String> messageTypes,
      int linkCount) {}

  /** Returns the cost since the previous call. */
  public Cost finishPeriod() {
    LongSummaryStatistics nanos =
        busyNanosByNode.values().stream().mapToLong(Long::longValue).summaryStatistics();
    Cost cost =
        new Cost(
            Duration.ofNanos(nanos.getMax()),
            Duration.ofNanos((long) nanos.getAverage()),
            Multisets.copyHighestCountFirst(messageTypes),
            links.size());
    busyNanosByNode.clear();
    messageTypes.clear();
    links.clear();
    return cost;
  }

  public void recordMessage(SimulatedNetwork.Message message) {
    messageTypes.add(message.typeName());
    links.add(List.of(message.fromHost(), message.toHost()));
  }

  /** Returns {@code resources} with a control executor that this meter times. */
  public NodeResources decorateResources(NodeResources resources) {
    SerialExecutorFactory executors =
        new SerialExecutorFactory() {
          @Override
          public SerialExecutor createExecutor(String name) {
            SerialExecutor executor = resources.executors().createExecutor(name);
            return name.equals("control")
                ? new InterceptingExecutor(executor) {
                  @Override
                  protected void runTask(Runnable task) {
                    timeTask(resources.transport().getLocalNodeId(), task);
                  }
                }
                : executor;
          }

          @Override
          public void shutDownExecutor(SerialExecutor executor) {
            resources.executors().shutDownExecutor(executor);
          }
        };
    return new NodeResources(
        resources.transport(),
        executors,
        resources.timerExecutor(),
        resources.fileExecutor(),
        resources.scheduler(),
        resources.logFactory(),
        resources.engineFactory(),
        resources.searcher(),
        resources.processMeter(),
        resources.random());
  }

  private void timeTask(NodeId nodeId, Runnable task) {
    long startNanos = System.nanoTime();
    task.run();
    busyNanosByNode.merge(nodeId, System.nanoTime() - startNanos, Long::sum);
  }
}
