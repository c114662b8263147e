package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createDeleteRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.getStatuses;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ShardSettings;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.cluster.write.WriteSettings;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.SimulatedProcess;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.scheduler.SearchLoad;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The items of one bulk request for one id apply in request order while names and owners change.
 */
final class BulkOrderScenarioTest {
  private static final String ONE_PARTITION = "{'partitions_per_generation': 1}";

  @ParameterizedTest
  @ValueSource(strings = {"new", "next"})
  void itemsKeepTheirOrderWhenAnAliasMovesToTheIndexOfALaterItem(String laterName) {
    NodeClient client = startClusterWithTwoIndices();

    List<WriteOutcome> outcomes =
        writeDuringAliasChange(
            client,
            List.of(
                new AliasAction(AliasAction.Type.REMOVE, "old", "live"),
                new AliasAction(AliasAction.Type.ADD, "new", "live")),
            createIndexRequest("live", "a", "{'value':1}"),
            createDeleteRequest(laterName, "a"));

    assertThat(outcomes)
        .extracting(outcome -> ((WriteOutcome.Success) outcome).result())
        .containsExactly(WriteResult.CREATED, WriteResult.DELETED);
  }

  /** The status is not 503, because a retry would revive the deleted document. */
  @Test
  void itemIsRefusedIfItsIndexBecomesAnAliasOfOneThatHasAppliedALaterItem() {
    NodeClient client = startClusterWithTwoIndices();

    List<WriteOutcome> outcomes =
        writeDuringAliasChange(
            client,
            List.of(
                new AliasAction(AliasAction.Type.REMOVE_INDEX, "old", ""),
                new AliasAction(AliasAction.Type.ADD, "new", "old")),
            createIndexRequest("old", "a", "{'value':1}"),
            createDeleteRequest("new", "a"),
            createIndexRequest("old", "b", "{'value':2}"));

    assertThat(getStatuses(outcomes)).containsExactly(409, 200, 200);
  }

  @Test
  void itemsOfAPacedRequestKeepTheirOrder() {
    SimulatedCluster cluster = startClusterWithTwoIndices().cluster();
    Simulator simulator = cluster.getSimulator();
    ClusterMap map = cluster.getNewestMap();
    WriteCoordinator coordinator =
        startCoordinator(cluster, new ReplacedMapSource(map, map, new AtomicInteger()));

    CompletableFuture<List<WriteOutcome>> batch =
        coordinator.write(
            Collections.nCopies(1000, createIndexRequest("old", "a", "{'value':1}")),
            NodeClient.WRITE_TIMEOUT);
    simulator.runFor(Duration.ofMillis(100));
    simulator.waitFor(
        coordinator.write(
            List.of(createIndexRequest("old", "b", "{'value':1}")), NodeClient.WRITE_TIMEOUT));

    assertThat(batch).as("overtaken by the small request").isNotDone();
    assertThat(getVersions(simulator.waitFor(batch)))
        .isEqualTo(LongStream.rangeClosed(1, 1000).boxed().toList());
  }

  @Test
  void itemsThatAlternateBetweenAnAliasAndItsIndexKeepTheirOrder() {
    NodeClient client = startClusterWithTwoIndices();
    WriteRequest[] requests =
        IntStream.range(0, 30)
            .mapToObj(
                i -> createIndexRequest(i % 2 == 0 ? "live" : "old", "id-" + i % 3, "{'value':1}"))
            .toArray(WriteRequest[]::new);

    assertThat(getVersions(client.cluster().getSimulator().waitFor(client.startBulk(requests))))
        .isEqualTo(LongStream.range(0, 30).map(i -> 1 + i / 3).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"old, 1", "next, 2", "created, 2"})
  void longAlternationOfOneIdEndsWithinTheTimeout(String otherName, int indexCount) {
    NodeClient client = startClusterWithTwoIndices();
    List<WriteOutcome> outcomes =
        client
            .cluster()
            .getSimulator()
            .waitFor(client.startBulk(createAlternation(otherName, 10_000)));

    assertThat(getStatuses(outcomes).stream().distinct()).containsExactly(200);
    assertThat(getVersions(outcomes))
        .isEqualTo(LongStream.range(0, 10_000).map(i -> 1 + i / indexCount).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"old, 503", "next, 409"})
  void itemsOfALongAlternationAreRefusedIfTheirAliasMoves(String otherName, int aliasStatus) {
    NodeClient client = startClusterWithTwoIndices();
    Simulator simulator = client.cluster().getSimulator();
    ShardId oldShard = getOldShard(client);
    Hold batches =
        client
            .cluster()
            .getNetwork()
            .holdMessages(
                message ->
                    message.body() instanceof ShardMessages.WriteBatchRequest request
                        && request.shardId().equals(oldShard)
                        && request.batch().writeCount() > 1);
    CompletableFuture<List<WriteOutcome>> bulk = client.startBulk(createAlternation(otherName, 20));
    simulator.waitUntil(() -> batches.getHeldCount() > 0);
    simulator.waitFor(
        client
            .getAdmin()
            .updateAliases(
                List.of(
                    new AliasAction(AliasAction.Type.REMOVE, "old", "live"),
                    new AliasAction(AliasAction.Type.ADD, "new", "live"))));
    batches.release();

    List<Integer> statuses = getStatuses(simulator.waitFor(bulk));
    assertThat(statuses.subList(0, 16)).containsOnly(200);
    assertThat(statuses).endsWith(aliasStatus, 200, aliasStatus, 200);
  }

