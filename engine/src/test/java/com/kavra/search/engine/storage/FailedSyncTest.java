package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.testing.FaultyDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkpoint that completes survives a power loss, whichever sync failed before it. */
final class FailedSyncTest {
  private static final int DOCUMENT_COUNT = 35;

  @TempDir Path directory;

  @Test
  void checkpointIsDurableAfterAnyFailedFileSync() throws IOException {
    int syncNumber = 0;
    while (recoverAfterFailedSync(syncNumber)) {
      syncNumber++;
    }
    assertThat(syncNumber).as("syncs of three flushes, a merge and a checkpoint").isGreaterThan(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"parent", "checkpoint"})
  void failedDirectorySyncFailsTheCheckpoint(String directoryName) throws IOException {
    FaultyDisk disk = new FaultyDisk(directory);
    try (EngineHarness harness = openEngine(disk)) {
      disk.failNextSync(path -> path.endsWith(directoryName));
      Path checkpoint = disk.getRoot().resolve("parent").resolve("checkpoint");

      assertThatThrownBy(
              () -> harness.await(harness.getEngine().writeCheckpoint(checkpoint, new byte[0])))
          .hasRootCauseInstanceOf(IOException.class);
    }
  }

  /** Returns whether there was a sync numbered {@code failedSyncNumber}. */
  private boolean recoverAfterFailedSync(int failedSyncNumber) throws IOException {
    FaultyDisk disk = new FaultyDisk(Files.createTempDirectory(directory, "disk"));
    AtomicInteger syncCount = new AtomicInteger();
    disk.failNextSync(
        path -> !Files.isDirectory(path) && syncCount.getAndIncrement() == failedSyncNumber);
    Path checkpoint;
    try (EngineHarness harness = openEngine(disk)) {
      for (int number = 0; number < DOCUMENT_COUNT; number++) {
        harness.index("id" + number, createSource(number));
        harness.runAllTasks();
      }
      checkpoint = writeCheckpointWithRetry(harness);
    }
    disk.losePower();

    try (EngineHarness harness = openEngine(disk)) {
      harness.reopen(checkpoint);
      for (int number = 0; number < DOCUMENT_COUNT; number++) {
        assertThat(harness.getSource("id" + number)).isEqualTo(createSource(number));
      }
      return disk.getInjectedErrorCount() > 0;
    }
  }

  private static Path writeCheckpointWithRetry(EngineHarness harness) {
    try {
      return harness.writeCheckpoint();
    } catch (CompletionException _) {
      return harness.writeCheckpoint();
    }
  }

  private static EngineHarness openEngine(FaultyDisk disk) throws IOException {
    return new EngineHarness(disk.getRoot(), EngineHarness.createSettings(10));
  }

  private static String createSource(int number) {
    return "{\"title\":\"listing " + number + "\",\"stock\":" + number + "}";
  }
}
