package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createDeleteRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.getStatuses;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.cluster.write.WriteSettings;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.scheduler.memory.HeapAccount;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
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
  private static final String OTHER_INDEX = "other";
  private static final String ALIAS = "live";
  private static final String SECOND_ALIAS = "feed";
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
    SLOW_ROUNDS,
    /** The index is being restored, which ends while the request writes to another index. */
    RESTORE("is being restored"),
    /** The alias moves to another index while the request writes one id under both names. */
    ALIAS_CHANGE("ceased to denote"),
    /** The engine refuses an item, and both of the request's aliases then move to another index. */
    ALIAS_SWAP,
    /** The search that precedes the widening of a field has no reply, and later prevents it. */
    FAILED_WIDENING("did not finish within the timeout"),
    /** The mapping changes that keep the order of new fields take half of the timeout. */
    MANY_MAPPING_CHANGES("half of its timeout"),
    /** The node's account of returned sources fills during the request. */
    RETURNED_SOURCES("bytes of [_source]"),
    /** The coordinator sheds the whole request, because many others are slow. */
    OVERLOAD("faster than the cluster applies them");

    /** A part of the message of some refusal in each run. */
    private final String reason;

    RefusalSource() {
      this("");
    }

    RefusalSource(String reason) {
      this.reason = reason;
    }

    /** Returns false if a request of one chunk succeeds, or has only unknown outcomes. */
    boolean refusesSingleChunk(FeatureVersion version) {
      return this != DELAYED_BATCH
          && this != RETURNED_SOURCES
          && (this != SLOW_ROUNDS || version == FeatureVersion.V4);
    }

    /** Returns false if a refusal needs more items in one chunk. */
    boolean refusesSmallChunks() {
      return this != ALIAS_CHANGE;
    }

    boolean movesAliases() {
      return this == ALIAS_CHANGE || this == ALIAS_SWAP;
    }

    /** Such a run sends only idempotent items, and also resends those that get 500. */
    boolean hasUnknownOutcomes() {
      return this == ISOLATED_COORDINATOR || this == DELAYED_BATCH || this == SLOW_ROUNDS;
    }
  }

  private record DocumentKey(String index, String id) {}

  /** An item, and its last outcome. */
  private static final class Item {
    final WriteRequest request;
    final long value;
    final boolean isValid;
    WriteOutcome outcome;

    Item(WriteRequest request, long value, boolean isValid) {
      this.request = request;
      this.value = value;
      this.isValid = isValid;
    }

    int getStatus() {
      return getStatuses(List.of(outcome)).getFirst();
    }
  }

  private final Map<DocumentKey, Long> expectedValues = new HashMap<>();
  private final Set<String> refusalReasons = new HashSet<>();
  private long nextValue;
  private int bulkNumber;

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
                                            ? source.refusesSmallChunks()
                                            : source.refusesSingleChunk(version))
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
    List<String> indices = usesOtherIndex(source) ? List.of(INDEX, OTHER_INDEX) : List.of(INDEX);
    if (usesOtherIndex(source)) {
      // The client's node leads at most one shard, so some batches cross the network.
      client.createIndex(
          OTHER_INDEX, "{'number_of_shards': 2, 'partitions_per_generation': 2}", Listing.MAPPING);
    }
    for (bulkNumber = 0; bulkNumber < BULK_COUNT; bulkNumber++) {
      boolean usesAlias = bulkNumber % 3 != 0;
      List<Item> items =
          Stream.generate(() -> generateItem(random, usesAlias, source)).limit(ITEM_COUNT).toList();
      Runnable repair = startFault(client, source, random);
      Duration timeout =
          switch (source) {
            case TIMEOUT, SLOW_ROUNDS, PENDING_WRITES -> Duration.ofMillis(600);
            case ISOLATED_COORDINATOR, DELAYED_BATCH, FAILED_WIDENING, MANY_MAPPING_CHANGES ->
                Duration.ofSeconds(2);
            default -> Duration.ofSeconds(20);
          };
      List<Item> refusedItems =
          sendItems(client, items, timeout, source, source.hasUnknownOutcomes());
      repair.run();
      client.cluster().getSimulator().runFor(Duration.ofSeconds(3));
      for (int attemptNumber = 0; !refusedItems.isEmpty(); attemptNumber++) {
        assertThat(attemptNumber).isLessThan(ITEM_COUNT);
        refusedItems =
            sendItems(
                client,
                refusedItems,
                Duration.ofSeconds(20),
                source,
                /* allowsUnknownOutcome= */ false);
      }
      items.forEach(item -> checkAndApplyItem(item, source));
      assertThat(readValues(client, indices)).isEqualTo(expectedValues);
    }
    assertThat(refusalReasons).anyMatch(reason -> reason.contains(source.reason));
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

  private static boolean usesOtherIndex(RefusalSource source) {
    return source == RefusalSource.RESTORE || source.movesAliases();
  }

  private Item generateItem(Random random, boolean usesAlias, RefusalSource refusalSource) {
    String name = usesAlias && random.nextBoolean() ? ALIAS : INDEX;
    if (refusalSource == RefusalSource.RESTORE && random.nextInt(4) == 0) {
      name = OTHER_INDEX;
    }
    if (refusalSource == RefusalSource.ALIAS_SWAP) {
      name = random.nextBoolean() ? ALIAS : SECOND_ALIAS;
    }
    // Only a long alternation of names makes an item depend on the index of its alias.
    if (refusalSource == RefusalSource.ALIAS_CHANGE) {
      name = nextValue % 2 == 0 ? ALIAS : INDEX;
    }
    String id = "id-" + random.nextInt(refusalSource == RefusalSource.ALIAS_CHANGE ? 1 : ID_COUNT);
    long value = nextValue++;
    byte[] source = generateSource(random, value, refusalSource);
    int kind =
        refusalSource.hasUnknownOutcomes() || refusalSource == RefusalSource.ALIAS_CHANGE
            ? 2 * random.nextInt(2)
            : random.nextInt(refusalSource == RefusalSource.UNREACHABLE_CONTROLLER ? 7 : 6);
    if (kind == 6) {
      return new Item(
          createIndexRequest(name, id, "{'value':'invalid'}"), value, /* isValid= */ false);
    }
    // The simulated searcher ignores the query, so it finds an integer that would be rounded.
    if (refusalSource == RefusalSource.FAILED_WIDENING && random.nextInt(10) == 0) {
      return new Item(
          createIndexRequest(name, id, "{'code':1.5,'value':%d}".formatted(value)),
          value,
          /* isValid= */ false);
    }
    WriteAction action =
        switch (kind) {
          case 0 -> new WriteAction.Delete();
          case 1 -> new WriteAction.Create(source);
          case 2, 3 -> new WriteAction.Index(source);
          default ->
              new WriteAction.Update(
                  source,
                  null,
                  /* detectNoop= */ false,
                  /* defersLaterWrites= */ false,
                  /* returnsSource= */ refusalSource == RefusalSource.RETURNED_SOURCES);
        };
    return new Item(
        new WriteRequest(name, id, action, WriteCondition.NONE), value, /* isValid= */ true);
  }

  private static byte[] generateSource(Random random, long value, RefusalSource refusalSource) {
    boolean addsField = random.nextInt(10) == 0;
    return switch (refusalSource) {
      // A full disk would delay a new field until the timeout, which leaves outcomes unknown.
      case FULL_DISK, ALIAS_CHANGE -> Listing.createSource(value, null);
      case MANY_MAPPING_CHANGES -> Listing.createSource(value, "field" + value);
      default -> Listing.createSource(value, addsField ? "field" + value : null);
    };
  }

  /**
   * Requires the status that follows from the earlier items, and updates {@link #expectedValues}.
   */
  private void checkAndApplyItem(Item item, RefusalSource source) {
    String index = item.request.index();
    if (source.movesAliases()) {
      // The first index refuses every write of a swap, so only the other can give a 404 or 409.
      index = item.outcome instanceof WriteOutcome.Success success ? success.index() : OTHER_INDEX;
    } else if (index.equals(ALIAS)) {
      index = INDEX;
    }
    DocumentKey key = new DocumentKey(index, item.request.id());
    boolean exists = expectedValues.containsKey(key);
    int expectedStatus =
        switch (item.request.action()) {
          case WriteAction.Create _ when exists -> 409;
          case WriteAction.Update _ when !exists -> 404;
          default -> item.isValid ? 200 : 400;
        };
    assertThat(item.getStatus())
        .as("item %d: %s", item.value, item.outcome)
        .isEqualTo(expectedStatus);
    if (item.request.action() instanceof WriteAction.Delete) {
      expectedValues.remove(key);
    } else if (expectedStatus == 200) {
      expectedValues.put(key, item.value);
    }
  }

  /** Sends one bulk request, and returns its items that got 429 or 503. */
  private List<Item> sendItems(
      NodeClient client,
      List<Item> items,
      Duration timeout,
      RefusalSource source,
      boolean allowsUnknownOutcome) {
    List<WriteRequest> requests = items.stream().map(item -> item.request).toList();
    List<WriteOutcome> outcomes =
        client
            .cluster()
            .getSimulator()
            .waitFor(client.node().getClusterNode().getWriteCoordinator().write(requests, timeout));
    String aliasIndex = source == RefusalSource.ALIAS_CHANGE ? ALIAS : INDEX;
    List<Item> refusedItems = new ArrayList<>();
    Set<DocumentKey> refusedKeys = new HashSet<>();
    for (int index = 0; index < items.size(); index++) {
      Item item = items.get(index);
      item.outcome = outcomes.get(index);
      String name = item.request.index();
      DocumentKey key =
          new DocumentKey(
              name.equals(ALIAS) || name.equals(SECOND_ALIAS) ? aliasIndex : name,
              item.request.id());
      int status = item.getStatus();
      if (status == 429 || status == 503 || (status == 500 && allowsUnknownOutcome)) {
        if (status != 500) {
          refusalReasons.add(((WriteOutcome.Failure) item.outcome).error().getMessage());
        }
        refusedItems.add(item);
        refusedKeys.add(key);
      } else if (status != 400) {
        assertThat(refusedKeys)
            .as("documents refused before item %d of %s", index, getStatuses(outcomes))
            .doesNotContain(key);
      }
    }
    return refusedItems;
  }

  /** Returns the action that ends the fault. */
  private Runnable startFault(NodeClient client, RefusalSource source, Random random) {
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
      case RESTORE -> startRestore(client);
      case ALIAS_CHANGE -> {
        moveAlias(client, OTHER_INDEX, INDEX);
        cluster.getSimulator().runFor(Duration.ofSeconds(1));
        // After 16 changes of name, the coordinator sends the items of both names together.
        yield interruptRequest(
            client,
            /* batchCount= */ 16 + bulkNumber % 3,
            () -> client.getAdmin().updateAliases(listAliasMoves(INDEX, OTHER_INDEX, ALIAS)));
      }
      case ALIAS_SWAP -> startAliasSwap(client);
      case FAILED_WIDENING -> {
        assertThat(client.executeBulk(createIndexRequest(INDEX, "integer", "{'code':1,'value':0}")))
            .containsExactly(200);
        yield holdRequests(
            client,
            "search.query",
            "search.prepared_query",
            "search.frame",
            "group.applied_indexes",
            "raft.positions",
            "raft.read_index");
      }
      case RETURNED_SOURCES -> {
        HeapAccount account = client.node().getHeapAccounts().returnedSources;
        Runnable release =
            interruptRequest(
                client,
                /* batchCount= */ random.nextInt(1, 4),
                () -> {
                  account.addBytes(account.getLimitBytes());
                  return CompletableFuture.allOf();
                });
        yield () -> {
          release.run();
          account.addBytes(-account.getLimitBytes());
        };
      }
      case OVERLOAD -> overloadCoordinator(client);
      case MANY_MAPPING_CHANGES -> {
        // Slow batches would leave outcomes unknown at the timeout.
        AtomicBoolean isRepaired = new AtomicBoolean();
        delayControllerRequests(client, isRepaired);
        yield () -> isRepaired.set(true);
      }
      case SLOW_ROUNDS -> {
        cluster.getNetwork().setMaxDelay(Duration.ofMillis(60));
        yield () -> cluster.getNetwork().setMaxDelay(Duration.ofMillis(1));
      }
    };
  }

  /** Replaces the index by its snapshot, whose download waits for the request's first batch. */
  private Runnable startRestore(NodeClient client) {
    ShopFixture shop = new ShopFixture(client);
    shop.simulator.waitFor(shop.startSnapshot("snapshot-" + bulkNumber, INDEX));
    SnapshotInfo snapshot = shop.awaitSnapshots().getLast();
    shop.deleteIndex(INDEX);
    Hold downloads =
        shop.cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("snapshot.download"));
    CompletableFuture<Void> restore = shop.startRestore(snapshot, INDEX);
    shop.simulator.waitUntil(() -> downloads.getHeldCount() > 0);
    Runnable release =
        interruptRequest(
            client,
            /* batchCount= */ 1,
            () -> {
              downloads.release();
              return restore;
            });
    return () -> {
      assertThat(restore).as("the restore at the end of the request").isCompleted();
      release.run();
    };
  }

  /** Makes the first index refuse every write, and swaps both aliases while a batch is held. */
  private Runnable startAliasSwap(NodeClient client) {
    Simulator simulator = client.cluster().getSimulator();
    simulator.waitFor(
        client
            .getAdmin()
            .updateAliases(
                bulkNumber == 0
                    ? List.of(new AliasAction(AliasAction.Type.ADD, INDEX, SECOND_ALIAS))
                    : listAliasMoves(OTHER_INDEX, INDEX, ALIAS, SECOND_ALIAS)));
    simulator.runFor(Duration.ofSeconds(1));
    ClusterMap map = client.cluster().getNewestMap();
    for (ShardInfo shard : map.getShards(client.getIndex(INDEX).id())) {
      client.cluster().getNodes().stream()
          .flatMap(node -> Stream.ofNullable(node.findReplica(shard.id())))
          .forEach(
              replica ->
                  ((MemoryEngine) replica.getStateMachine().getEngine()).setRefusalInterval(1));
    }
    Supplier<CompletableFuture<?>> swap =
        () ->
            client
                .getAdmin()
                .updateAliases(listAliasMoves(INDEX, OTHER_INDEX, ALIAS, SECOND_ALIAS));
    Runnable release = interruptRequest(client, /* batchCount= */ 1 + bulkNumber % 2, swap);
    return () -> {
      release.run();
      if (client.getIndex(ALIAS).name().equals(INDEX)) {
        simulator.waitFor(swap.get());
      }
    };
  }

  private static List<AliasAction> listAliasMoves(String source, String target, String... aliases) {
    return Stream.of(aliases)
        .flatMap(
            alias ->
                Stream.of(
                    new AliasAction(AliasAction.Type.REMOVE, source, alias),
                    new AliasAction(AliasAction.Type.ADD, target, alias)))
        .toList();
  }

  private static void moveAlias(NodeClient client, String source, String target) {
    if (client.getIndex(ALIAS).name().equals(source)) {
      client
          .cluster()
          .getSimulator()
          .waitFor(client.getAdmin().updateAliases(listAliasMoves(source, target, ALIAS)));
    }
  }

  /**
   * Holds the last of the client's next {@code batchCount} batches until {@code operation} has
   * ended.
   */
  private static Runnable interruptRequest(
      NodeClient client, int batchCount, Supplier<CompletableFuture<?>> operation) {
    AtomicInteger remainingCount = new AtomicInteger(batchCount);
    CompletableFuture<Void> heldBatch = new CompletableFuture<>();
    Hold hold =
        client
            .cluster()
            .getNetwork()
            .holdMessages(
                message ->
                    message.fromHost().equals(client.node().getName())
                        && message.typeName().equals("shard.write")
                        && remainingCount.decrementAndGet() == 0
                        && heldBatch.complete(null));
    Executor nextStep = task -> client.cluster().getSimulator().schedule(Duration.ZERO, task);
    var _ =
        heldBatch
            .thenComposeAsync(_ -> operation.get(), nextStep)
            .thenRunAsync(hold::release, nextStep);
    return hold::release;
  }

  /** Keeps slow requests pending, until the coordinator refuses one at once. */
  private static Runnable overloadCoordinator(NodeClient client) {
    Simulator simulator = client.cluster().getSimulator();
    client.cluster().getNetwork().setMinDelay(Duration.ofMillis(120));
    WriteCoordinator coordinator = client.node().getClusterNode().getWriteCoordinator();
    for (int count = 0;
        catchThrowable(() -> coordinator.checkAdmission(new byte[0])) == null;
        count++) {
      var _ =
          coordinator.write(
              List.of(createDeleteRequest(INDEX, "other-" + count)), Duration.ofSeconds(20));
      assertThat(count).as("requests before the first refusal").isLessThan(20_000);
      simulator.runFor(Duration.ofMillis(1));
    }
    return () -> client.cluster().getNetwork().setMinDelay(Duration.ofNanos(50_000));
  }

  /** Delivers the client's requests to the controller only every 200 ms. */
  private static void delayControllerRequests(NodeClient client, AtomicBoolean isRepaired) {
    if (!isRepaired.get()) {
      Runnable release = holdRequests(client, "controller.request");
      client
          .cluster()
          .getSimulator()
          .schedule(
              Duration.ofMillis(200),
              () -> {
                release.run();
                delayControllerRequests(client, isRepaired);
              });
    }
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
                .withWrite(
                    new WriteSettings(
                        maxPendingBytes,
                        chunkBytes,
                        defaults.batchDelay(),
                        defaults.feedBytesPerSecond())));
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

  private static Map<DocumentKey, Long> readValues(NodeClient client, List<String> indices) {
    Map<DocumentKey, Long> values = new HashMap<>();
    for (String index : indices) {
      List<GetRequest> requests =
          IntStream.range(0, ID_COUNT).mapToObj(i -> new GetRequest(index, "id-" + i)).toList();
      for (GetResult result :
          client
              .cluster()
              .getSimulator()
              .waitFor(client.getSearchService().getDocuments(requests))) {
        assertThat(result).isNotInstanceOf(GetResult.Failed.class);
        if (result instanceof GetResult.Found found) {
          values.put(new DocumentKey(index, found.id()), Listing.readValue(found.source()));
        }
      }
    }
    return values;
  }
}
