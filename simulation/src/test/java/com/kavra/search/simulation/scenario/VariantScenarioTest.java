package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends each kind of small update to one listing, while its partition moves and leaders crash. Each
 * read must equal the replay of the acknowledged updates up to its version.
 */
final class VariantScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final String ID = "shirt";
  private static final int CLIENT_COUNT = 16;
  private static final int ROUND_COUNT = 6;

  private static final String MAPPING =
      """
      {"properties": {"status": {"type": "keyword"}, "sale_price": {"type": "integer"}, "warehouses": {"type": "integer"},
        "variants": {"type": "nested", "properties": {"sku": {"type": "keyword"}, "stock": {"type": "integer"}}}}}""";

  private static final String INITIAL_SOURCE =
      """
      {"status":"new","variants":[{"sku":"s0","stock":0},{"sku":"s1","stock":0}],"value":1}""";

  /** A request, and what it does to the listing. */
  private record Update(WriteRequest request, Consumer<ObjectNode> effect) {}

  private final SortedMap<Long, Update> updatesByVersion = new TreeMap<>();
  private final List<GetResult.Found> reads = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private Simulator simulator;
  private NodeClient client;
  private int updateCount;
  private int runningClientCount;
  private boolean isStopping;

  static LongStream listSeeds() {
    return LongStream.range(0, 2L * Integer.getInteger("kavra.scenario.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyReadEqualsTheReplayOfTheUpdates(long seed) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 6, SimulationSettings.DEFAULT);
    simulator = cluster.getSimulator();
    cluster.createIndex(2, 2);
    client = NodeClient.connectOutsideMetadataGroup(cluster);
    simulator.waitFor(client.getAdmin().putMapping(INDEX, Json.MAPPER.readTree(MAPPING)));
    client.executeBulk(NodeClient.createIndexRequest(INDEX, ID, INITIAL_SOURCE));
    cluster.getNetwork().setDuplicates(0.05, "shard.write"::equals);
    for (; runningClientCount < CLIENT_COUNT; runningClientCount++) {
      sendUpdateAndRead();
    }

    Set<ShardId> owners = new HashSet<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      owners.add(moveAndCrashLeader(cluster));
    }
    isStopping = true;
    simulator.waitUntil(() -> runningClientCount == 0);

    assertThat(violations).isEmpty();
    assertThat(owners).hasSize(2);
    assertThat(updatesByVersion.keySet())
        .containsExactlyElementsOf(LongStream.rangeClosed(2, updateCount + 1).boxed().toList());
    Map<Long, JsonNode> expectedSources = replayUpdates();
    assertThat(reads)
        .hasSizeGreaterThan(updateCount / 2)
        .allSatisfy(
            read ->
                assertThat(Json.MAPPER.readTree(read.source()))
                    .isEqualTo(expectedSources.get(read.version())));
  }

  /** Returns the shard that owned the partition before. */
  private ShardId moveAndCrashLeader(SimulatedCluster cluster) {
    PartitionId partition = new PartitionId(0, cluster.getIndex().computeSlot(ID));
    ShardId owner = cluster.getNewestMap().getRouting(cluster.getIndex().id()).findShard(partition);
    ShardId target =
        cluster.getNewestMap().getShards().stream()
            .map(ShardInfo::id)
            .filter(id -> !id.equals(owner))
            .findFirst()
            .orElseThrow();
    var _ = client.getAdmin().startMove(INDEX, partition, target);
    simulator.runFor(Duration.ofMillis(simulator.getRandom().nextInt(1000)));
    SimulatedNode leader =
        cluster
            .findLeader(simulator.getRandom().nextBoolean() ? owner : target)
            .orElse(client.node());
    if (!leader.equals(client.node())) {
      leader.crash();
      simulator.runFor(Duration.ofMillis(simulator.getRandom().nextInt(3000)));
      leader.ensureRunning();
    }
    simulator.runFor(Duration.ofSeconds(2));
    return owner;
  }

  private Map<Long, JsonNode> replayUpdates() {
    Map<Long, JsonNode> sources = new HashMap<>();
    ObjectNode source = (ObjectNode) Json.MAPPER.readTree(INITIAL_SOURCE);
    updatesByVersion.forEach(
        (version, update) -> {
          update.effect.accept(source);
          sources.put(version, source.deepCopy());
        });
    return sources;
  }

  private void sendUpdateAndRead() {
    Update update = drawUpdate(++updateCount);
    var _ =
        client
            .node()
            .getClusterNode()
            .getWriteCoordinator()
            .write(List.of(update.request), WriteCoordinator.DEFAULT_TIMEOUT)
            .thenAccept(
                outcomes -> {
                  if (outcomes.getFirst() instanceof WriteOutcome.Success success
                      && updatesByVersion.putIfAbsent(success.version(), update) == null) {
                    readListing(success.version());
                  } else {
                    violations.add("failed or repeated a version: " + outcomes);
                    runningClientCount--;
                  }
                });
  }

  private void readListing(long minVersion) {
    var _ =
        client
            .getSearchService()
            .getDocuments(List.of(new GetRequest(INDEX, ID)))
            .whenComplete(
                (results, failure) -> {
                  if (failure == null
                      && results.getFirst() instanceof GetResult.Found found
                      && found.version() >= minVersion) {
                    reads.add(found);
                  } else if (failure == null && !(results.getFirst() instanceof GetResult.Failed)) {
                    violations.add("expected version " + minVersion + ", got " + results);
                  }
                  if (isStopping) {
                    runningClientCount--;
                  } else {
                    simulator.schedule(
                        Duration.ofMillis(simulator.getRandom().nextInt(400)),
                        this::sendUpdateAndRead);
                  }
                });
  }

  private Update drawUpdate(int number) {
    String sku = "s" + number % 2;
    return switch (simulator.getRandom().nextInt(8)) {
      case 0 -> createPatch("{\"status\":\"state%d\"}".formatted(number));
      case 1 -> createPatch("{\"sale_price\":%s}".formatted(number % 3 == 0 ? null : number));
      case 2 -> createPatch("{\"warehouses\":[1,%d]}".formatted(number));
      case 3 ->
          createScript(
              "ctx._source.variants.removeIf(v -> v.sku == 'extra'); ctx._source.variants.add(['sku': 'extra', 'stock': %d])"
                  .formatted(number),
              source -> {
                ArrayNode variants = source.withArrayProperty("variants");
                variants.remove(2);
                variants.addObject().put("sku", "extra").put("stock", number);
              });
      default ->
          createScript(
              "for (v in ctx._source.variants) { if (v.sku == '%s') { v.stock += 1 } }"
                  .formatted(sku),
              source -> {
                ObjectNode variant = (ObjectNode) source.get("variants").get(number % 2);
                variant.put("stock", variant.get("stock").asInt() + 1);
              });
    };
  }

  private static Update createPatch(String patch) {
    WriteAction action =
        new WriteAction.Update(patch.getBytes(UTF_8), null, /* detectNoop= */ false);
    return new Update(
        new WriteRequest(INDEX, ID, action, WriteCondition.NONE),
        source -> source.setAll((ObjectNode) Json.MAPPER.readTree(patch)));
  }

  private static Update createScript(String script, Consumer<ObjectNode> effect) {
    return new Update(NodeClient.createScriptRequest(INDEX, ID, script), effect);
  }
}
