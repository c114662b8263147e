package com.kavra.search.replication.raft.storage;

import com.kavra.search.replication.log.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** The last entries of a log: at least those that are not durable yet. Not thread-safe. */
final class EntryCache {
  private final int maxBytes;
  private final LogMemory memory;
  private final List<LogEntry> entries = new ArrayList<>();
  private long firstIndex;
  private long sizeBytes;
  private boolean isReleased;

  EntryCache(int maxBytes, LogMemory memory, long firstIndex) {
    this.memory = memory;
    this.maxBytes = maxBytes;
    this.firstIndex = firstIndex;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void addEntry(LogEntry entry) {
    entries.add(entry);
    addSizeBytes(entry.getSizeBytes());
  }

  /** Returns at least one entry, from {@code index} up to {@code lastIndex} or the byte limit. */
  List<LogEntry> read(long index, long lastIndex, int maxReadBytes) {
    List<LogEntry> result = new ArrayList<>();
    long readBytes = 0;
    for (long i = index; i <= lastIndex && readBytes < maxReadBytes; i++) {
      result.add(entries.get((int) (i - firstIndex)));
      readBytes += result.getLast().getSizeBytes();
    }
    return result;
  }

  void truncateFrom(long index) {
    while (!entries.isEmpty() && entries.getLast().index() >= index) {
      addSizeBytes(-entries.removeLast().getSizeBytes());
    }
    if (entries.isEmpty()) {
      firstIndex = index;
    }
  }

  void clear(long newFirstIndex) {
    entries.clear();
    addSizeBytes(-sizeBytes);
    firstIndex = newFirstIndex;
  }

  /** When over the limit, evicts down to three quarters of it, but nothing past the given index. */
  void evict(long lastEvictableIndex) {
    long limitBytes = Math.min(maxBytes, memory.getCacheShareBytes());
    if (sizeBytes <= limitBytes) {
      return;
    }
    int count = 0;
    while (sizeBytes > limitBytes / 4 * 3 && firstIndex <= lastEvictableIndex) {
      addSizeBytes(-entries.get(count++).getSizeBytes());
      firstIndex++;
    }
    entries.subList(0, count).clear();
  }

  /** Stops counting against the node's limit, because the log is closed. */
  void release() {
    if (!isReleased) {
      memory.recordSizeChange(sizeBytes, 0);
      isReleased = true;
    }
  }

  private void addSizeBytes(long byteCount) {
    if (!isReleased) {
      memory.recordSizeChange(sizeBytes, sizeBytes + byteCount);
    }
    sizeBytes += byteCount;
  }
}
