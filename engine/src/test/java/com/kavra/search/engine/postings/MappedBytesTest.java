package com.kavra.search.engine.postings;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedBytesTest {
  private static final long GIBIBYTE = 1L << 30;
  private static final long VALUE = 0x0102_0304_0506_0708L;

  /** The file is sparse, so it takes a few pages of the disk. */
  @Test
  void numbersAndSetsMaySpanWindows(@TempDir Path directory) throws IOException {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel =
            FileChannel.open(directory.resolve("sparse"), CREATE_NEW, READ, WRITE)) {
      MemorySegment segment =
          channel.map(FileChannel.MapMode.READ_WRITE, 0, 3 * GIBIBYTE + 4096, arena);
      ValueLayout.OfLong layout =
          ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
      segment.set(layout, 2 * GIBIBYTE - 3, VALUE);
      segment.set(layout, 3 * GIBIBYTE - Long.BYTES, 1L << 5);
      segment.set(layout, 3 * GIBIBYTE, 1L << 1);
      MappedBytes file = new MappedBytes(segment);

      assertThat(file.getLong(2 * GIBIBYTE - 3)).isEqualTo(VALUE);
      assertThat(file.getByte(2 * GIBIBYTE)).isEqualTo((byte) 5);
      StoredBitmap bitmap = new StoredBitmap(file, 3 * GIBIBYTE - Long.BYTES, 2, 128);
      assertThat(PositionLists.listMembers(bitmap)).containsExactly(5, 65);
      long[] words = new long[1];
      bitmap.copyWords(1, words, 1);
      assertThat(words).containsExactly(1L << 1);
    }
  }
}
