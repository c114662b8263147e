package com.kavra.search.simulation.scenario;

import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.SplittableRandom;

/** Random delays, losses, duplicates and cuts of links, which last until {@link #endFaults}. */
final class NetworkFaults {
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final SplittableRandom random;

  NetworkFaults(SimulatedCluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.random = random;
    network = cluster.getNetwork();
  }

  /** Replaces the current faults. One node, often the controller, loses some or all links. */
  void startFaults() {
    network.heal();
    network.setMaxDelay(Duration.ofMillis(1L << random.nextInt(7)));
    network.setLossProbability(random.nextBoolean() ? 0.02 : 0);
    network.setLateMessages(random.nextBoolean() ? 0.02 : 0, Duration.ofSeconds(8));
    // The transport delivers a write batch at most once.
    network.setDuplicates(random.nextBoolean() ? 0.02 : 0, type -> !type.startsWith("shard.write"));
    SimulatedNode anyNode = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
    SimulatedNode node = random.nextBoolean() ? cluster.findController().orElse(anyNode) : anyNode;
    boolean isTotal = random.nextBoolean();
    int direction = random.nextInt(3);
    for (SimulatedNode other : cluster.getNodes()) {
      if (isTotal || random.nextBoolean()) {
        if (direction != 0) {
          network.cutOneWay(node.getName(), other.getName());
        }
        if (direction != 1) {
          network.cutOneWay(other.getName(), node.getName());
        }
      }
    }
  }

  void endFaults() {
    network.heal();
    network.setMaxDelay(Duration.ofMillis(1));
    network.setLossProbability(0);
    network.setLateMessages(0, Duration.ZERO);
    network.setDuplicates(0, _ -> false);
  }
}
