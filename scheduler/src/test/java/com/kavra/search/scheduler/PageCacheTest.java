package com.kavra.search.scheduler;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PageCacheTest {
  private static final int FILE_BYTES = 64 << 10;

  @Test
  void releasedPagesLeaveMemory(@TempDir Path directory) throws IOException {
    assumeThat(Files.getFileStore(directory).type()).isIn("ext4", "xfs");
    Path file = Files.write(directory.resolve("file"), new byte[FILE_BYTES], CREATE, SYNC);
    assertThat(isInMemory(file)).isTrue();

    PageCache.releaseRange(file, 0, FILE_BYTES);

    assertThat(isInMemory(file)).isFalse();
  }

  private static boolean isInMemory(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, FILE_BYTES).isLoaded();
    }
  }
}
