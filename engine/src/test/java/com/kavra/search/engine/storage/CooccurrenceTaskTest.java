package com.kavra.search.engine.storage;

import static com.kavra.search.engine.storage.EngineHarness.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A segment gains or loses its co-occurrence file without a rewrite of its other files. */
final class CooccurrenceTaskTest {
  private static final int DOCUMENT_COUNT = 4_000;
  private static final String FILE_NAME = "0.cooccurrences";
  private static final PartitionId OTHER_PARTITION = new PartitionId(0, 1);

  @TempDir private Path directory;
  private long freeDiskBytes = 1L << 30;
  private EngineHarness harness;

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  @Test
  void fileIsAddedWithoutRoomForARewrite() throws IOException {
    Path original = loadWithoutFile(/* otherPartitionCount= */ 0);
    // A task may take half of the free space, and reserves 12 bytes for each of 8 title words.
    long requiredBytes = 2L * 12 * 8 * DOCUMENT_COUNT + harness.getEngine().getNodeUnflushedBytes();
    freeDiskBytes = requiredBytes * 9 / 10;
    reopenFinalized(original);
    runDueTasks();
    assertThat(Files.exists(harness.writeCheckpoint().resolve(FILE_NAME))).isFalse();

    freeDiskBytes = requiredBytes * 11 / 10;
    runDueTasks();

    Path checkpoint = harness.writeCheckpoint();
    assertThat(Files.exists(checkpoint.resolve(FILE_NAME))).isTrue();
    assertThat(readFileIds(checkpoint)).containsAllEntriesOf(readFileIds(original));
  }

  @Test
  void writesDuringTheTaskReachCheckpointsButNoEarlierSnapshot() throws IOException {
    startAddition(loadWithoutFile(/* otherPartitionCount= */ 0));
    EngineSnapshot snapshot = harness.getEngine().createSnapshot();
    Leaf oldLeaf = snapshot.getLeaves().getFirst();
    harness.update("1", "{\"stock\":1}");
    EngineHarness.runTask(harness.indexingTasks);
    harness.update("2", "{\"stock\":2}");
    Path concurrentCheckpoint = harness.createDirectoryName();
    CompletableFuture<Void> completion =
        harness.getEngine().writeCheckpoint(concurrentCheckpoint, new byte[0]);
    while (EngineHarness.runTask(harness.writerTasks)) {}
    harness.update("3", "{\"stock\":3}");
    harness.apply(EngineHarness.createDelete("4"));
    harness.await(completion);
    Path checkpoint = harness.writeCheckpoint();
    harness.runAllTasks();

    assertThat(oldLeaf.findCooccurrences("title")).isNull();
    for (int document = 0; document < DOCUMENT_COUNT; document++) {
      assertThat(oldLeaf.getSource(document)).asString().endsWith("\"stock\":0}");
    }
    snapshot.release();
    assertThat(Files.exists(checkpoint.resolve(FILE_NAME))).isTrue();
    harness.reopen(checkpoint);
    for (int number = 0; number < 4; number++) {
      assertThat(harness.getSource(Integer.toString(number)))
          .isEqualTo(createSource(number, number));
    }
    assertThat(countDocuments()).isEqualTo(DOCUMENT_COUNT - 1);
    harness.reopen(concurrentCheckpoint);
    assertThat(harness.getSource("2")).isEqualTo(createSource(2, 2));
    assertThat(harness.getSource("3")).isEqualTo(createSource(3, 0));
    assertThat(countDocuments()).isEqualTo(DOCUMENT_COUNT);
  }

  /** A snapshot repository stores one blob for all files with the same id. */
  @Test
  void filesOfTwoCopiesHaveDifferentIds() throws IOException {
    Path original = loadWithoutFile(/* otherPartitionCount= */ 0);
    startAddition(original);
    runDueTasks();
    Path first = harness.writeCheckpoint();
    startAddition(original);
    runDueTasks();
    Path second = harness.writeCheckpoint();

    assertThat(Maps.difference(readFileIds(first), readFileIds(second)).entriesDiffering())
        .containsOnlyKeys(FILE_NAME);
    harness.reopen(first);
    runDueTasks();
    assertThat(readFileIds(harness.writeCheckpoint())).isEqualTo(readFileIds(first));
  }

  @Test
  void closeBeforeTheInstallationLeavesNoFileAndTheRestartWritesItAgain() throws IOException {
    Path original = loadWithoutFile(/* otherPartitionCount= */ 0);
    startAddition(original);
    EngineHarness.runTask(harness.indexingTasks);
    assertThat(listWorkingFiles()).anyMatch(name -> name.endsWith(".cooccurrences"));
    harness.close();
    assertThat(listWorkingFiles()).isEmpty();

    startAddition(original);
    runDueTasks();

    assertThat(Files.exists(harness.writeCheckpoint().resolve(FILE_NAME))).isTrue();
    assertThat(listWorkingFiles()).filteredOn(name -> name.endsWith(".postings")).hasSize(1);
  }

