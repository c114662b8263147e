package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.storage.state.ColumnsFile;
import com.kavra.search.model.FeatureVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints store only the documents whose columns changed since a base file. */
final class ColumnDeltaTest {
  private static final int DOCUMENT_COUNT = 400;
  private static final String BASE_FILE_NAME = "0.basecolumns";
  private static final String COLUMNS_FILE_NAME = "0.columns";

  private EngineHarness harness;

  @BeforeEach
  void loadSegment(@TempDir Path directory) throws IOException {
    harness = new EngineHarness(directory, EngineHarness.createSettings(DOCUMENT_COUNT));
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      String sparseField = number % 20 == 0 ? ",\"rating\":1.5" : "";
      harness.index(
          Integer.toString(number),
          "{\"stock\":%d,\"price\":0.5%s}".formatted(number, sparseField));
    }
    harness.runAllTasks();
  }

  @AfterEach
  void closeEngine() {
    harness.close();
  }

  @Test
  void checkpointLinksTheBaseAcrossRestarts() throws IOException {
    Path base = harness.writeCheckpoint().resolve(COLUMNS_FILE_NAME);
    harness.update("3", "{\"stock\":77}");
    harness.reopen(harness.writeCheckpoint());
    harness.update("4", "{\"price\":19.90}");

    Path checkpoint = harness.writeCheckpoint();

    assertThat(Files.isSameFile(checkpoint.resolve(BASE_FILE_NAME), base)).isTrue();
    assertThat(Files.size(checkpoint.resolve(COLUMNS_FILE_NAME))).isLessThan(Files.size(base) / 10);
    harness.reopen(checkpoint);
    assertThat(harness.getSource("3")).contains("77");
    assertThat(harness.getSource("4")).contains("19.90");
  }

  @Test
  void measuredHeapIncludesAColumnThatOnlyTheDeltaWidens() throws IOException {
    long narrowBytes = measureColumns(harness.writeCheckpoint());
    harness.update("3", "{\"stock\":%d}".formatted(Integer.MIN_VALUE));

    Path checkpoint = harness.writeCheckpoint();

    assertThat(checkpoint.resolve(BASE_FILE_NAME)).exists();
    assertThat(measureColumns(checkpoint)).isEqualTo(narrowBytes + DOCUMENT_COUNT * Integer.BYTES);
  }

  private static long measureColumns(Path checkpoint) throws IOException {
    try (FSDirectory directory = FSDirectory.open(checkpoint)) {
      return ColumnsFile.measureColumns(directory, "0");
    }
  }

  @Test
  void baseIsReplacedOnceItsDeltasHaveCostAsMuch() {
    harness.writeCheckpoint();
    IntStream.range(0, DOCUMENT_COUNT / 4)
        .forEach(number -> harness.update(Integer.toString(number), "{\"stock\":-1}"));

    assertThat(
            Stream.generate(harness::writeCheckpoint)
                .limit(6)
                .map(checkpoint -> Files.exists(checkpoint.resolve(BASE_FILE_NAME))))
        .containsExactly(true, true, true, true, false, false);
  }

  @Test
  void noDeltaIsWrittenBeforeFinalization() {
    harness.setSchema(EngineHarness.SCHEMA.withFeatureVersion(FeatureVersion.V3));
    harness.writeCheckpoint();
    harness.update("3", "{\"stock\":77}");

    assertThat(harness.writeCheckpoint().resolve(BASE_FILE_NAME)).doesNotExist();
  }

  /** A move's entry of version 3 does this to a narrowed value of a repeated export. */
  @Test
  void changeWithTheSameRevisionDuringANewBaseIsKept() throws IOException {
    var _ = harness.getEngine().writeCheckpoint(harness.createDirectoryName(), new byte[0]);
    DocumentState state = harness.getEngine().getDocumentState(EngineHarness.PARTITION, "3");
    String source = "{\"stock\":77,\"price\":0.5}";
    harness
        .getEngine()
        .putDocumentState(
            EngineHarness.PARTITION,
            new DocumentState(
                "3", state.version(), state.sequenceNumber(), source.getBytes(UTF_8), 0),
            FeatureVersion.V3);
    harness.runAllTasks();
    assertThat(harness.getSource("3")).isEqualTo(source);

    harness.reopen(harness.writeCheckpoint());

    assertThat(harness.getSource("3")).isEqualTo(source);
  }

  @Test
  void deltaIsLoadedWithAsManyThreadsAsItsBase(@TempDir Path directory) throws IOException {
    int baseTaskCount = countLoadingTasks(harness.writeCheckpoint(), directory);
    harness.update("3", "{\"stock\":77}");

    assertThat(countLoadingTasks(harness.writeCheckpoint(), directory))
        .isEqualTo(baseTaskCount)
        .isPositive();
  }

  @Test
  void damagedBaseIsDetected() throws IOException {
    harness.writeCheckpoint();
    harness.update("3", "{\"stock\":77}");
    Path checkpoint = harness.writeCheckpoint();
    byte[] bytes = Files.readAllBytes(checkpoint.resolve(BASE_FILE_NAME));
    bytes[bytes.length / 2] ^= 1;
    Files.write(checkpoint.resolve(BASE_FILE_NAME), bytes);

    assertThatThrownBy(() -> harness.reopen(checkpoint)).isInstanceOf(IOException.class);
  }

  /**
   * Checkpoints are written after later updates, and in another order than they were started in.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyCheckpointHasTheStateAtItsStart(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    for (int round = 0; round < 3; round++) {
      Map<Path, List<String>> expectedStates = new LinkedHashMap<>();
      while (expectedStates.size() < 12) {
        Path checkpoint = harness.createDirectoryName();
        expectedStates.put(checkpoint, listStates());
        var _ = harness.getEngine().writeCheckpoint(checkpoint, new byte[0]);
        applyRandomWrites(random);
        if (random.nextInt(3) == 0 || expectedStates.size() == 12) {
          runBackgroundTasksInRandomOrder(random);
        }
      }
      for (Map.Entry<Path, List<String>> expected : expectedStates.entrySet()) {
        harness.reopen(expected.getKey());
        assertThat(listStates()).isEqualTo(expected.getValue());
      }
    }
  }

  private static int countLoadingTasks(Path checkpoint, Path directory) throws IOException {
    try (EngineHarness loader = new EngineHarness(directory, EngineHarness.createSettings(1))) {
      loader.reopen(checkpoint);
      return loader.backgroundTasks.size();
    }
  }

  private void runBackgroundTasksInRandomOrder(SplittableRandom random) {
    List<Runnable> tasks = new ArrayList<>(harness.backgroundTasks);
    harness.backgroundTasks.clear();
    Collections.shuffle(tasks, random);
    tasks.forEach(Runnable::run);
  }

  private void applyRandomWrites(SplittableRandom random) {
    for (int remainingCount = random.nextInt(60); remainingCount > 0; remainingCount--) {
      int number = random.nextInt(DOCUMENT_COUNT);
      String id = Integer.toString(number);
      switch (random.nextInt(12)) {
        case 0 -> harness.apply(EngineHarness.createDelete(id));
        case 1 -> harness.update(id, "{\"title\":\"new\"}");
        case 2, 3 ->
            harness.update(
                Integer.toString(number / 20 * 20), "{\"rating\":%d.5}".formatted(number));
        case 4, 5, 6 -> harness.update(id, "{\"price\":%d.90}".formatted(random.nextInt(100)));
        default ->
            harness.update(
                id, "{\"stock\":%d}".formatted(random.nextLong() >> random.nextInt(Long.SIZE)));
      }
    }
  }

  private List<String> listStates() {
    return IntStream.range(0, DOCUMENT_COUNT)
        .mapToObj(
            number ->
                harness
                    .getEngine()
                    .getDocumentState(EngineHarness.PARTITION, Integer.toString(number)))
        .map(
            state ->
                "%d %d %s"
                    .formatted(
                        state.version(),
                        state.sequenceNumber(),
                        state.source() == null ? "deleted" : new String(state.source(), UTF_8)))
        .toList();
  }
}
