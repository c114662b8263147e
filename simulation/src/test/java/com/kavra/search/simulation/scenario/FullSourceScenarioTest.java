package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.Health;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.workload.InsertWorkload;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A move whose source's voters have the disk reserve, but no space to export the partition. */
final class FullSourceScenarioTest {
  private static final int DOCUMENT_COUNT = 3_000;
  private static final int FREE_DISK_BYTES = 20 << 10;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 6, SimulationSettings.DEFAULT);
  private final Simulator simulator = cluster.getSimulator();
  private List<SimulatedNode> sourceVoters;
  private ShardId target;

  @BeforeEach
  void fillDisksAndStartMove() {
    cluster.createIndex(2, 2);
    var controller = cluster.findController().orElseThrow().getClusterNode();
    InsertWorkload workload = new InsertWorkload();
    IntStream.range(0, DOCUMENT_COUNT).forEach(_ -> workload.addId());
    workload.writeAllAndCheckCount(simulator, controller, SimulatedCluster.INDEX_NAME);
    simulator.runFor(Duration.ofSeconds(30));
    ShardId source = getMappedOwner();
    target =
        cluster.getNewestMap().getShards().stream()
            .map(ShardInfo::id)
            .filter(id -> !id.equals(source))
            .findFirst()
            .orElseThrow();
    sourceVoters =
        cluster.getNodes().stream().filter(node -> node.findReplica(source) != null).toList();
    sourceVoters.forEach(node -> node.getMachine().fillDisk(FREE_DISK_BYTES));

    simulator.waitFor(
        controller.getAdmin().startMove(SimulatedCluster.INDEX_NAME, Scenario.PARTITION, target));
  }

  @Test
  void moveEndsOrHealthReportsIt() {
    simulator.runFor(Duration.ofMinutes(3));
    var admin = cluster.findController().orElseThrow().getClusterNode().getAdmin();
    Health health = simulator.waitFor(admin.fetchStatus()).health();
    var moves = cluster.getNewestMap().getMoves();

    assertThat(moves.isEmpty() || health != Health.GREEN)
        .as("health is %s with the moves %s", health, moves)
        .isTrue();
  }

  @Test
  void moveReportsItsCauseThroughChangesOfLeader() {
    simulator.runFor(Duration.ofSeconds(30));
    for (int second = 0; second < 270; second++) {
      ClusterStatus status = fetchStatus();
      assertThat(status.moves().getFirst().status().failure()).contains("out of disk space");
      simulator.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void moveReportsItsCauseAfterAChangeOfController() {
    simulator.runFor(Duration.ofMinutes(3));
    cluster
        .getNetwork()
        .holdMessages(message -> message.body() instanceof ShardMessages.MoveRequest);
    // The network cannot hold the request of a controller that leads the source.
    do {
      SimulatedNode controller = cluster.findController().orElseThrow();
      controller.getProcess().pause();
      simulator.waitUntil(() -> !cluster.findController().orElse(controller).equals(controller));
      controller.getProcess().resume();
    } while (cluster.findController().equals(cluster.findLeader(getMappedOwner())));

    ClusterStatus status = fetchStatus();
    assertThat(status.moves().getFirst().status().failure()).contains("out of disk space");
    assertThat(status.shards())
        .filteredOn(shard -> shard.id().equals(getMappedOwner()))
        .singleElement()
        .matches(shard -> shard.health() != Health.GREEN);
  }

  @Test
  void moveCompletesOnceTheVotersHaveSpace() {
    simulator.runFor(Duration.ofMinutes(3));
    sourceVoters.forEach(node -> node.getMachine().freeDisk());

    simulator.waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
    assertThat(getMappedOwner()).isEqualTo(target);
    cluster.waitUntilSettled();
  }

  private ClusterStatus fetchStatus() {
    return simulator.waitFor(NodeClient.connectToController(cluster).getAdmin().fetchStatus());
  }

  private ShardId getMappedOwner() {
    return cluster.getNewestMap().getRouting(cluster.getIndex().id()).findShard(Scenario.PARTITION);
  }
}
