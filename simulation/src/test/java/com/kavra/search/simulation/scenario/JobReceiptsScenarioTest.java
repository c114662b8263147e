package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.job.JobService;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobCounter;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The receipts that jobs leave on a shard are bounded, whatever their batch size and number. */
final class JobReceiptsScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final int DOCUMENT_COUNT = 4000;
  private static final int JOB_COUNT = 4;
  private static final String ID_PREFIX = "x".repeat(500);

  /** A receipt of these ids counts as 1,130 bytes or more. */
  private static final int RECEIPTS_PER_MEGABYTE = (1 << 20) / 1130;

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          /* seed= */ 1,
          /* nodeCount= */ 3,
          SimulationSettings.DEFAULT
              .withDiskBytes(256 << 20)
              .withReplication(ReplicationSettings.DEFAULT));
  private final Simulator simulator = cluster.getSimulator();
  private final NodeClient client = NodeClient.connectToController(cluster);

  @BeforeEach
  void fillIndex() {
    client.createIndex(INDEX, "{'number_of_shards':1,'number_of_replicas':2}", Listing.MAPPING);
    assertThat(
            client.executeBulk(
                IntStream.range(0, DOCUMENT_COUNT + 1)
                    .mapToObj(
                        number ->
                            NodeClient.createIndexRequest(INDEX, ID_PREFIX + number, "{'value':0}"))
                    .toArray(WriteRequest[]::new)))
        .containsOnly(200);
  }

  @Test
  void pausedTasksKeepOnlyTheirShares() {
    for (int taskCount = 1; taskCount <= JOB_COUNT; taskCount++) {
      long jobId = simulator.waitFor(startUpdate(client, /* requestsPerSecond= */ 1)).id();
      simulator.waitUntil(() -> countStoredUpdates(jobId) == DOCUMENT_COUNT);

      assertThat(countReceipts(jobId)).isBetween(1, 4 * RECEIPTS_PER_MEGABYTE / taskCount);
    }
  }

  @Test
  void taskThatLosesItsNodeWithinABatchChangesEachDocumentOnce() {
    NodeClient owner =
        new NodeClient(
            cluster,
            cluster.getNodes().stream()
                .filter(node -> !node.equals(client.node()))
                .findFirst()
                .orElseThrow());
    long jobId = simulator.waitFor(startUpdate(owner, JobState.UNTHROTTLED)).id();
    simulator.waitUntil(
        () -> countStoredUpdates(jobId) > 0 && countReceipts(jobId) < countStoredUpdates(jobId));
    assertThat(countStoredUpdates(jobId)).isLessThan(DOCUMENT_COUNT);

    owner.node().crash();
    simulator.waitUntil(() -> !cluster.getNewestMap().findJob(jobId).isActive());

    assertThat(countStoredUpdates(jobId)).isEqualTo(DOCUMENT_COUNT + 1);
    assertThat(
            simulator
                .waitFor(
                    client
                        .getSearchService()
                        .search(INDEX, ParsedSearch.parse("{\"size\":5000}".getBytes(UTF_8))))
                .hits())
        .hasSize(DOCUMENT_COUNT + 1)
        .allMatch(hit -> Listing.readValue(hit.document().source()) == 1);
  }

  private static CompletableFuture<Job> startUpdate(NodeClient owner, double requestsPerSecond) {
    return owner
        .node()
        .getClusterNode()
        .getJobService()
        .startJob(
            new JobRequest(
                new JobAction.Update(ScriptRequest.create("ctx._source.value += 1", Map.of())),
                "{}",
                /* batchSize= */ DOCUMENT_COUNT,
                Long.MAX_VALUE,
                /* proceedsAfterConflicts= */ false,
                /* timeoutMillis= */ 30_000),
            () -> INDEX,
            new JobService.Options(requestsPerSecond, /* waitsForCompletion= */ false));
  }

  private long countStoredUpdates(long jobId) {
    return cluster.getNewestMap().findJob(jobId).state().progress().getCount(JobCounter.UPDATED);
  }

  private int countReceipts(long jobId) {
    ShardId shard = cluster.getNewestMap().getShards().iterator().next().id();
    return client
        .node()
        .findReplica(shard)
        .getStateMachine()
        .getMetadata()
        .getJobs()
        .exportJobs(_ -> true)
        .stream()
        .filter(job -> job.jobId() == jobId)
        .mapToInt(job -> job.receipts().size())
        .sum();
  }
}
