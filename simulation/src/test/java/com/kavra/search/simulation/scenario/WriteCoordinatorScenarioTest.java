package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.state.ShardMetadata;
import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.cluster.write.WriteSettings;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Admission, ordering and schema changes in the write coordinator, on three simulated nodes. */
final class WriteCoordinatorScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** About three writes make a chunk, and about forty reach the admission limit. */
  private static final WriteSettings SETTINGS =
      new WriteSettings(
          10_000, 1000, Duration.ofMillis(1), WriteSettings.DEFAULT.feedBytesPerSecond());

  private SimulatedCluster cluster;
  private Simulator simulator;
  private SimulatedNode leader;
  private SimulatedNode coordinator;

  @BeforeEach
  void startCluster() {

    cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT.withWrite(SETTINGS));
    cluster.createIndex(2, 1);
    simulator = cluster.getSimulator();
    leader =
        cluster.findLeader(cluster.getNewestMap().getShards().iterator().next().id()).orElseThrow();
    coordinator =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
  }

  @Test
  void writesToOneIdKeepTheirOrderAcrossChunksAndMappingChanges() {
    List<WriteRequest> requests =
        IntStream.range(0, 12)
            .mapToObj(
                i ->
                    createRequest(
                        INDEX, "a", Listing.createSource(i, i % 5 == 4 ? "field" + i : null)))
            .toList();

    assertThat(simulator.waitFor(write(requests)))
        .extracting(outcome -> ((WriteOutcome.Success) outcome).version())
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 12).boxed().toList());
  }

  @Test
  void smallBatchesOfManyCoordinatorsShareFewLogEntries() {
    SimulatedCluster wideCluster = SimulatedCluster.start(1, 14, SimulationSettings.DEFAULT);
    wideCluster.createIndex(1, 1);
    Simulator wideSimulator = wideCluster.getSimulator();
    ShardId shardId = wideCluster.getNewestMap().getShards().iterator().next().id();
    ShardReplica replica = wideCluster.findLeader(shardId).orElseThrow().findReplica(shardId);
    long firstIndex = replica.getGroup().getAppliedIndex();

    List<CompletableFuture<List<WriteOutcome>>> outcomes = new ArrayList<>();
    for (int round = 0; round < 250; round++) {
      for (SimulatedNode node : wideCluster.getNodes()) {
        outcomes.add(node.getClusterNode().getWriteCoordinator().write(createRequests(1), TIMEOUT));
      }
      wideSimulator.runFor(Duration.ofMillis(4));
    }

    assertThat(outcomes)
        .allSatisfy(
            outcome ->
                assertThat(wideSimulator.waitFor(outcome))
                    .hasOnlyElementsOfType(WriteOutcome.Success.class));
    // One entry in every 10 ms of the second, and those that open the sessions.
    assertThat(replica.getGroup().getAppliedIndex() - firstIndex).isBetween(50L, 130L);
  }

  @Test
  void invalidDocumentFailsAloneAndAddsNoFieldOrIndex() {
    byte[] wrongType = "{\"extra\":1,\"value\":\"text\"}".getBytes(UTF_8);
    List<WriteRequest> requests =
        List.of(
            createRequest(INDEX, "a", wrongType),
            createRequest("absent", "a", "{".getBytes(UTF_8)),
            new WriteRequest("absent", "a", new WriteAction.Delete(), WriteCondition.NONE),
            createRequest(INDEX, "b", Listing.createSource(1, null)));

    assertThat(getStatuses(write(requests))).containsExactly(400, 400, 404, 200);
    assertThat(cluster.getNewestMap().getIndices())
        .singleElement()
        .satisfies(index -> assertThat(index.schema().epoch()).isEqualTo(1));
  }

  @Test
  void requestsPastTheAdmissionLimitGet429UntilEarlierOnesEnd() {
    Hold batches =
        cluster.getNetwork().holdMessages(message -> message.typeName().equals("shard.write"));
    CompletableFuture<List<WriteOutcome>> admitted = write(createRequests(40));

    CompletableFuture<List<WriteOutcome>> refused =
        coordinator
            .getClusterNode()
            .getWriteCoordinator()
            .write(createRequests(2), Duration.ofMillis(100));
    assertThat(getStatuses(refused)).containsExactly(429, 429);

    batches.release();
    assertThat(getStatuses(admitted)).containsOnly(200);
    assertThat(getStatuses(write(createRequests(2)))).containsExactly(200, 200);
    assertThat(coordinator.getClusterNode().getWriteCoordinator().getPendingBytes()).isZero();
  }

  @Test
  void fewRequestsWaitForAdmission() {
    Hold batches =
        cluster.getNetwork().holdMessages(message -> message.typeName().equals("shard.write"));
    List<CompletableFuture<List<WriteOutcome>>> loads =
        Stream.generate(() -> write(createRequests(40))).limit(9).toList();

    assertThat(getStatuses(write(createRequests(40)))).containsOnly(429);
    assertThatThrownBy(
            () -> coordinator.getClusterNode().getWriteCoordinator().checkAdmission(new byte[0]))
        .hasMessageContaining("limit of 10000 bytes");
    simulator.runFor(Duration.ofMillis(100));
    batches.release();
    loads.forEach(load -> assertThat(getStatuses(load)).containsOnly(200));
    assertThat(coordinator.getClusterNode().getWriteCoordinator().getPendingBytes()).isZero();
  }

  @Test
  void requestThatIsNeverAdmittedGets429() {
    cluster.getNetwork().holdMessages(message -> message.typeName().equals("shard.write"));
    write(createRequests(40));

    assertThat(getStatuses(write(createRequests(40)))).containsOnly(429);
  }

  /** Once the replicas are gone, nobody can refuse the batch. */
  @Test
  void writeThatArrivesAfterTheDeletionOfItsIndexIsAnsweredBeforeItsTimeout() {
    Hold batches =
        cluster.getNetwork().holdMessages(message -> message.typeName().equals("shard.write"));
    CompletableFuture<List<WriteOutcome>> outcomes =
        coordinator
            .getClusterNode()
            .getWriteCoordinator()
            .write(createRequests(1), WriteCoordinator.DEFAULT_TIMEOUT);
    simulator.waitUntil(() -> batches.getHeldCount() > 0);
    simulator.waitFor(coordinator.getClusterNode().getAdmin().deleteIndices(INDEX));

    batches.release();
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(outcomes).isDone();
    boolean isIndexCreatedAgain = !cluster.getNewestMap().getIndices().isEmpty();
    assertThat(getStatuses(outcomes)).containsExactly(isIndexCreatedAgain ? 200 : 500);
    if (outcomes.join().getFirst() instanceof WriteOutcome.Failure(KavraException error)) {
      assertThat(error.getType()).isEqualTo(ErrorType.WRITE_OUTCOME_UNKNOWN);
    }
    assertThat(simulator.waitFor(write(createRequests(1))))
        .extracting(outcome -> ((WriteOutcome.Success) outcome).version())
        .containsExactly(isIndexCreatedAgain ? 2L : 1L);
  }

  @Test
  void chunksAfterAnUnknownOutcomeAreRefused() {
    cluster.getNetwork().holdMessages(message -> message.typeName().equals("shard.write"));

    assertThat(getStatuses(write(createRequests(5)))).containsExactly(500, 500, 500, 503, 503);
  }

  @Test
  void writeInFlightFollowsTheReplacementOfItsIndex() {
    Hold batches =
        cluster.getNetwork().holdMessages(message -> message.typeName().equals("shard.write"));
    CompletableFuture<List<WriteOutcome>> outcomes = write(createRequests(1));
    simulator.waitUntil(() -> batches.getHeldCount() > 0);
    IndexId oldIndexId = cluster.getIndex().id();
    ShardMetadata metadata = leader.getReplicas().getFirst().getStateMachine().getMetadata();
    coordinator.getClusterNode().getAdmin().deleteIndices(INDEX);
    // Once the replicas are gone nobody can refuse the batch, and its outcome is unknown.
    simulator.waitUntil(() -> metadata.getServingState().isSuspended());

    batches.release();

    assertThat(getStatuses(outcomes)).containsExactly(200);
    assertThat(cluster.getIndex().id()).isNotEqualTo(oldIndexId);
  }

  private CompletableFuture<List<WriteOutcome>> write(List<WriteRequest> requests) {
    return coordinator.getClusterNode().getWriteCoordinator().write(requests, TIMEOUT);
  }

  private List<Integer> getStatuses(CompletableFuture<List<WriteOutcome>> outcomes) {
    return simulator.waitFor(outcomes).stream()
        .map(
            outcome ->
                outcome instanceof WriteOutcome.Failure(KavraException error)
                    ? error.getType().getHttpStatus()
                    : 200)
        .toList();
  }

  private static List<WriteRequest> createRequests(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> createRequest(INDEX, "id-" + i, Listing.createSource(i, null)))
        .toList();
  }

  private static WriteRequest createRequest(String index, String id, byte[] source) {
    return new WriteRequest(index, id, new WriteAction.Index(source), WriteCondition.NONE);
  }
}
