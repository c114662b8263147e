package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.job.JobService;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovered map may show a task as active although it has ended. */
final class EndedJobRecoveryTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void noAttemptStartsBeforeTheRecoveryCancelsTheTask(long seed) {
    ShopFixture shop = ShopFixture.start(seed, /* nodeCount= */ 5);
    shop.createIndex("listings", /* shardCount= */ 1, /* replicaCount= */ 4, ALIAS);
    shop.cluster.waitUntilSettled();
    ShopFixture.writeAll(shop.client, ALIAS, 0);
    Job job = shop.simulator.waitFor(startSlowUpdate(shop));
    // A new index makes every node store its map, which has the task.
    shop.createIndex("other", /* shardCount= */ 1, /* replicaCount= */ 4);
    shop.cluster.waitUntilSettled();
    RecoveryOverlapScenarioTest.loseMetadataLogs(shop, shop.cluster.getNodes());
    long storedAttempt = getState(shop, job).attempt();

    CompletableFuture<?> recovery = shop.client.startRecovery();
    // Delays the plan that follows the recovery of the metadata group, and cancels the task.
    shop.simulator.waitUntil(() -> shop.cluster.getNewestMap().mayLackChangesOfShards());
    Hold requests =
        shop.cluster.getNetwork().holdMessages(it -> it.typeName().equals("recovery.survey"));
    shop.simulator.runFor(Duration.ofSeconds(3));
    requests.release();
    shop.simulator.waitUntil(
        () -> getState(shop, job).isCancelled() || getState(shop, job).attempt() > storedAttempt);

    assertThat(getState(shop, job).isCancelled()).isTrue();
    shop.simulator.waitFor(recovery);
    shop.simulator.runFor(Duration.ofSeconds(30));
    assertThat(shop.cluster.getNewestMap().getJobs()).singleElement().matches(it -> !it.isActive());
  }

  private static JobState getState(ShopFixture shop, Job job) {
    return shop.cluster.getNewestMap().findJob(job.id()).state();
  }

  private static CompletableFuture<Job> startSlowUpdate(ShopFixture shop) {
    JobAction update =
        new JobAction.Update(ScriptRequest.create("ctx._source.value += 1", Map.of()));
    return shop.client
        .node()
        .getClusterNode()
        .getJobService()
        .startJob(
            JobFixture.createRequest(update, Long.MAX_VALUE),
            () -> ALIAS,
            new JobService.Options(/* requestsPerSecond= */ 0.01, /* waitsForCompletion= */ false));
  }
}
