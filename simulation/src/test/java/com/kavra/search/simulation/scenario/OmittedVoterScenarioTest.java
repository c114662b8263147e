package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A recovery omits a running voter, whose checkpoint is damaged and whose log is ahead of the
 * survivor's.
 */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class OmittedVoterScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final ShardId shard;
  private final SimulatedNode omitted;
  private final NodeClient survivor;

  OmittedVoterScenarioTest(long seed) {
    cluster =
        SimulatedCluster.start(
            seed, 3, SimulationSettings.DEFAULT.withReplication(ReplicationSettings.DEFAULT));
    simulator = cluster.getSimulator();
    cluster.createIndex(2, 2);
    shard =
        cluster.getNewestMap().getRouting(cluster.getIndex().id()).findShard(new PartitionId(0, 1));
    NodeClient client = NodeClient.connectToController(cluster);
    omitted = client.node();
    survivor =
        new NodeClient(
            cluster,
            cluster.getNodes().stream()
                .filter(node -> !node.equals(omitted))
                .findFirst()
                .orElseThrow());
    simulator.waitFor(
        cluster
            .findLeader(shard)
            .orElseThrow()
            .findReplica(shard)
            .getGroup()
            .transferLeadership(survivor.node().getId()));
    simulator.waitUntil(() -> survivor.node().findReplica(shard).getGroup().getStatus().isLeader());

    // The survivor misses one election, an import, and the writes around it.
    survivor.node().crash();
    simulator.runFor(Duration.ofSeconds(5));
    writeSingly(client, "lost-", 100);
    simulator.waitFor(client.getAdmin().startMove(INDEX, Scenario.PARTITION, shard));
    simulator.waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
    simulator.waitFor(omitted.findReplica(shard).getGroup().writeCheckpoint());
    writeSingly(client, "lost-", 200);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::crash);
    DiskImage.capture(
            omitted.getDataDirectory().resolve("member/groups/shard-" + shard, "checkpoints"))
        .damageFiles("")
        .restore();
    List.of(omitted, survivor.node()).forEach(SimulatedNode::ensureRunning);
    simulator.runFor(Duration.ofSeconds(20));
  }

  @Test
  void idleShardGetsASecondCopy() {
    survivor.runRecovery();

    simulator.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getNewestMap().getShard(shard).getVoters()).hasSize(2);
  }

  @Test
  void omittedVoterGetsTheWritesSinceTheRecovery() {
    survivor.runRecovery();
    long recoveredCount = survivor.countDocuments(INDEX);
    writeSingly(survivor, "new-", 150);

    simulator.waitUntil(() -> cluster.getNewestMap().getShard(shard).getVoters().size() == 2);
    writeSingly(survivor, "later-", 50);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(List.of(omitted, survivor.node()))
        .map(
            node ->
                node.getReplicas().stream()
                    .mapToLong(replica -> replica.getReport().documentCount())
                    .sum())
        .containsOnly(recoveredCount + 200);
  }

  private static void writeSingly(NodeClient client, String idPrefix, int count) {
    for (int number = 0; number < count; number++) {
      assertThat(
              client.executeBulk(
                  NodeClient.createIndexRequest(INDEX, idPrefix + number, "{'value':0}")))
          .containsExactly(200);
    }
  }
}
