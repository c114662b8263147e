package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.node.ObjectNode;

/**
 * Engines that apply one random log agree on every outcome and every deferral, although they differ
 * in heap, flushes, merges and restarts. One different deferral would lose an acknowledged write.
 */
final class ReplicaAgreementTest {
  private static final int ENTRY_COUNT = 60;
  private static final int ID_COUNT = 24;

  private static final List<String> LATE_FIELDS =
      List.of(
          "\"note\":{\"type\":\"text\"}",
          "\"rank\":{\"type\":\"long\"}",
          "\"offers\":{\"type\":\"nested\",\"properties\":{\"note\":{\"type\":\"text\"},\"size\":{\"type\":\"long\"}}}",
          "\"title\":{\"type\":\"text\",\"fields\":{\"copy\":{\"type\":\"text\"}}}",
          "\"stock\":{\"type\":\"long\",\"fields\":{\"raw\":{\"type\":\"keyword\"}}}");

  private SplittableRandom random;
  private List<EngineHarness> replicas;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("kavra.first.seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kavra.seed.count", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void replicasAgreeOnEveryOutcome(long seed, @TempDir Path directory) throws IOException {
    random = new SplittableRandom(seed);
    EngineSettings smallChunks = EngineHarness.createSettings(40);
    try (var buffering =
            new EngineHarness(
                directory.resolve("buffering"), EngineHarness.createSettings(30_000));
        var restarting = new EngineHarness(directory.resolve("restarting"), smallChunks);
        var smallHeap =
            new EngineHarness(
                directory.resolve("small-heap"),
                smallChunks.withMaxDocumentMemoryBytes(1 << 20).withBufferLimitBytes(1 << 20))) {
      replicas = List.of(buffering, restarting, smallHeap);
      int unlimitedEntryCount = random.nextInt(2) * random.nextInt(10);
      for (int entryIndex = 0; entryIndex < ENTRY_COUNT; entryIndex++) {
        applyWrites(entryIndex < unlimitedEntryCount ? WriteBudget.UNLIMITED : drawBudget());
        switch (random.nextInt(12)) {
          case 0 -> extendMapping();
          case 1 -> restarting.reopen(restarting.writeCheckpoint());
          case 2, 3, 4 -> restarting.runAllTasks();
          case 5 -> smallHeap.runAllTasks();
          case 6 -> replicas.forEach(replica -> replica.getEngine().expireTombstones(_ -> true, 2));
          case 7, 8 ->
              assertAgreement(
                  replica ->
                      List.of(replica.await(replica.getEngine().computeDigest()).toString()));
          default -> {}
        }
        assertAgreement(ReplicaAgreementTest::describeState);
      }
    }
  }

  private WriteBudget drawBudget() {
    WriteBudget budget =
        new WriteBudget(1L << random.nextInt(11, 23), 1L << random.nextInt(22, 25));
    return random.nextInt(8) == 0 ? budget.withFullBuffer() : budget;
  }

  private void extendMapping() {
    String field = LATE_FIELDS.get(random.nextInt(LATE_FIELDS.size()));
    replicas.forEach(
        replica -> replica.extendMapping("{\"dynamic\":false,\"properties\":{" + field + "}}"));
  }

  private void applyWrites(WriteBudget budget) {
    List<WriteOperation> operations =
        Stream.generate(this::drawOperation).limit(1L << random.nextInt(8)).toList();
    assertAgreement(
        replica -> {
          List<String> outcomes = new ArrayList<>();
          try (WriteSequence sequence = replica.getEngine().startWrites(operations, 1, budget)) {
            for (int index = 0; index < operations.size(); index++) {
              outcomes.add(
                  sequence.tryAdmit(index, EngineHarness.PARTITION)
                      ? sequence.apply(index, EngineHarness.PARTITION).toString()
                      : "deferred");
            }
          }
          return outcomes;
        });
  }

  private WriteOperation drawOperation() {
    String id = "id-" + random.nextInt(ID_COUNT);
    return switch (random.nextInt(12)) {
      case 0 -> EngineHarness.createDelete(id);
      case 1, 2 -> EngineHarness.createIndex(id, drawJson(/* memberCount= */ 8));
      default ->
          EngineHarness.createUpdate(
              replicas.getFirst().getSchema(), id, drawJson(random.nextInt(1, 3)));
    };
  }

  private String drawJson(int memberCount) {
    ObjectNode json = Json.MAPPER.createObjectNode();
    for (int i = 0; i < memberCount; i++) {
      switch (random.nextInt(10)) {
        case 0 -> json.put("title", drawText());
        case 1 -> json.put("note", drawText());
        case 2 -> json.put("brand", "b" + random.nextInt(3));
        case 3 -> json.put("rank", random.nextInt(3));
        case 4 -> json.put("price", random.nextInt(3) / 2.0);
        case 5 -> json.putArray("sizes").add(random.nextInt(3));
        case 6 -> json.putNull(random.nextBoolean() ? "price" : "brand");
        case 7 ->
            json.putArray("offers")
                .addObject()
                .put("note", drawText())
                .put("size", random.nextInt(3));
        default -> json.put("stock", 1 << random.nextInt(0, 20));
      }
    }
    return json.toString();
  }

  /** The lengths are on both sides of the limits of a small and of an ordinary document. */
  private String drawText() {
    int wordCount =
        random.nextInt(100) == 0 ? 70_000 : random.nextInt(20) == 0 ? 6_000 : random.nextInt(20);
    return ("w" + random.nextInt(3) + " ").repeat(wordCount);
  }

  private static List<String> describeState(EngineHarness replica) {
    ShardEngine engine = replica.getEngine();
    List<String> lines = new ArrayList<>();
    lines.add(engine.getPartitionStatistics(EngineHarness.PARTITION).toString());
    for (int number = 0; number < ID_COUNT; number++) {
      DocumentState state = engine.getDocumentState(EngineHarness.PARTITION, "id-" + number);
      lines.add(
          state == null
              ? "absent"
              : state.id() + " " + Arrays.hashCode(DocumentState.CODEC.encode(state)));
    }
    EngineSnapshot snapshot = engine.createSnapshot();
    for (String field : List.of("title", "title.copy", "note", "brand", "stock.raw")) {
      lines.add(field + " " + snapshot.getFieldStatistics(field));
    }
    snapshot.release();
    return lines;
  }

  private void assertAgreement(Function<EngineHarness, List<String>> action) {
    List<String> expected = action.apply(replicas.getFirst());
    for (EngineHarness replica : replicas.subList(1, replicas.size())) {
      assertThat(action.apply(replica)).containsExactlyElementsOf(expected);
    }
  }
}
