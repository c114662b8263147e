package com.kavra.search.testing;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The difference between one file's content in the page cache and on the disk. Thread-safe. */
final class UnsyncedPages {
  private static final int PAGE_BYTES = 4096;
  private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

  /** The disk's content of each page that differs in the cache, by page number. */
  private final Map<Long, byte[]> durablePages = new HashMap<>();

  /** The pages that the next fsync writes. */
  private final Set<Long> dirtyPages = new HashSet<>();

  private long durableSizeBytes;

  UnsyncedPages(long durableSizeBytes) {
    this.durableSizeBytes = durableSizeBytes;
  }

  /** Called before {@code length} bytes are written to {@code channel} at {@code offset}. */
  synchronized void recordWrite(FileChannel channel, long offset, long length) throws IOException {
    for (long page = offset / PAGE_BYTES; page * PAGE_BYTES < offset + length; page++) {
      dirtyPages.add(page);
      if (!durablePages.containsKey(page)) {
        durablePages.put(page, readDurablePage(channel, page));
      }
    }
  }

  synchronized void recordSync(long sizeBytes) {
    dirtyPages.forEach(durablePages::remove);
    dirtyPages.clear();
    durableSizeBytes = sizeBytes;
  }

  synchronized void recordFailedSync() {
    dirtyPages.clear();
  }

  synchronized void recordTruncation(long sizeBytes) {
    durableSizeBytes = Math.min(durableSizeBytes, sizeBytes);
    durablePages.keySet().removeIf(page -> page * PAGE_BYTES >= sizeBytes);
  }

  synchronized void revertFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      for (Map.Entry<Long, byte[]> page : durablePages.entrySet()) {
        channel.write(ByteBuffer.wrap(page.getValue()), page.getKey() * PAGE_BYTES);
      }
      channel.truncate(durableSizeBytes);
    }
  }

  private byte[] readDurablePage(FileChannel channel, long page) throws IOException {
    if (page * PAGE_BYTES >= durableSizeBytes) {
      return ZERO_PAGE;
    }
    ByteBuffer content = ByteBuffer.allocate(PAGE_BYTES);
    channel.read(content, page * PAGE_BYTES);
    return content.array();
  }
}
