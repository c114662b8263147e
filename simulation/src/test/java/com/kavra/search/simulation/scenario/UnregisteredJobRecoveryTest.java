package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.job.JobService;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.model.job.JobLimits;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery cannot cancel a job that is not in the cluster map. */
final class UnregisteredJobRecoveryTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  /** With {@code mayRegister}, the job could become a task once the recovery has ended. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobFailsIfARecoveryHasLostItsWrites(boolean mayRegister) {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 5);
    shop.createIndex(INDEX, /* shardCount= */ 1, /* replicaCount= */ 2);
    shop.createIndex("other", /* shardCount= */ 1, /* replicaCount= */ 4);
    shop.cluster.waitUntilSettled();
    ShopFixture.writeAll(shop.client, INDEX, 0);
    ShopFixture.writeAll(shop.client, "other", 0);
    ShardInfo shard =
        shop.cluster.getNewestMap().getShards(shop.client.getIndex(INDEX).id()).getFirst();
    Map<Boolean, List<SimulatedNode>> nodesByIsHost =
        shop.cluster.getNodes().stream()
            .collect(
                Collectors.partitioningBy(node -> shard.membership().isHostedBy(node.getId())));
    shop.client = new NodeClient(shop.cluster, nodesByIsHost.get(false).getFirst());
    NodeClient taskClient = new NodeClient(shop.cluster, nodesByIsHost.get(false).getLast());
    for (int i = 0; i < JobLimits.ADMISSION.maxActiveCount(); i++) {
      shop.simulator.waitFor(
          startUpdate(
              taskClient, "other", new JobService.Options(0.001, /* waitsForCompletion= */ false)));
    }
    SimulatedNode survivor = nodesByIsHost.get(true).getFirst();
    survivor.crash();
    shop.simulator.runFor(Duration.ofSeconds(5));
    CompletableFuture<Job> answer =
        startUpdate(
            shop.client, INDEX, new JobService.Options(0.05, /* waitsForCompletion= */ true));
    shop.simulator.runFor(Duration.ofSeconds(3));
    assertThat(shop.readValues(INDEX).values()).contains(0L, 1L);
    nodesByIsHost.get(true).forEach(SimulatedNode::crash);
    survivor.ensureRunning();
    shop.simulator.runFor(Duration.ofSeconds(15));

    shop.client.runRecovery();
    if (mayRegister) {
      for (Job task : shop.cluster.getNewestMap().getJobs()) {
        shop.client.awaitStatus(
            shop.client.getAdmin().changeJob(new JobChange.Cancel(task.id(), /* cause= */ null)));
      }
    }
    shop.simulator.runFor(Duration.ofSeconds(400));

    assertThat(shop.readValues(INDEX).values()).contains(0L);
    assertThat(shop.simulator.waitFor(answer).state().result().error())
        .isNotNull()
        .matches(error -> error.reason().contains("recovery"));
  }

  private static CompletableFuture<Job> startUpdate(
      NodeClient client, String index, JobService.Options options) {
    return client
        .node()
        .getClusterNode()
        .getJobService()
        .startJob(
            JobFixture.createRequest(
                new JobAction.Update(
                    ScriptRequest.create(
                        index.equals(INDEX) ? "ctx._source.value += 1" : "ctx.op = 'noop'",
                        Map.of())),
                Long.MAX_VALUE),
            () -> index,
            options);
  }
}
