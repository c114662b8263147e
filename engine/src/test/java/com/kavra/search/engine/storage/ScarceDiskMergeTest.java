package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.storage.state.EngineSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Dead documents are removed from a segment whose copy does not fit the free disk space. */
final class ScarceDiskMergeTest {
  private static final int DOCUMENT_COUNT = 4_000;

  private long freeDiskBytes = 1L << 30;

  @Test
  void segmentIsRewrittenAFewSourceFilesAtATime(@TempDir Path directory) throws IOException {
    EngineSettings settings =
        new EngineSettings(
            DOCUMENT_COUNT, 128 << 10, Duration.ZERO, 1 << 28, 16, 3, 0.3, 1_000_000, 1 << 30);
    try (EngineHarness harness =
        new EngineHarness(ScarceDisk.wrapDirectory(directory, () -> freeDiskBytes), settings)) {
      for (int number = 0; number < DOCUMENT_COUNT; number++) {
        harness.index(Integer.toString(number), createSource(number));
      }
      harness.attach(harness.export(EngineHarness.PARTITION));
      long loadedBytes = harness.getEngine().getStatistics().diskBytes();
      freeDiskBytes = loadedBytes / 5;
      harness.reopen(harness.writeCheckpoint());
      assertThat(harness.getEngine().getStatistics().segmentCount()).isEqualTo(1);

      for (int number = 1; number < DOCUMENT_COUNT; number += 2) {
        harness.apply(EngineHarness.createDelete(Integer.toString(number)));
      }
      harness.getEngine().runPeriodicChecks(System.nanoTime());
      harness.runAllTasks();

      // Half is live, and at most 30% of a segment stays dead.
      assertThat(harness.getEngine().getStatistics().diskBytes()).isLessThan(loadedBytes * 3 / 4);
      harness.reopen(harness.writeCheckpoint());
      for (int number = 0; number < DOCUMENT_COUNT; number += 2) {
        assertThat(harness.getSource(Integer.toString(number))).isEqualTo(createSource(number));
      }
    }
  }

  @Test
  void deadDocumentsAreRemovedWithLessFreeSpaceThanTheirColumns(@TempDir Path directory)
      throws IOException {
    EngineSettings settings =
        new EngineSettings(
            DOCUMENT_COUNT, 128 << 20, Duration.ZERO, 1 << 28, 16, 3, 0.3, 1_000_000, 1 << 30);
    try (EngineHarness harness =
        new EngineHarness(ScarceDisk.wrapDirectory(directory, () -> freeDiskBytes), settings)) {
      for (int number = 0; number < DOCUMENT_COUNT; number++) {
        harness.index(Integer.toString(number), "{\"sizes\":[%s7]}".formatted("7,".repeat(99)));
      }
      harness.attach(harness.export(EngineHarness.PARTITION));
      long columnBytes = harness.getEngine().getStatistics().columnBytes();
      freeDiskBytes = columnBytes * 3 / 4;
      harness.reopen(harness.writeCheckpoint());

      for (int number = DOCUMENT_COUNT / 10; number < DOCUMENT_COUNT; number++) {
        harness.apply(EngineHarness.createDelete(Integer.toString(number)));
      }
      harness.getEngine().runPeriodicChecks(System.nanoTime());
      harness.runAllTasks();

      assertThat(harness.getEngine().getStatistics().columnBytes()).isLessThan(columnBytes / 3);
    }
  }

  private static String createSource(int seed) {
    byte[] attachment = new byte[3_000];
    new SplittableRandom(seed).nextBytes(attachment);
    return "{\"attachment\":\"" + Base64.getEncoder().encodeToString(attachment) + "\"}";
  }
}
