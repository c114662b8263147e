package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createDeleteRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.getStatuses;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.cluster.write.WriteSettings;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.engine.MemoryEngine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A client that resends exactly the items with 429 or 503 ends with the state of the last item of
 * each id, and gets the statuses that the items would have had without any refusal.
 */
final class BulkRetryScenarioTest {
  private static final String INDEX = "shop";
  private static final String ALIAS = "live";
  private static final int ID_COUNT = 6;
  private static final int ITEM_COUNT = 60;
  private static final int SMALL_CHUNK_BYTES = 2 << 10;
  private static final int BULK_COUNT = 3 * Integer.getInteger("kavra.scenario.seeds", 1);

  /** A cause of retryable refusals, by the component that refuses. */
  enum RefusalSource {
    /** The leader refuses a batch, or the log entry its writes that are no updates in place. */
    FULL_BUFFER,
    /** The engine refuses single writes, as at the limits of columns, tombstones and free heap. */
    ENGINE_LIMIT,
    /** The log refuses a batch, whose deletes the coordinator sends again. */
    FULL_DISK,
    /** The coordinator cannot confirm the map that refuses an item, or add a field in time. */
    UNREACHABLE_CONTROLLER,
    /** The timeout elapses while items wait for a field, and later chunks for them. */
    TIMEOUT,
    /** The transport refuses every third batch. */
    FULL_SEND_QUEUE,
    /** The coordinator refuses the whole request, because another one holds its memory. */
    PENDING_WRITES,
    /** No leader is reachable. */
    ISOLATED_COORDINATOR,
    /** A batch has no reply until the timeout, so the later chunks are not attempted. */
    DELAYED_BATCH,
    /** The timeout elapses between two chunks, or between the rounds of a repeated id. */
    SLOW_ROUNDS;

    /** Returns false if a request of one chunk succeeds, or has only unknown outcomes. */
    boolean refusesSingleChunk(FeatureVersion version) {
      return this != DELAYED_BATCH && (this != SLOW_ROUNDS || version == FeatureVersion.V4);
    }

    /** Such a run sends only idempotent items, and also resends those that get 500. */
    boolean hasUnknownOutcomes() {
      return this == ISOLATED_COORDINATOR || this == DELAYED_BATCH || this == SLOW_ROUNDS;
    }
  }

  private final Map<String, Long> expectedValues = new HashMap<>();
  private long nextValue;
  private int refusalCount;

  static Stream<Arguments> listCases() {
    return Stream.of(RefusalSource.values())
        .flatMap(
            source ->
                Stream.of(FeatureVersion.V4, FeatureVersion.LATEST)
                    .flatMap(
                        version ->
                            IntStream.of(SMALL_CHUNK_BYTES, 1 << 20)
                                .filter(
                                    bytes ->
                                        bytes == SMALL_CHUNK_BYTES
                                            || source.refusesSingleChunk(version))
                                .mapToObj(bytes -> Arguments.of(source, version, bytes))));
  }

  @ParameterizedTest(name = "{0}, {1}, chunks of {2} bytes")
  @MethodSource("listCases")
  void resentItemsEndWithTheLastStateOfEachId(
      RefusalSource source, FeatureVersion version, int chunkBytes) {
    NodeClient client =
        startCluster(
            version,
            chunkBytes,
            source == RefusalSource.PENDING_WRITES ? 1 : WriteSettings.DEFAULT.maxPendingBytes());
    Random random = new Random(source.ordinal() * 31L + chunkBytes);
    for (int bulkNumber = 0; bulkNumber < BULK_COUNT; bulkNumber++) {
      boolean usesAlias = bulkNumber % 3 != 0;
      List<Item> items =
          Stream.generate(() -> generateItem(random, usesAlias, source)).limit(ITEM_COUNT).toList();
      Runnable repair = startFault(client, source);
      Duration timeout =
          switch (source) {
            case TIMEOUT, SLOW_ROUNDS, PENDING_WRITES -> Duration.ofMillis(600);
            case ISOLATED_COORDINATOR, DELAYED_BATCH -> Duration.ofSeconds(2);
            default -> Duration.ofSeconds(20);
          };
      items = sendItems(client, items, timeout, source.hasUnknownOutcomes());
      repair.run();
      client.cluster().getSimulator().runFor(Duration.ofSeconds(3));
      for (int attemptNumber = 0; !items.isEmpty(); attemptNumber++) {
        assertThat(attemptNumber).isLessThan(ITEM_COUNT);
        items = sendItems(client, items, Duration.ofSeconds(20), /* allowsUnknownOutcome= */ false);
      }
      assertThat(readValues(client)).isEqualTo(expectedValues);
    }
    assertThat(refusalCount).isPositive();
  }

