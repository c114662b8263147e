package com.kavra.search.simulation.scenario;

import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.FaultInjector;
import java.time.Duration;
import java.util.List;

/** A fault of one node that lasts until {@link #endFault}. */
enum LastingFault {
  CRASH,
  ISOLATION,
  OUTBOUND_CUT,
  INBOUND_CUT,
  CUT_FROM_ONE_NODE,
  CUT_FROM_OTHER_SHARD,
  HUNG_DISK,
  SLOW_DISK,
  /** Every write that needs space fails. */
  FULL_DISK,
  /** Every modification fails. */
  FAILING_DISK;

  SimulationSettings getSettings() {
    return this == FAILING_DISK
        ? SimulationSettings.DEFAULT.withFaultyDisks()
        : SimulationSettings.DEFAULT;
  }

  /** {@code otherShardNodes} host a shard of which {@code faultyNode} is no voter. */
  void injectFault(
      SimulatedCluster cluster,
      SimulatedNode faultyNode,
      List<SimulatedNode> healthyNodes,
      List<SimulatedNode> otherShardNodes) {

    SimulatedNetwork network = cluster.getNetwork();
    String name = faultyNode.getName();
    switch (this) {
      case CRASH -> faultyNode.crash();
      case ISOLATION -> cluster.isolateNode(faultyNode);
      case OUTBOUND_CUT -> healthyNodes.forEach(node -> network.cutOneWay(name, node.getName()));
      case INBOUND_CUT -> healthyNodes.forEach(node -> network.cutOneWay(node.getName(), name));
      case CUT_FROM_ONE_NODE -> network.cutBothWays(name, healthyNodes.getFirst().getName());
      case CUT_FROM_OTHER_SHARD ->
          otherShardNodes.forEach(node -> network.cutBothWays(name, node.getName()));
      case HUNG_DISK -> faultyNode.getProcess().blockDisk();
      case SLOW_DISK -> faultyNode.getProcess().setMaxDiskDelay(Duration.ofSeconds(2));
      case FULL_DISK -> faultyNode.getMachine().fillDisk(/* freeBytes= */ 0);
      case FAILING_DISK -> faultyNode.getMachine().setDiskFailing(true);
    }
  }

  void endFault(SimulatedCluster cluster, SimulatedNode faultyNode) {
    if (this == FAILING_DISK) {
      faultyNode.getMachine().setDiskFailing(false);
    }
    new FaultInjector(cluster).endAllFaults();
  }
}
