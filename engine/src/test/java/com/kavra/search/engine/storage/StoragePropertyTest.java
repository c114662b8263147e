package com.kavra.search.engine.storage;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.PartitionStatistics;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.storage.StorageModel.ExpectedState;
import com.kavra.search.engine.storage.StorageModel.PartitionedId;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.WriteResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves random writes with the steps of flushes, merges, checkpoints and moves, and compares
 * current and old snapshots with {@link StorageModel} (I5, I8).
 */
final class StoragePropertyTest {
  private static final int PARTITION_COUNT = 3;
  private static final int STEP_COUNT = 2_000;

  private record PinnedSnapshot(EngineSnapshot snapshot, StorageModel model) {}

  private final StorageModel model = new StorageModel(new HashMap<>());
  private final long[] nextSequenceNumbers = new long[PARTITION_COUNT];
  private final List<PinnedSnapshot> pinnedSnapshots = new ArrayList<>();
  private SplittableRandom random;
  private EngineHarness harness;
  private long clockMillis;
  private long clockNanos = System.nanoTime();

  /** More seeds run with {@code -Dkavra.seed.count=N}. */
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("kavra.seed.count", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void snapshotsMatchTheModel(long seed, @TempDir Path directory) throws IOException {
    random = new SplittableRandom(seed);
    EngineSettings settings =
        new EngineSettings(
            random.nextInt(5, 80),
            1 << 24,
            Duration.ZERO,
            1 << 28,
            random.nextInt(64),
            random.nextInt(2, 5),
            0.3,
            50,
            1 << 30);
    harness = new EngineHarness(directory, settings);
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
    }
    while (!pinnedSnapshots.isEmpty()) {
      verifyPinnedSnapshot();
    }
    harness.runAllTasks();
    verifyEngine();
    harness.close();
    assertThat(harness.getWorkingDirectory()).isEmptyDirectory();
  }

  private void runStep() throws IOException {
    int choice = random.nextInt(1_000);
    if (choice < 878) {
      writeDocument();
    } else if (choice < 880) {
      clockNanos += Duration.ofSeconds(20).toNanos();
      harness.getEngine().runPeriodicChecks(clockNanos);
    } else if (choice < 920) {
      EngineHarness.runTask(harness.indexingTasks);
    } else if (choice < 960) {
      EngineHarness.runTask(harness.writerTasks);
    } else if (choice < 972) {
      pinnedSnapshots.add(new PinnedSnapshot(harness.getEngine().createSnapshot(), model.copy()));
    } else if (choice < 984) {
      verifyPinnedSnapshot();
    } else if (choice < 990) {
      expireTombstones();
    } else if (choice < 995) {
      movePartitionAwayAndBack();
    } else if (choice < 997) {
      restartFromCheckpoint();
    } else {
      verifyEngine();
    }
  }

  private PartitionedId writeDocument() {
    int idNumber = random.nextInt(random.nextBoolean() ? 10 : 100);
    String id = (idNumber % 25 == 0 ? "long-id-".repeat(10) : "id-") + idNumber;
    PartitionedId key = new PartitionedId(drawPartition(), id);
    ExpectedState entry = model.entries().get(key);
    boolean isLive = entry != null && entry.isLive();
    int choice = random.nextInt(10);
    if (choice == 0) {
      OperationOutcome outcome =
          harness.apply(key.partition(), EngineHarness.createDelete(id), ++clockMillis);
      recordWrite(key, null, isLive ? WriteResult.DELETED : WriteResult.NOT_FOUND, outcome);
    } else if (choice == 1 || !isLive) {
      Map<String, String> members = drawMembers(0.9);
      OperationOutcome outcome =
          harness.apply(
              key.partition(), EngineHarness.createIndex(id, StorageModel.toJson(members)), 0);
      recordWrite(key, members, isLive ? WriteResult.UPDATED : WriteResult.CREATED, outcome);
    } else {
      updateDocument(key, entry);
    }
    return key;
  }

  private void updateDocument(PartitionedId key, ExpectedState entry) {
    Map<String, String> patch = drawMembers(0.1);
    String field = random.nextBoolean() ? "price" : "stock";
    patch.put(field, drawValue(field));
    Map<String, String> members = new LinkedHashMap<>(entry.members());
    members.putAll(patch);
    OperationOutcome outcome =
        harness.apply(
            key.partition(),
            EngineHarness.createUpdate(EngineHarness.SCHEMA, key.id(), StorageModel.toJson(patch)),
            0);
    if (members.equals(entry.members())) {
      assertThat(outcome)
          .isEqualTo(
              new OperationOutcome.Success(WriteResult.NOOP, entry.version(), entry.seqNo()));
    } else {
      recordWrite(key, members, WriteResult.UPDATED, outcome);
    }
  }

  private void recordWrite(
      PartitionedId key,
      Map<String, String> members,
      WriteResult result,
      OperationOutcome outcome) {
    ExpectedState previous = model.entries().get(key);
    long version = previous == null ? 1 : previous.version() + 1;
    long seqNo = nextSequenceNumbers[key.partition().slot()]++;
    assertThat(outcome).isEqualTo(new OperationOutcome.Success(result, version, seqNo));
    model.entries().put(key, new ExpectedState(members, version, seqNo, clockMillis));
  }