  @Test
  void refusalInOneIndexDoesNotRefuseTheSameIdInAnother() {
    NodeClient client =
        startCluster(
            FeatureVersion.LATEST, /* chunkBytes= */ 1, WriteSettings.DEFAULT.maxPendingBytes());
    streamEngines(client).forEach(engine -> engine.setRefusalInterval(1));
    client.createIndex("other", "{'partitions_per_generation': 1}", Listing.MAPPING, "next");

    assertThat(
            client.executeBulk(
                createIndexRequest(ALIAS, "a", "{'value':1}"),
                createIndexRequest("other", "a", "{'value':2}"),
                createIndexRequest("next", "a", "{'value':3}")))
        .containsExactly(429, 200, 200);
  }

  private record Item(WriteRequest request, int expectedStatus) {}

  /** Returns a random item, and applies it to {@link #expectedValues}. */
  private Item generateItem(Random random, boolean usesAlias, RefusalSource refusalSource) {
    String name = usesAlias && random.nextBoolean() ? ALIAS : INDEX;
    String id = "id-" + random.nextInt(ID_COUNT);
    long value = nextValue++;
    // A full disk would delay a new field until the timeout, which leaves outcomes unknown.
    boolean addsField = random.nextInt(10) == 0 && refusalSource != RefusalSource.FULL_DISK;
    byte[] source = Listing.createSource(value, addsField ? "field" + value : null);
    int kind =
        refusalSource.hasUnknownOutcomes()
            ? 2 * random.nextInt(2)
            : random.nextInt(refusalSource == RefusalSource.UNREACHABLE_CONTROLLER ? 7 : 6);
    if (kind == 0) {
      expectedValues.remove(id);
      return new Item(createDeleteRequest(name, id), 200);
    }
    if (kind == 6) {
      return new Item(createIndexRequest(name, id, "{'value':'invalid'}"), 400);
    }
    boolean exists = expectedValues.containsKey(id);
    WriteAction action =
        switch (kind) {
          case 1 -> new WriteAction.Create(source);
          case 2, 3 -> new WriteAction.Index(source);
          default -> new WriteAction.Update(source, null, /* detectNoop= */ false);
        };
    int status = kind == 1 && exists ? 409 : kind > 3 && !exists ? 404 : 200;
    if (status == 200) {
      expectedValues.put(id, value);
    }
    return new Item(new WriteRequest(name, id, action, WriteCondition.NONE), status);
  }

  /** Sends one bulk request, and returns its items that got 429 or 503. */
  private List<Item> sendItems(
      NodeClient client, List<Item> items, Duration timeout, boolean allowsUnknownOutcome) {
    List<WriteRequest> requests = items.stream().map(Item::request).toList();
    List<Integer> statuses =
        getStatuses(
            client
                .cluster()
                .getSimulator()
                .waitFor(
                    client.node().getClusterNode().getWriteCoordinator().write(requests, timeout)));
    List<Item> refusedItems = new ArrayList<>();
    Set<String> refusedIds = new HashSet<>();
    for (int index = 0; index < items.size(); index++) {
      Item item = items.get(index);
      int status = statuses.get(index);
      if (status == 429 || status == 503 || (status == 500 && allowsUnknownOutcome)) {
        refusalCount += status == 500 ? 0 : 1;
        refusedItems.add(item);
        refusedIds.add(item.request().id());
        continue;
      }
      assertThat(status).as("item %d of %s", index, statuses).isEqualTo(item.expectedStatus());
      if (status != 400) {
        assertThat(refusedIds)
            .as("ids refused before item %d of %s", index, statuses)
            .doesNotContain(item.request().id());
      }
    }
    return refusedItems;
  }

