package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.kavra.search.cluster.recovery.RecoveryPlan;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobState;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A client writes through an alias while an operator starts live reindexes, snapshots, restores,
 * mapping changes and recoveries at random.
 *
 * <ul>
 *   <li>The alias has every acknowledged write, unless its own index lost a majority or was
 *       restored.
 *   <li>It never repeats a {@code _seq_no} and term for an id.
 *   <li>A restored document has a value from the time of its snapshot, and the alias accepts
 *       writes.
 *   <li>One epoch names one schema.
 * </ul>
 */
final class CombinedOperationsScenarioTest {
  private static final int STEP_COUNT = 16;
  private static final int NODE_COUNT = 5;

  private record Revision(String id, long sequenceNumber, long primaryTerm) {}

  private final Set<Revision> revisions = new HashSet<>();

  /** The values that each id may have. */
  private final SetMultimap<String, Long> possibleValues = HashMultimap.create();

  private final Map<String, SetMultimap<String, Long>> possibleValuesBySnapshot = new HashMap<>();
  private ShopFixture shop;
  private SplittableRandom random;
  private long nextNumber;

  /** Keeps live reindexes following their sources, where a lost update changes no count. */
  private boolean areCutoversRefused;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("kavra.first.seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kavra.seed.count", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void invariantsHold(long seed) {
    random = new SplittableRandom(seed).split();
    shop = ShopFixture.start(seed, NODE_COUNT);
    shop.createIndex("first", /* shardCount= */ 2, /* replicaCount= */ 4, ALIAS);
    shop.cluster.waitUntilSettled();
    shop.cluster
        .getNetwork()
        .refuseRequests(
            message ->
                areCutoversRefused
                    && message.typeName().equals("controller.request")
                    && message.body().toString().contains("FenceSource"));
    // The network cannot refuse a request from the controller's node to itself.
    shop.client =
        new NodeClient(
            shop.cluster,
            shop.cluster.getNodes().stream()
                .filter(node -> !node.equals(shop.client.node()))
                .findFirst()
                .orElseThrow());
    ShopFixture.writeAll(shop.client, ALIAS, -1);
    shop.readValues(ALIAS).forEach(possibleValues::put);

    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(8)) {
        case 0, 1 -> startLiveReindex();
        case 2 -> startSnapshot();
        case 3 -> restoreSnapshot();
        case 4 -> addField();
        case 5 -> {
          var _ = shop.client.getAdmin().rollOverIndex(shop.client.getIndex(ALIAS).name());
        }
        default -> loseMajorityAndRecover();
      }
      writeDocuments(Duration.ofMillis(random.nextInt(4000)));
      checkValues(possibleValues);
    }

    restoreSnapshot();
  }

  private void writeDocuments(Duration duration) {
    for (int i = 0; i < 8; i++) {
      long value = nextNumber++;
      WriteRequest request =
          ShopFixture.createWrite(ALIAS, random.nextInt(ShopFixture.DOCUMENT_COUNT), value);
      WriteOutcome outcome = shop.simulator.waitFor(shop.client.startBulk(request)).getFirst();
      if (outcome instanceof WriteOutcome.Success success) {
        possibleValues.removeAll(request.id());
        Revision revision = new Revision(request.id(), success.seqNo(), success.primaryTerm());
        assertThat(revisions.add(revision)).as("%s is new", revision).isTrue();
      }
      addPossibleValue(request.id(), value);
      shop.simulator.runFor(duration.dividedBy(8));
    }
  }

  private void addPossibleValue(String id, long value) {
    possibleValues.put(id, value);
    possibleValuesBySnapshot.values().forEach(values -> values.put(id, value));
  }

  private void checkValues(SetMultimap<String, Long> expectedValues) {
    assertThat(shop.readValues(ALIAS))
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .allSatisfy((id, value) -> assertThat(value).as(id).isIn(expectedValues.get(id)));
  }

  private void startLiveReindex() {
    if (shop.cluster.getNewestMap().getJobs().stream().noneMatch(Job::isActive)) {
      String destination = "index-" + nextNumber++;
      shop.createIndex(
          destination, /* shardCount= */ 2, /* replicaCount= */ random.nextBoolean() ? 2 : 4);
      areCutoversRefused = random.nextBoolean();
      double requestsPerSecond =
          areCutoversRefused || random.nextBoolean() ? JobState.UNTHROTTLED : 0.7;
      shop.simulator.waitFor(
          shop.startLiveReindex(destination, random.nextBoolean(), requestsPerSecond));
    }
  }

  private void startSnapshot() {
    String name = "snapshot-" + nextNumber++;
    possibleValuesBySnapshot.put(name, HashMultimap.create(possibleValues));
    var _ = shop.startSnapshot(name, ALIAS);
  }

  private void addField() {
    var _ =
        shop.client
            .getAdmin()
            .putMapping(
                ALIAS,
                parseJson("{'properties':{'field%d':{'type':'long'}}}".formatted(nextNumber++)));
  }

  private void restoreSnapshot() {
    areCutoversRefused = false;
    shop.waitUntilTasksEnd();
    checkValues(possibleValues);
    List<SnapshotInfo> snapshots = shop.awaitSnapshots();
    if (snapshots.isEmpty()) {
      startSnapshot();
      return;
    }
    SnapshotInfo snapshot = snapshots.get(random.nextInt(snapshots.size()));
    shop.deleteIndex(
        shop.cluster.getNewestMap().getIndices().stream()
            .map(IndexMetadata::name)
            .collect(Collectors.joining(",")));
    shop.restoreSnapshot(snapshot, "restored-" + nextNumber++);
    checkValues(possibleValuesBySnapshot.get(snapshot.summary().name()));
    assertThat(shop.client.getIndex(ALIAS).settings().isWriteBlocked()).isFalse();
    possibleValues.clear();
    shop.readValues(ALIAS).forEach(possibleValues::put);
  }

  /** One node misses some writes, and two others are then lost. */
  private void loseMajorityAndRecover() {
    List<SimulatedNode> nodes = new ArrayList<>(shop.cluster.getNodes());
    nodes.remove(shop.client.node());
    Collections.shuffle(nodes, random);
    nodes.getFirst().crash();
    writeDocuments(Duration.ofSeconds(4));
    shop.simulator.runFor(Duration.ofSeconds(random.nextInt(1, 10)));
    nodes.subList(1, 3).forEach(SimulatedNode::crash);
    areCutoversRefused = false;
    nodes.getFirst().ensureRunning();
    shop.simulator.runFor(Duration.ofSeconds(15));
    RecoveryPlan plan = shop.client.planRecovery();
    ClusterMap map = plan.map();
    // A swap that is recorded takes effect, so its destination counts as the alias's index.
    boolean mayLoseWrites =
        plan.groups().stream()
            .flatMap(group -> Stream.ofNullable(group.shard()))
            .anyMatch(
                shard ->
                    map.getNewestDefinition(shard.indexId()).aliases().contains(ALIAS)
                        || map.getIndex(shard.indexId()).aliases().contains(ALIAS));
    if (!plan.isEmpty()) {
      CompletableFuture<?> recovery = shop.client.startRecovery();
      shop.simulator.runFor(Duration.ofMillis(random.nextInt(100)));
      startSnapshot();
      addField();
      shop.simulator.waitFor(recovery);
    }
    nodes.forEach(SimulatedNode::ensureRunning);
    shop.cluster.waitUntilSettled();
    if (mayLoseWrites) {
      possibleValues.clear();
      shop.readValues(ALIAS).forEach(this::addPossibleValue);
    }
  }
}
