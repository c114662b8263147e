package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log needs the last free bytes of a disk for deletes and for changes of the cluster map. */
final class ScarceDiskFlushTest {
  private static final int DOCUMENT_COUNT = 2_000;
  private static final long SCARCE_DISK_BYTES = 3 << 20;

  private long freeDiskBytes = 1L << 30;

  @Test
  void flushWritesLessThanTheFreeDiskSpace(@TempDir Path directory) throws IOException {
    try (EngineHarness harness =
        new EngineHarness(
            ScarceDisk.wrapDirectory(directory, () -> freeDiskBytes),
            EngineHarness.createSettings(DOCUMENT_COUNT))) {
      bufferDocuments(harness, DOCUMENT_COUNT + 1);
      long initialBytes = sumFileBytes(directory);
      freeDiskBytes = SCARCE_DISK_BYTES;

      harness.runAllTasks();

      assertThat(sumFileBytes(directory) - initialBytes).isLessThan(SCARCE_DISK_BYTES);
    }
  }

  @Test
  void checkpointWritesLessThanTheFreeDiskSpace(@TempDir Path directory) throws IOException {
    try (EngineHarness harness =
        new EngineHarness(
            ScarceDisk.wrapDirectory(directory, () -> freeDiskBytes),
            EngineHarness.createSettings(DOCUMENT_COUNT))) {
      bufferDocuments(harness, DOCUMENT_COUNT - 1);
      harness.runAllTasks();
      long initialBytes = sumFileBytes(directory);
      freeDiskBytes = SCARCE_DISK_BYTES;

      var _ = harness.getEngine().writeCheckpoint(harness.createDirectoryName(), new byte[0]);
      harness.runAllTasks();

      assertThat(sumFileBytes(directory) - initialBytes).isLessThan(SCARCE_DISK_BYTES);
    }
  }

  @Test
  void checkpointThatDidNotFitSucceedsOnceSpaceIsFreed(@TempDir Path directory) throws IOException {
    try (EngineHarness harness =
        new EngineHarness(
            ScarceDisk.wrapDirectory(directory, () -> freeDiskBytes),
            EngineHarness.createSettings(DOCUMENT_COUNT))) {
      bufferDocuments(harness, DOCUMENT_COUNT + 1);
      String expectedSource = harness.getSource("7");
      freeDiskBytes = SCARCE_DISK_BYTES;
      var checkpoint =
          harness.getEngine().writeCheckpoint(harness.createDirectoryName(), new byte[0]);
      harness.runAllTasks();
      assertThat(checkpoint.exceptionNow()).hasMessageContaining("the disk has 3145728");

      freeDiskBytes = 1L << 30;
      harness.reopen(harness.writeCheckpoint());
      assertThat(harness.getSource("7")).isEqualTo(expectedSource);
    }
  }

  private static void bufferDocuments(EngineHarness harness, int documentCount) {
    SplittableRandom random = new SplittableRandom(1);
    byte[] attachment = new byte[3_000];
    for (int number = 0; number < documentCount; number++) {
      random.nextBytes(attachment);
      harness.index(
          Integer.toString(number),
          "{\"attachment\":\"" + Base64.getEncoder().encodeToString(attachment) + "\"}");
    }
  }

  /** Counts a file with several hard links once. */
  private static long sumFileBytes(Path directory) throws IOException {
    Map<Object, Long> sizesByFileKey = new HashMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        sizesByFileKey.put(attributes.fileKey(), attributes.size());
      }
    }
    return sizesByFileKey.values().stream().mapToLong(Long::longValue).sum();
  }
}
