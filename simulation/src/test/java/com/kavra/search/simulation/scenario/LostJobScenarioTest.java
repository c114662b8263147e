package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.JobFixture.DOCUMENT_COUNT;
import static com.kavra.search.simulation.scenario.JobFixture.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.job.JobService;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Short jobs that end with their node stay open on the shards, beside a running task. */
final class LostJobScenarioTest {
  @ParameterizedTest
  @CsvSource({"V5, 0", "V4, 25"})
  void lostJobsEvictNoReceiptsAndAreClosed(FeatureVersion version, int intervalSeconds) {
    JobFixture fixture = new JobFixture(1, SimulationSettings.DEFAULT.withFeatureVersion(version));
    SimulatedCluster cluster = fixture.cluster;
    SimulatedNode owner = fixture.client.node();
    fixture.startJob(
        JobFixture.createRequest(JobLifetimeScenarioTest.INCREMENT, Long.MAX_VALUE), INDEX, 20);
    var checkpoints =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.fromHost().equals(owner.getName())
                        && message.typeName().equals("controller.request"));
    fixture.simulator.waitUntil(() -> checkpoints.getHeldCount() > 0);

    for (long jobId = 1; jobId <= 300; jobId++) {
      for (ShardReplica leader : listLeaders(cluster)) {
        fixture.simulator.waitFor(leader.appendCommand(new ShardCommand.OpenJob(jobId, 1)));
      }
      fixture.simulator.runFor(Duration.ofSeconds(jobId % 150 == 0 ? intervalSeconds : 0));
    }
    assertThat(fixture.findJob().state().progress().number()).isZero();
    owner.crash();
    checkpoints.stopHolding();
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    fixture.awaitSuccess();

    assertThat(fixture.readValues(INDEX)).hasSize(DOCUMENT_COUNT).containsOnly(1L);
    fixture.simulator.runFor(Duration.ofSeconds(30));
    assertThat(listLeaders(cluster))
        .allSatisfy(
            leader ->
                assertThat(leader.getStateMachine().getMetadata().getJobs().getOpenJobWriteCounts())
                    .hasSize(64));
    fixture.simulator.runFor(Duration.ofMinutes(10));
    assertThat(listLeaders(cluster))
        .allSatisfy(
            leader ->
                assertThat(leader.getStateMachine().getMetadata().getJobs().getOpenJobWriteCounts())
                    .isEmpty());
  }

  @Test
  void jobThatNeverBecomesATaskRunsForAsLongAsItWrites() {
    JobFixture fixture = new JobFixture(1, SimulationSettings.DEFAULT);
    String owner = fixture.client.node().getName();
    fixture
        .cluster
        .getNetwork()
        .holdMessages(
            message -> message.fromHost().equals(owner) && message.typeName().equals("map.fetch"));

    var job =
        fixture.submitJob(
            JobFixture.createRequest(JobLifetimeScenarioTest.INCREMENT, Long.MAX_VALUE),
            INDEX,
            new JobService.Options(/* requestsPerSecond= */ 0.16, /* waitsForCompletion= */ true));
    fixture.simulator.runFor(Duration.ofMinutes(13));

    assertThat(fixture.cluster.getNewestMap().getJobs()).isEmpty();
    assertThat(fixture.simulator.waitFor(job).state().result().error()).isNull();
    assertThat(fixture.readValues(INDEX)).hasSize(DOCUMENT_COUNT).containsOnly(1L);
  }

  private static List<ShardReplica> listLeaders(SimulatedCluster cluster) {
    return cluster.getNewestMap().getShards(cluster.getIndex().id()).stream()
        .map(shard -> cluster.findLeader(shard.id()).orElseThrow().findReplica(shard.id()))
        .toList();
  }
}
