package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.state.JobTable;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.JobTag;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The receipts in one partition exceed a log entry, as those of tasks on release 0.4.0 can. */
final class LargeReceiptsScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final int BATCH_SIZE = 7000;
  private static final int TASK_COUNT = 5;
  private static final String ID_PREFIX = "x".repeat(500);

  @Test
  void moveDoesNotLeaveThePartitionFenced() {
    SimulatedCluster cluster =
        SimulatedCluster.start(
            /* seed= */ 1,
            /* nodeCount= */ 3,
            SimulationSettings.DEFAULT
                .withDiskBytes(256 << 20)
                .withReplication(ReplicationSettings.DEFAULT));
    Simulator simulator = cluster.getSimulator();
    NodeClient client = NodeClient.connectToController(cluster);
    client.createIndex(
        INDEX,
        "{'number_of_shards':2,'number_of_replicas':0,'partitions_per_generation':2}",
        Listing.MAPPING);
    IndexMetadata index = client.getIndex(INDEX);
    WriteRequest[] writes =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> ID_PREFIX + number)
            .filter(id -> index.computeSlot(id) == Scenario.PARTITION.slot())
            .limit(BATCH_SIZE)
            .map(id -> NodeClient.createIndexRequest(INDEX, id, "{'value':0}"))
            .toArray(WriteRequest[]::new);
    assertThat(client.executeBulk(writes)).containsOnly(200);
    ShardId source = cluster.getNewestMap().getRouting(index.id()).findShard(Scenario.PARTITION);
    ShardId target =
        cluster.getNewestMap().getShards().stream()
            .map(ShardInfo::id)
            .filter(id -> !id.equals(source))
            .findFirst()
            .orElseThrow();
    JobTable jobs =
        cluster
            .findLeader(source)
            .orElseThrow()
            .findReplica(source)
            .getStateMachine()
            .getMetadata()
            .getJobs();
    for (long jobId = 1; jobId <= TASK_COUNT; jobId++) {
      simulator.waitFor(
          cluster
              .findLeader(source)
              .orElseThrow()
              .findReplica(source)
              .appendCommand(new ShardCommand.OpenJob(jobId, /* attempt= */ 1)));
      WriteCondition tag =
          new WriteCondition.InJob(
              new JobTag(
                  jobId,
                  /* attempt= */ 1,
                  /* stage= */ 0,
                  Long.MIN_VALUE,
                  /* needsReceipt= */ true),
              WriteCondition.NONE);
      assertThat(
              client.executeBulk(
                  Stream.of(writes)
                      .map(write -> new WriteRequest(INDEX, write.id(), write.action(), tag))
                      .toArray(WriteRequest[]::new)))
          .containsOnly(200);
    }
    assertThat(jobs.exportJobs(_ -> true))
        .hasSize(TASK_COUNT)
        .allMatch(job -> job.receipts().size() == BATCH_SIZE);

    simulator.waitFor(client.getAdmin().startMove(INDEX, Scenario.PARTITION, target));
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(client.executeBulk(writes[0])).containsExactly(200);
  }
}
