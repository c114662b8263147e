package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes of a coordinator whose send queue to the last known leader is full. */
final class FullSendQueueScenarioTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
  private SimulatedNode leader;
  private NodeClient client;

  @BeforeEach
  void fillQueue() {
    cluster.createIndex(1, 1);
    leader =
        cluster.findLeader(cluster.getNewestMap().getShards().iterator().next().id()).orElseThrow();
    client =
        new NodeClient(
            cluster,
            cluster.getNodes().stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow());
    assertThat(writeDocument()).isEqualTo(200);
    cluster
        .getNetwork()
        .refuseRequests(
            message ->
                message.body() instanceof ShardMessages.WriteBatchRequest
                    && message.toHost().equals(leader.getName()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void writeReachesTheSuccessorOfAPausedLeader(int pausedSeconds) {
    leader.getProcess().pause();
    cluster.getSimulator().runFor(Duration.ofSeconds(pausedSeconds));

    assertThat(writeDocument()).isEqualTo(200);
  }

  @Test
  void writeIsRefusedAtOnceIfTheNodeStillLeads() {
    cluster.getSimulator().runFor(Duration.ofSeconds(10));
    long startNanos = cluster.getSimulator().getNowNanos();

    assertThat(writeDocument()).isEqualTo(429);
    assertThat(Duration.ofNanos(cluster.getSimulator().getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(200));
  }

  private int writeDocument() {
    return client
        .executeBulk(NodeClient.createIndexRequest(SimulatedCluster.INDEX_NAME, "a", "{'value':1}"))
        .getFirst();
  }
}
