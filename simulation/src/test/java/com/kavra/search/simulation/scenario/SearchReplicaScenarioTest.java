package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.Json;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies beyond the voters, with clients running. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class SearchReplicaScenarioTest {
  private final Scenario scenario;
  private final SimulatedCluster cluster;

  SearchReplicaScenarioTest(long seed) {
    scenario = new Scenario(seed);
    cluster = scenario.cluster;
  }

  @Test
  void copiesAreAddedAndRemovedWithoutAClientError() {
    scenario.startClients();

    setReplicaCount(5);
    assertThat(cluster.getNodes()).allSatisfy(node -> assertThat(node.getReplicas()).hasSize(2));
    assertThat(
            scenario
                .getLeader(scenario.source)
                .findReplica(scenario.source)
                .getGroup()
                .getStatus()
                .voters())
        .hasSize(3);

    setReplicaCount(2);
    scenario.simulator.waitUntil(
        () -> cluster.getNodes().stream().allMatch(node -> node.getReplicas().size() == 1));

    scenario.workload.stop();
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void writesNeedNoSearchReplica() {
    setReplicaCount(5);
    SimulatedNode leader = scenario.getLeader(scenario.source);
    getSearchReplicas().forEach(node -> node.getProcess().pause());

    var write = scenario.workload.indexDocument(leader, scenario.getExistingId());

    assertThat(scenario.simulator.runUntil(write::isDone, Duration.ofMillis(50))).isTrue();
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void searchReplicasThatAreCutOffFromTheLeaderServeNoStaleRead() {
    setReplicaCount(5);
    SimulatedNode leader = scenario.getLeader(scenario.source);
    cluster.getNetwork().cutBothWays(leader.getName(), getSearchReplicas().getFirst().getName());

    scenario.startClients();
    scenario.simulator.runFor(Duration.ofSeconds(3));
    cluster.getNetwork().heal();

    scenario.workload.stop();
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void searchReplicasImportAMovedPartitionWithoutCopyingTheShard() {
    setReplicaCount(5);
    var checkpointRequests = scenario.holdMessages("group.lease_checkpoint");

    scenario.movePartition(scenario.target);

    scenario.assertInvariantsAndNoClientError();
    assertThat(checkpointRequests.getHeldCount()).isZero();
  }

  private void setReplicaCount(int replicaCount) {
    scenario.simulator.waitFor(
        scenario
            .getAdmin()
            .updateSettings(
                SimulatedCluster.INDEX_NAME,
                Json.MAPPER
                    .createObjectNode()
                    .put("number_of_replicas", replicaCount)
                    .put("max_voters", 3)));
    cluster.waitUntilSettled();
  }

  private List<SimulatedNode> getSearchReplicas() {
    List<NodeId> hosts =
        cluster.getNewestMap().getShard(scenario.source).membership().searchReplicas().serving();
    return cluster.getNodes().stream().filter(node -> hosts.contains(node.getId())).toList();
  }
}