  @Test
  void partitionThatIsDroppedDuringTheTaskStaysDropped() throws IOException {
    startAddition(loadWithoutFile(/* otherPartitionCount= */ 40));
    EngineHarness.runTask(harness.indexingTasks);
    harness.getEngine().dropPartition(OTHER_PARTITION);
    runDueTasks();
    harness.reopen(harness.writeCheckpoint());

    EngineSnapshot snapshot = harness.getEngine().createSnapshot();
    assertThat(snapshot.getLeaves().getFirst().findCooccurrences("title")).isNotNull();
    assertThat(snapshot.getLeaves().getFirst().getPartitions()).containsExactly(PARTITION);
    snapshot.release();
    assertThat(countDocuments()).isEqualTo(DOCUMENT_COUNT - 40);
  }

  @Test
  void movedPartitionKeepsItsDocumentsAndTheAddedFile() throws IOException {
    startAddition(loadWithoutFile(/* otherPartitionCount= */ 0));
    runDueTasks();
    harness.update("1", "{\"stock\":1}");
    var expectedDigest = harness.await(harness.getEngine().computeDigest());
    Path export = harness.export(PARTITION);

    harness.reopen(/* checkpoint= */ null);
    harness.attach(export);

    assertThat(harness.await(harness.getEngine().computeDigest())).isEqualTo(expectedDigest);
    assertThat(readFileIds(harness.writeCheckpoint()))
        .containsKey(FILE_NAME)
        .isEqualTo(readFileIds(export));
  }

  @Test
  void fileIsRemovedIfDeadDocumentsNeedItsSpace() throws IOException {
    startAddition(loadWithoutFile(/* otherPartitionCount= */ DOCUMENT_COUNT * 9 / 10));
    runDueTasks();
    Path checkpoint = harness.writeCheckpoint();
    long loadedBytes = harness.getEngine().getStatistics().diskBytes();
    long fileBytes = Files.size(checkpoint.resolve(FILE_NAME));
    freeDiskBytes = 40 << 10;
    harness.reopen(checkpoint);
    runDueTasks();
    assertThat(harness.getEngine().getStatistics().diskBytes()).isEqualTo(loadedBytes);

    harness.getEngine().dropPartition(OTHER_PARTITION);
    runDueTasks();
    assertThat(harness.getEngine().getStatistics().diskBytes()).isEqualTo(loadedBytes - fileBytes);

    freeDiskBytes += fileBytes;
    runDueTasks();
    assertThat(harness.getEngine().getStatistics().diskBytes())
        .isLessThan((loadedBytes - fileBytes) / 2);
    assertThat(countDocuments()).isEqualTo(DOCUMENT_COUNT / 10);
  }

  /** Returns the checkpoint of one clustered segment of feature version 3. */
  private Path loadWithoutFile(int otherPartitionCount) throws IOException {
    harness =
        new EngineHarness(
            ScarceDisk.wrapDirectory(directory, () -> freeDiskBytes),
            new EngineSettings(
                DOCUMENT_COUNT, 128 << 20, Duration.ZERO, 1 << 28, 16, 3, 0.3, 100, 1 << 30));
    harness.setSchema(harness.getSchema().withFeatureVersion(FeatureVersion.V3));
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      harness.apply(
          number < DOCUMENT_COUNT - otherPartitionCount ? PARTITION : OTHER_PARTITION,
          EngineHarness.createIndex(Integer.toString(number), createSource(number, 0)),
          /* timestampMillis= */ 1);
    }
    harness.reopen(harness.writeCheckpoint());
    runDueTasks();
    Path checkpoint = harness.writeCheckpoint();
    assertThat(readFileIds(checkpoint)).containsKey("0.postings").doesNotContainKey(FILE_NAME);
    return checkpoint;
  }

  private void reopenFinalized(Path checkpoint) throws IOException {
    harness.reopen(checkpoint);
    harness.setSchema(harness.getSchema().withFeatureVersion(FeatureVersion.V4));
  }

  private void startAddition(Path checkpoint) throws IOException {
    reopenFinalized(checkpoint);
    harness.getEngine().runPeriodicChecks(/* nowNanos= */ 0);
    assertThat(harness.indexingTasks).hasSize(1);
  }

  private void runDueTasks() {
    for (int round = 0; round < 10; round++) {
      harness.getEngine().runPeriodicChecks(/* nowNanos= */ 0);
      harness.runAllTasks();
    }
  }

  private long countDocuments() {
    return harness.await(harness.getEngine().computeDigest()).documentCount();
  }

  private Map<String, String> readFileIds(Path checkpoint) throws IOException {
    return harness.getFactory().readCheckpointFileIds(checkpoint);
  }

  private List<String> listWorkingFiles() throws IOException {
    try (Stream<Path> files = Files.list(harness.getWorkingDirectory())) {
      return files.map(Path::toString).toList();
    }
  }

  private static String createSource(int number, int stock) {
    String title =
        new SplittableRandom(number)
            .ints(10, 0, 200)
            .mapToObj(word -> "w" + word)
            .collect(Collectors.joining(" "));
    return "{\"title\":\"%s\",\"stock\":%d}".formatted(title, stock);
  }
}
