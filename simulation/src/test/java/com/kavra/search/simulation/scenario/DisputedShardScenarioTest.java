package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.Listing;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A shard of three voters and two search replicas has the outcome {@code no_majority}. The seed
 * selects the copies that are wrong; in some runs only a search replica is correct.
 */
final class DisputedShardScenarioTest {
  private static final String INDEX = "shop";
  private static final int NODE_COUNT = 7;

  /** What runs when the comparison finds the difference. */
  enum Move {
    NONE,
    FROM_THE_SHARD,
    TO_THE_SHARD
  }

  private Random random;
  private ShopFixture shop;
  private PartitionId partition;
  private ShardId shardId;
  private DocumentState original;
  private final List<SimulatedNode> wrongNodes = new ArrayList<>();
  private final List<SimulatedNode> correctNodes = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("kavra.seed.count", 4));
  }

  static Stream<Arguments> listCases() {
    return Stream.of(Move.values())
        .flatMap(move -> listSeeds().mapToObj(seed -> Arguments.of(move, seed)));
  }

  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("listCases")
  void drainOfTheWrongCopiesKeepsTheCorrectOne(Move move, long seed) {
    startCluster(seed);
    Hold downloads =
        shop.cluster.getNetwork().holdMessages(message -> message.typeName().equals("move.stage"));
    if (move != Move.NONE) {
      startMove(move);
      shop.simulator.waitUntil(() -> downloads.getHeldCount() > 0);
    }
    List<NodeId> hosts = getShard().membership().getHosts();

    compareCopies();
    shop.simulator.runFor(Duration.ofNanos(shop.simulator.drawSkewedNanos(Duration.ofSeconds(3))));
    downloads.release();
    writeOtherDocuments(2);
    shop.simulator.runFor(Duration.ofSeconds(40));

    assertThat(shop.cluster.getNewestMap().getMoves()).isEmpty();
    assertThat(findOwner(partition)).isEqualTo(shardId);
    assertThat(getShard().membership().getHosts()).isEqualTo(hosts);

    drainNodes(wrongNodes);

    assertThat(listServedVersions()).hasSizeGreaterThan(1).containsOnly(original.version());
    assertOtherDocuments(2);
    assertThat(wrongNodes).allMatch(this::hasQuarantinedReplica);
  }

  /** The operator cannot select the survivor, so a correct copy must at least remain on a disk. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void recoveryFromTheLossOfTwoWrongVotersDeletesNoCorrectCopy(long seed) {
    startCluster(seed);
    compareCopies();
    writeOtherDocuments(2);
    shop.simulator.runFor(Duration.ofSeconds(2));
    List<SimulatedNode> lostNodes = wrongNodes.subList(0, 2);
    shop.client = new NodeClient(shop.cluster, correctNodes.getFirst());
    lostNodes.forEach(SimulatedNode::crash);
    shop.simulator.runFor(Duration.ofSeconds(40));

    shop.client.runRecovery();
    lostNodes.forEach(SimulatedNode::ensureRunning);
    shop.simulator.runFor(Duration.ofSeconds(60));

    assertOtherDocuments(2);
    if (!listServedVersions().contains(original.version())) {
      assertThat(correctNodes).anyMatch(this::hasQuarantinedReplica);
    }
  }

  private void startCluster(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    shop = ShopFixture.start(seed, NODE_COUNT);
    shop.client.createIndex(
        INDEX,
        "{'number_of_shards':2,'number_of_replicas':4,'max_voters':3,'partitions_per_generation':4}",
        Listing.MAPPING);
    ShopFixture.writeAll(shop.client, INDEX, 1);
    shop.cluster.waitUntilSettled();
    partition = new PartitionId(0, shop.client.getIndex(INDEX).computeSlot("id-0"));
    shardId = findOwner(partition);
    ShardInfo shard = getShard();
    List<SimulatedNode> hosts = new ArrayList<>(listServingNodes(shard));
    assertThat(hosts).hasSize(5);
    Collections.shuffle(hosts, random);
    hosts.sort(Comparator.comparing(node -> !shard.getVoters().contains(node.getId())));
    original = getEngine(hosts.getFirst(), shardId).getDocumentState(partition, "id-0");
    int correctIndex = random.nextInt(2, hosts.size());
    for (int index = 0; index < hosts.size(); index++) {
      if (index < 2 || (index != correctIndex && random.nextBoolean())) {
        // A wrong search replica agrees with a wrong voter, as a copy of it would.
        corruptDocument(hosts.get(index), /* versionIncrement= */ 1 + index % 3);
      } else {
        correctNodes.add(hosts.get(index));
      }
    }
  }

  private void corruptDocument(SimulatedNode node, int versionIncrement) {
    wrongNodes.add(node);
    getEngine(node, shardId)
        .putDocumentState(
            partition,
            new DocumentState(
                "id-0",
                original.version() + versionIncrement,
                original.sequenceNumber(),
                original.source(),
                0),
            FeatureVersion.LATEST);
  }

  private void startMove(Move move) {
    PartitionId foreign =
        IntStream.range(0, 4)
            .mapToObj(slot -> new PartitionId(0, slot))
            .filter(other -> !findOwner(other).equals(shardId))
            .findFirst()
            .orElseThrow();
    shop.simulator.waitFor(
        move == Move.FROM_THE_SHARD
            ? shop.client.getAdmin().startMove(INDEX, partition, findOwner(foreign))
            : shop.client.getAdmin().startMove(INDEX, foreign, shardId));
  }

  private void compareCopies() {
    shop.simulator.waitFor(
        shop.client.node().getClusterNode().getComparisonAdmin().requestComparisons());
    shop.simulator.waitUntil(
        () ->
            shop.cluster
                .findNewestReplica(shardId)
                .orElseThrow()
                .getStateMachine()
                .getComparisons()
                .getState()
                .hasUnresolvedDivergence());
  }

  private void drainNodes(List<SimulatedNode> nodes) {
    nodes.forEach(_ -> shop.cluster.addNode());
    shop.simulator.waitFor(
        shop.client.getAdmin().drainNodes(nodes.stream().map(SimulatedNode::getName).toList()));
    shop.simulator.runFor(Duration.ofSeconds(40));
    shop.cluster.waitUntilSettled();
  }

  private void writeOtherDocuments(long value) {
    assertThat(
            shop.client.executeBulk(
                IntStream.range(1, ShopFixture.DOCUMENT_COUNT)
                    .mapToObj(number -> ShopFixture.createWrite(INDEX, number, value))
                    .toArray(WriteRequest[]::new)))
        .containsOnly(200);
  }

  private void assertOtherDocuments(long value) {
    assertThat(shop.readValues(INDEX))
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .allSatisfy(
            (id, actual) -> assertThat(actual).as(id).isEqualTo(id.equals("id-0") ? 1 : value));
  }

  private List<Long> listServedVersions() {
    ShardId owner = findOwner(partition);
    return listServingNodes(shop.cluster.getNewestMap().getShard(owner)).stream()
        .map(node -> getEngine(node, owner).getDocumentState(partition, "id-0").version())
        .toList();
  }

  private List<SimulatedNode> listServingNodes(ShardInfo shard) {
    return shop.cluster.getServingNodes().stream()
        .filter(node -> shard.getServingReplicas().contains(node.getId()))
        .toList();
  }

  private boolean hasQuarantinedReplica(SimulatedNode node) {
    return Files.exists(node.getDataDirectory().resolve("quarantined-replicas/shard-" + shardId));
  }

  private ShardInfo getShard() {
    return shop.cluster.getNewestMap().getShard(shardId);
  }

  private ShardId findOwner(PartitionId partitionId) {
    return shop.cluster
        .getNewestMap()
        .getRouting(shop.client.getIndex(INDEX).id())
        .findShard(partitionId);
  }

  private static ShardEngine getEngine(SimulatedNode node, ShardId shard) {
    return node.findReplica(shard).getStateMachine().getEngine();
  }
}
