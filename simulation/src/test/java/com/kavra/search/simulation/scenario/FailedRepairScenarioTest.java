package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard has lost a voter, and every node fails to copy it. */
final class FailedRepairScenarioTest {
  @Test
  void substituteThatHasFailedIsTriedAgain() {
    SingleShardScenario scenario = new SingleShardScenario(/* seed= */ 1, 5);
    scenario.writeDocuments(200);
    var network = scenario.cluster.getNetwork();
    var copies =
        network.holdMessages(
            message ->
                message.typeName().startsWith("raft.")
                    && message.body().toString().contains("shard-0")
                    && !isHost(scenario, scenario.getShard().getVoters(), message.toHost()));
    SimulatedNode lost = scenario.getVoters().getFirst();
    lost.crash();
    scenario.runSeconds(100);
    List<NodeId> planned =
        scenario.getShard().plannedVoters().stream()
            .filter(id -> !scenario.getShard().getVoters().contains(id))
            .toList();
    assertThat(planned).hasSize(1);

    network.holdMessages(
        message ->
            message.typeName().startsWith("raft.")
                && message.body().toString().contains("shard-0")
                && isHost(scenario, planned, message.toHost()));
    copies.release();
    scenario.runSeconds(120);

    assertThat(scenario.getShard().getVoters()).hasSize(3).doesNotContain(lost.getId());
  }

  @Test
  void partitionsLeaveTheShardForShardsWithAllCopies() {
    assertPartitionsLeave(/* minShardCount= */ 1, /* maxPartitionCount= */ 0);
  }

  @Test
  @ExpectedToFail(
      value = "a shard that index.number_of_shards requires keeps its partitions",
      withExceptions = AssertionError.class)
  void partitionsLeaveAShardThatTheIndexRequires() {
    assertPartitionsLeave(/* minShardCount= */ 2, /* maxPartitionCount= */ 3);
  }

  private static void assertPartitionsLeave(int minShardCount, int maxPartitionCount) {
    SimulatedCluster cluster = SimulatedCluster.start(/* seed= */ 1, 6, SimulationSettings.DEFAULT);
    cluster.createIndex(10, minShardCount);
    ShardInfo shard = cluster.getNewestMap().getShards(cluster.getIndex().id()).getLast();
    List<SimulatedNode> voters =
        cluster.getNodes().stream()
            .filter(node -> shard.getVoters().contains(node.getId()))
            .toList();
    cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.typeName().startsWith("raft.")
                    && message.body().toString().contains("shard-1")
                    && voters.stream()
                        .noneMatch(voter -> voter.getName().equals(message.toHost())));

    voters.getLast().crash();
    cluster.getSimulator().runFor(Duration.ofMinutes(3));

    assertThat(
            cluster
                .getNewestMap()
                .getRouting(shard.indexId())
                .getPartitionsByShard()
                .getOrDefault(shard.id(), List.of()))
        .hasSizeLessThanOrEqualTo(maxPartitionCount);
  }

  private static boolean isHost(SingleShardScenario scenario, List<NodeId> ids, String host) {
    return scenario.getNodes(ids).stream().anyMatch(node -> node.getName().equals(host));
  }
}