  /** Tasks of the simulation are atomic, so the map source stands for the concurrent thread. */
  @Test
  void itemsKeepTheirOrderWheneverAnotherThreadReplacesTheMap() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
    cluster.createIndex(3, 3);
    Simulator simulator = cluster.getSimulator();
    NodeClient client = NodeClient.connectToController(cluster);
    String name = SimulatedCluster.INDEX_NAME;
    client.executeBulk(createIndexRequest(name, "first-generation", "{'value':1}"));
    simulator.waitFor(client.getAdmin().rollOverIndex(name));
    ClusterMap staleMap = cluster.getNewestMap();
    PartitionId partition = new PartitionId(1, cluster.getIndex().computeSlot("a"));
    ShardId firstOwner = staleMap.getRouting(cluster.getIndex().id()).findShard(partition);
    for (ShardInfo shard : staleMap.getShards()) {
      if (!shard.id().equals(firstOwner)) {
        simulator.waitFor(client.getAdmin().startMove(name, partition, shard.id()));
        simulator.waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
      }
    }

    for (int staleReadCount = 1; staleReadCount <= 20; staleReadCount++) {
      WriteCoordinator coordinator =
          startCoordinator(
              cluster,
              new ReplacedMapSource(
                  staleMap, cluster.getNewestMap(), new AtomicInteger(staleReadCount)));
      List<WriteRequest> requests =
          Collections.nCopies(10, createIndexRequest(name, "a", "{'value':1}"));

      assertThat(
              getVersions(simulator.waitFor(coordinator.write(requests, NodeClient.WRITE_TIMEOUT))))
          .as("versions after %d reads of the stale map", staleReadCount)
          .isSorted();
    }
  }

  private static WriteRequest[] createAlternation(String otherName, int itemCount) {
    return IntStream.range(0, itemCount)
        .mapToObj(i -> createIndexRequest(i % 2 == 0 ? "live" : otherName, "a", "{'value':1}"))
        .toArray(WriteRequest[]::new);
  }

  @Test
  void pacedRequestOvertakesAFewThatWaitForAnotherIndex() {
    assertThat(writeBatchBesideStalledOnes(15)).containsOnly(200);
  }

  @Test
  void pacedRequestOvertakesManyThatWaitForAnotherIndex() {
    assertThat(writeBatchBesideStalledOnes(16)).containsOnly(200);
  }

  /** Returns the statuses of a batch for {@code new}, while those for {@code old} get no answer. */
  private static List<Integer> writeBatchBesideStalledOnes(int stalledCount) {
    NodeClient client = startClusterWithTwoIndices();
    SimulatedCluster cluster = client.cluster();
    ClusterMap map = cluster.getNewestMap();
    WriteCoordinator coordinator =
        startCoordinator(cluster, new ReplacedMapSource(map, map, new AtomicInteger()));
    Object sessionRequest =
        new ShardMessages.CommandRequest(getOldShard(client), new ShardCommand.OpenSession());
    cluster.getNetwork().holdMessages(message -> sessionRequest.equals(message.body()));
    Function<String, CompletableFuture<List<WriteOutcome>>> startBatch =
        index ->
            coordinator.write(
                Collections.nCopies(500, createIndexRequest(index, "a", "{'value':1}")),
                WriteCoordinator.DEFAULT_TIMEOUT);
    for (int i = 0; i < stalledCount; i++) {
      var _ = startBatch.apply("old");
    }
    return getStatuses(cluster.getSimulator().waitFor(startBatch.apply("new")));
  }

  private static NodeClient startClusterWithTwoIndices() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
    NodeClient controller = NodeClient.connectToController(cluster);
    controller.createIndex("old", ONE_PARTITION, Listing.MAPPING, "live");
    controller.createIndex("new", ONE_PARTITION, Listing.MAPPING, "next");
    cluster.waitUntilSettled();
    SimulatedNode leader = cluster.findLeader(getOldShard(controller)).orElseThrow();
    return new NodeClient(
        cluster,
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow());
  }

  /** The writes to the index {@code old} are routed before {@code actions}, and sent after them. */
  private static List<WriteOutcome> writeDuringAliasChange(
      NodeClient client, List<AliasAction> actions, WriteRequest... requests) {
    Simulator simulator = client.cluster().getSimulator();
    Object sessionRequest =
        new ShardMessages.CommandRequest(getOldShard(client), new ShardCommand.OpenSession());
    Hold sessions =
        client
            .cluster()
            .getNetwork()
            .holdMessages(message -> sessionRequest.equals(message.body()));
    CompletableFuture<List<WriteOutcome>> outcomes = client.startBulk(requests);
    simulator.waitUntil(() -> sessions.getHeldCount() > 0);
    simulator.runFor(Duration.ofMillis(100));
    simulator.waitFor(client.getAdmin().updateAliases(actions));
    sessions.release();
    return simulator.waitFor(outcomes);
  }

  private static ShardId getOldShard(NodeClient client) {
    return client.cluster().getNewestMap().getShards(client.getIndex("old").id()).getFirst().id();
  }

  private static WriteCoordinator startCoordinator(
      SimulatedCluster cluster, ClusterMapSource mapSource) {
    return startCoordinator(cluster, mapSource, HeapAccounts.createForProcess());
  }

  /** Starts a coordinator in a process of its own. */
  static WriteCoordinator startCoordinator(SimulatedCluster cluster, HeapAccounts heap) {
    ClusterMap map = cluster.getNewestMap();
    return startCoordinator(cluster, new ReplacedMapSource(map, map, new AtomicInteger()), heap);
  }

  private static WriteCoordinator startCoordinator(
      SimulatedCluster cluster, ClusterMapSource mapSource, HeapAccounts heap) {
    SplittableRandom random = cluster.getSimulator().getRandom();
    NodeId nodeId = NodeId.generate(random);
    SimulatedProcess process = cluster.getSimulator().startProcess("coordinator");
    Transport transport =
        cluster.getNetwork().startTransport(process, nodeId, "coordinator-" + nodeId);
    cluster
        .getNodes()
        .forEach(
            node ->
                transport.setAddress(node.getId(), SimulatedNetwork.getAddress(node.getName())));
    SerialExecutor executor = process.createSerialExecutor();
    return new WriteCoordinator(
        heap,
        new ShardClient(transport, mapSource, executor, new PhaseTimes()),
        mapSource,
        NodeClient.connectToController(cluster).getAdmin(),
        NodeClient.connectToController(cluster).getSearchService(),
        executor,
        executor,
        random,
        WriteSettings.DEFAULT,
        ShardSettings.DEFAULT.sessionIdleTimeout(),
        () -> SearchLoad.SERVING);
  }

  private static List<Long> getVersions(List<WriteOutcome> outcomes) {
    return outcomes.stream().map(outcome -> ((WriteOutcome.Success) outcome).version()).toList();
  }

  /** Returns {@code staleMap} for {@code staleReadCount} reads, and then {@code currentMap}. */
  private record ReplacedMapSource(
      ClusterMap staleMap, ClusterMap currentMap, AtomicInteger staleReadCount)
      implements ClusterMapSource {
    @Override
    public ClusterMap getMap() {
      return staleReadCount.getAndDecrement() > 0 ? staleMap : currentMap;
    }

    @Override
    public CompletableFuture<ClusterMap> refreshMap() {
      staleReadCount.set(0);
      return completedFuture(currentMap);
    }

    @Override
    public CompletableFuture<ClusterMap> confirmLatestMap() {
      return refreshMap();
    }

    @Override
    public CompletableFuture<ClusterMap> awaitNewerMap(long version, Duration timeout) {
      return refreshMap();
    }

    @Override
    public void addListener(Consumer<ClusterMap> listener) {}
  }
}