  /** Returns the action that ends the fault. */
  private static Runnable startFault(NodeClient client, RefusalSource source) {
    SimulatedCluster cluster = client.cluster();
    List<SimulatedNode> nodes = cluster.getNodes();
    return switch (source) {
      case FULL_BUFFER -> {
        streamEngines(client).forEach(engine -> engine.setBufferFull(true));
        yield () -> streamEngines(client).forEach(engine -> engine.setBufferFull(false));
      }
      case ENGINE_LIMIT -> {
        streamEngines(client).forEach(engine -> engine.setRefusalInterval(5));
        yield () -> {};
      }
      case FULL_DISK -> {
        nodes.forEach(node -> node.getMachine().fillDisk(12 << 10));
        cluster.getSimulator().runFor(Duration.ofSeconds(5));
        yield () -> nodes.forEach(node -> node.getMachine().freeDisk());
      }
      case UNREACHABLE_CONTROLLER -> holdRequests(client, "controller.request", "map.fetch");
      case TIMEOUT -> holdRequests(client, "controller.request");
      case FULL_SEND_QUEUE -> {
        AtomicInteger batchCount = new AtomicInteger();
        cluster
            .getNetwork()
            .refuseRequests(
                message ->
                    message.typeName().equals("shard.write")
                        && batchCount.getAndIncrement() % 3 == 0);
        yield () -> cluster.getNetwork().refuseRequests(_ -> false);
      }
      case PENDING_WRITES -> {
        Runnable release = holdRequests(client, "shard.write");
        var _ = client.startBulk(createDeleteRequest(INDEX, "other"));
        yield release;
      }
      case ISOLATED_COORDINATOR -> {
        cluster.isolateNode(client.node());
        yield cluster.getNetwork()::heal;
      }
      case DELAYED_BATCH -> holdRequests(client, "shard.write");
      case SLOW_ROUNDS -> {
        cluster.getNetwork().setMaxDelay(Duration.ofMillis(60));
        yield () -> cluster.getNetwork().setMaxDelay(Duration.ofMillis(1));
      }
    };
  }

  private static Runnable holdRequests(NodeClient client, String... typeNames) {
    return client
            .cluster()
            .getNetwork()
            .holdMessages(
                message ->
                    message.fromHost().equals(client.node().getName())
                        && List.of(typeNames).contains(message.typeName()))
        ::release;
  }

  private static NodeClient startCluster(
      FeatureVersion version, int chunkBytes, long maxPendingBytes) {
    WriteSettings defaults = WriteSettings.DEFAULT;
    SimulatedCluster cluster =
        SimulatedCluster.start(
            1,
            4,
            SimulationSettings.DEFAULT
                .withFeatureVersion(version)
                .withWrite(new WriteSettings(maxPendingBytes, chunkBytes, defaults.batchDelay())));
    NodeClient.connectToController(cluster)
        .createIndex(INDEX, "{'partitions_per_generation': 2}", Listing.MAPPING, ALIAS);
    cluster.waitUntilSettled();
    return NodeClient.connectOutsideMetadataGroup(cluster);
  }

  private static Stream<MemoryEngine> streamEngines(NodeClient client) {
    return client.cluster().getNodes().stream()
        .flatMap(node -> node.getReplicas().stream())
        .map(replica -> (MemoryEngine) replica.getStateMachine().getEngine());
  }

  private static Map<String, Long> readValues(NodeClient client) {
    List<GetRequest> requests =
        IntStream.range(0, ID_COUNT).mapToObj(i -> new GetRequest(INDEX, "id-" + i)).toList();
    Map<String, Long> values = new HashMap<>();
    for (GetResult result :
        client.cluster().getSimulator().waitFor(client.getSearchService().getDocuments(requests))) {
      assertThat(result).isNotInstanceOf(GetResult.Failed.class);
      if (result instanceof GetResult.Found found) {
        values.put(found.id(), Listing.readValue(found.source()));
      }
    }
    return values;
  }
}