  private Map<String, String> drawMembers(double probability) {
    Map<String, String> members = new LinkedHashMap<>();
    for (String field : List.of("stock", "title", "brand", "price", "sizes")) {
      if (random.nextDouble() < probability) {
        members.put(field, drawValue(field));
      }
    }
    return members;
  }

  private String drawValue(String field) {
    boolean isUnusual = random.nextInt(20) == 0;
    return switch (field) {
      case "title" ->
          random
              .ints(random.nextInt(200) == 0 ? 4_200 : random.nextInt(8), 0, 60)
              .mapToObj(number -> (number < 10 ? "averyverylongword" : "w") + number)
              .collect(joining(" ", "\"", "\""));
      case "brand" -> "\"brand " + random.nextInt(5) + '"';
      case "price" ->
          isUnusual ? "\"7.5\"" : random.nextInt(-5, 50) + "." + random.nextInt(10, 100);
      case "stock" ->
          isUnusual
              ? List.of("null", "[3]", "-2147483648", "-9223372036854775808", "9007199254740993")
                  .get(random.nextInt(5))
              : Integer.toString(random.nextInt(8));
      default -> "[" + random.nextInt(9) + "," + random.nextInt(9) + "]";
    };
  }

  private PartitionId drawPartition() {
    return new PartitionId(0, Math.max(0, random.nextInt(-1, PARTITION_COUNT)));
  }

  private void expireTombstones() {
    PartitionId partition = drawPartition();
    long limitMillis = clockMillis - random.nextInt(20);
    harness.getEngine().expireTombstones(partition::equals, limitMillis);
    model
        .entries()
        .entrySet()
        .removeIf(
            entry ->
                entry.getKey().partition().equals(partition)
                    && !entry.getValue().isLive()
                    && entry.getValue().deletedAtMillis() < limitMillis);
  }

  /** Follows a move: export, further writes, import, then the state of each changed document. */
  private void movePartitionAwayAndBack() {
    ShardEngine engine = harness.getEngine();
    PartitionId partition = drawPartition();
    Map<PartitionId, Path> directories = new LinkedHashMap<>();
    for (PartitionId exported : List.of(drawPartition(), partition, drawPartition())) {
      directories.put(exported, harness.createDirectoryName());
    }
    Path export = directories.get(partition);
    CompletableFuture<Void> exported = engine.exportPartitions(directories);
    List<DocumentState> changes = new ArrayList<>();
    for (int i = random.nextInt(40); i > 0; i--) {
      PartitionedId key = writeDocument();
      if (key.partition().equals(partition)) {
        changes.add(engine.getDocumentState(partition, key.id()));
      }
    }
    harness.await(exported);
    engine.dropPartition(partition);
    assertThat(engine.getPartitionStatistics(partition)).isEqualTo(PartitionStatistics.EMPTY);
    harness.attach(export);
    for (DocumentState change : changes) {
      engine.putDocumentState(
          partition,
          DocumentState.CODEC.decode(DocumentState.CODEC.encode(change)),
          FeatureVersion.LATEST);
    }
  }

  /** Writes made after the checkpoint began must not be in it. */
  private void restartFromCheckpoint() throws IOException {
    Path checkpoint = harness.createDirectoryName();
    CompletableFuture<Void> written = harness.getEngine().writeCheckpoint(checkpoint, new byte[0]);
    for (PartitionedId key : model.entries().keySet()) {
      String patch = random.nextBoolean() ? "{\"price\":1.25}" : "{\"title\":\"later\"}";
      harness.apply(
          key.partition(), EngineHarness.createUpdate(EngineHarness.SCHEMA, key.id(), patch), 0);
    }
    harness.await(written);
    harness.reopen(checkpoint);
  }

  private void verifyPinnedSnapshot() throws IOException {
    if (!pinnedSnapshots.isEmpty()) {
      PinnedSnapshot pinned = pinnedSnapshots.remove(random.nextInt(pinnedSnapshots.size()));
      pinned.model.verify(pinned.snapshot);
      pinned.snapshot.release();
    }
  }

  private void verifyEngine() throws IOException {
    EngineSnapshot snapshot = harness.getEngine().createSnapshot();
    model.verify(snapshot);
    snapshot.release();
    for (int slot = 0; slot < PARTITION_COUNT; slot++) {
      PartitionId partition = new PartitionId(0, slot);
      List<ExpectedState> entries =
          model.entries().entrySet().stream()
              .filter(entry -> entry.getKey().partition().equals(partition))
              .map(Map.Entry::getValue)
              .toList();
      long liveCount = entries.stream().filter(ExpectedState::isLive).count();
      PartitionStatistics statistics = harness.getEngine().getPartitionStatistics(partition);
      assertThat(statistics.documentCount()).isEqualTo(liveCount);
      assertThat(statistics.tombstoneCount()).isEqualTo(entries.size() - liveCount);
    }
  }
}
