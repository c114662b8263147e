package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.JobFixture.DESTINATION;
import static com.kavra.search.simulation.scenario.JobFixture.DOCUMENT_COUNT;
import static com.kavra.search.simulation.scenario.JobFixture.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.job.JobService;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.JobTag;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobCounter;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A job changes each document exactly once, and counts exactly, whatever happens to its node. */
final class JobScenarioTest {
  private static final String SEEDS = "com.kavra.search.simulation.scenario.JobFixture#listSeeds";
  private static final JobRequest INCREMENT =
      JobFixture.createRequest(
          new JobAction.Update(ScriptRequest.create("ctx._source.value++", Map.of())),
          Long.MAX_VALUE);

  @ParameterizedTest
  @MethodSource(SEEDS)
  void incrementAppliesOnceInTwoIndicesUnderFaults(long seed) {
    JobFixture fixture = new JobFixture(seed, SimulationSettings.DEFAULT);
    fixture.fillIndex(DESTINATION);
    fixture.startJob(INCREMENT, "*", 25);
    fixture.runWithFaults(40);

    JobState state = fixture.awaitSuccess();
    assertThat(state.attempt()).isGreaterThan(1);
    assertThat(fixture.readValues("*")).hasSize(2 * DOCUMENT_COUNT).containsOnly(1L);
    assertThat(state.progress().getCount(JobCounter.UPDATED)).isEqualTo(2 * DOCUMENT_COUNT);
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void deletionStopsAtMaxDocsUnderFaults(long seed) {
    JobFixture fixture = new JobFixture(seed, SimulationSettings.DEFAULT);
    fixture.startJob(JobFixture.createRequest(new JobAction.Delete(), 103), INDEX, 25);
    fixture.runWithFaults(30);

    assertThat(fixture.awaitSuccess().progress().getCount(JobCounter.DELETED)).isEqualTo(103);
    assertThat(fixture.readValues(INDEX)).hasSize(DOCUMENT_COUNT - 103);
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void reindexDoesNotConflictWithItsOwnCopiesUnderFaults(long seed) {
    JobFixture fixture = new JobFixture(seed, SimulationSettings.DEFAULT);
    fixture.startJob(
        JobFixture.createRequest(
            new JobAction.Copy(DESTINATION, JobAction.CopyMode.NEVER, null), Long.MAX_VALUE),
        INDEX,
        25);
    fixture.runWithFaults(30);

    assertThat(fixture.awaitSuccess().progress().getCount(JobCounter.CREATED))
        .isEqualTo(DOCUMENT_COUNT);
    assertThat(fixture.readValues(DESTINATION)).hasSize(DOCUMENT_COUNT);
  }

  @Test
  void receiptsFollowTheirPartitionsAndSurviveARestart() {
    JobFixture fixture = new JobFixture(1, SimulationSettings.DEFAULT);
    SimulatedCluster cluster = fixture.cluster;
    List<ShardInfo> shards = cluster.getNewestMap().getShards(cluster.getIndex().id());
    PartitionId partition = new PartitionId(0, cluster.getIndex().computeSlot("id-0"));
    ShardId source =
        cluster.getNewestMap().getRouting(cluster.getIndex().id()).findShard(partition);
    // The job opens the shards, and then stays throttled.
    fixture.startJob(
        JobFixture.createRequest(
            new JobAction.Update(ScriptRequest.create("ctx.op = 'noop'", Map.of())),
            Long.MAX_VALUE),
        INDEX,
        0.001);
    fixture.simulator.waitUntil(() -> fixture.findJob().state().progress().number() > 0);

    assertThat(writeInJob(fixture, /* attempt= */ 1, /* value= */ 1)).containsExactly(200);
    fixture.simulator.waitFor(
        fixture
            .client
            .getAdmin()
            .startMove(
                INDEX, partition, shards.get(shards.getFirst().id().equals(source) ? 1 : 0).id()));
    fixture.simulator.waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
    assertThat(writeInJob(fixture, /* attempt= */ 1, /* value= */ 2)).containsExactly(200);

    cluster.getNodes().forEach(SimulatedNode::stopGracefully);
    fixture.simulator.waitUntil(
        () -> cluster.getNodes().stream().noneMatch(SimulatedNode::isRunning));
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    cluster.waitUntilSettled();
    fixture.simulator.runFor(Duration.ofSeconds(10));
    assertThat(writeInJob(fixture, /* attempt= */ 1, /* value= */ 3)).containsExactly(409);
    assertThat(writeInJob(fixture, fixture.findJob().state().attempt(), /* value= */ 4))
        .containsExactly(200);
    assertThat(fixture.readValues(INDEX)).containsOnly(0L, 1L);
  }

  @Test
  void waitingClientGetsTheResultOfTheNodeThatTookOver() {
    JobFixture fixture = new JobFixture(1, SimulationSettings.DEFAULT);
    CompletableFuture<Job> answer =
        fixture.submitJob(
            INCREMENT, INDEX, new JobService.Options(25, /* waitsForCompletion= */ true));
    fixture.simulator.runFor(Duration.ofMillis(2500));
    fixture.cluster.isolateNode(fixture.client.node());
    fixture.simulator.runFor(Duration.ofSeconds(20));
    fixture.cluster.getNetwork().heal();

    JobState state = fixture.simulator.waitFor(answer).state();
    assertThat(state.owner()).isNotEqualTo(fixture.client.node().getId());
    assertThat(state.progress().getCount(JobCounter.UPDATED)).isEqualTo(DOCUMENT_COUNT);
    assertThat(fixture.readValues(INDEX)).containsOnly(1L);
  }

  @Test
  void longDeletionUsesNoNewFormatBeforeFinalization() {
    JobFixture fixture =
        new JobFixture(1, SimulationSettings.DEFAULT.withFeatureVersion(FeatureVersion.V3));
    JobRequest deletion = JobFixture.createRequest(new JobAction.Delete(), Long.MAX_VALUE);
    Hold newMessages =
        fixture
            .cluster
            .getNetwork()
            .holdMessages(message -> Scenario.getKind(message).equals("OpenJob"));

    assertThat(
            fixture.client.awaitStatus(
                fixture.submitJob(
                    deletion, INDEX, new JobService.Options(25, /* waitsForCompletion= */ false))))
        .isEqualTo(400);
    Job job =
        fixture.simulator.waitFor(
            fixture.submitJob(
                deletion, INDEX, new JobService.Options(25, /* waitsForCompletion= */ true)));

    assertThat(job.state().progress().getCount(JobCounter.DELETED)).isEqualTo(DOCUMENT_COUNT);
    assertThat(job.state().result().endEpochMillis() - job.startEpochMillis())
        .isBetween(4600L, 5200L);
    assertThat(fixture.readValues(INDEX)).isEmpty();
    assertThat(fixture.cluster.getNewestMap().getJobs()).isEmpty();
    assertThat(newMessages.getHeldCount()).isZero();
  }

  private static List<Integer> writeInJob(JobFixture fixture, long attempt, long value) {
    JobTag tag =
        new JobTag(fixture.findJob().id(), attempt, 0, Long.MIN_VALUE, /* needsReceipt= */ true);
    return fixture.client.executeBulk(
        NodeClient.createUpdateRequest(
            INDEX,
            "id-0",
            "{'value':" + value + "}",
            new WriteCondition.InJob(tag, WriteCondition.NONE)));
  }
}
