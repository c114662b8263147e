package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.forward.TokenRowWriter;
import org.jspecify.annotations.Nullable;

/**
 * Stores occurrences in their rows, in groups of nearby documents. The postings of a rare term
 * touch a new page of the rows each, which costs several times a cache miss. Not thread-safe.
 */
final class RowScatter {
  private static final int PARTITION_SHIFT = 16;
  private static final int PARTITION_CAPACITY = 4 * Scratch.BATCH_SIZE;
  private static final int FIELD_MASK = 0xFFFF;

  private final TokenRowWriter rows;

  /** By partition: 16 bits each of the document, the position and the term id. Null until used. */
  private final long[] @Nullable [] entries;

  private final int[] entryCounts;
  private int nextFlushedPartition;
  private boolean hasFailed;

  RowScatter(TokenRowWriter rows, int maxDocument) {
    this.rows = rows;
    entryCounts = new int[(maxDocument >>> PARTITION_SHIFT) + 1];
    entries = new long[entryCounts.length][];
  }

  /** Returns whether the rows have refused an occurrence, and so must be discarded. */
  boolean hasFailed() {
    return hasFailed;
  }

  /**
   * Adds occurrences of {@code termId}, and returns how many of any term it has stored meanwhile.
   */
  int addOccurrences(int termId, int[] documents, int[] positions, int count, Scratch scratch) {
    int storedCount = 0;
    for (int i = 0; i < count; i++) {
      int partition = documents[i] >>> PARTITION_SHIFT;
      long[] buffer = entries[partition];
      if (buffer == null) {
        buffer = new long[PARTITION_CAPACITY];
        entries[partition] = buffer;
      }
      hasFailed |= positions[i] > FIELD_MASK;
      buffer[entryCounts[partition]++] =
          (long) (documents[i] & FIELD_MASK) << 32
              | (long) (positions[i] & FIELD_MASK) << 16
              | termId;
      if (entryCounts[partition] == PARTITION_CAPACITY) {
        storedCount += flushPartition(partition, scratch);
      }
    }
    return storedCount;
  }

  /** Stores some of the remaining occurrences, and returns whether those were the last. */
  boolean flushSome(Scratch scratch) {
    int _ = flushPartition(nextFlushedPartition++, scratch);
    return nextFlushedPartition == entryCounts.length;
  }

  private int flushPartition(int partition, Scratch scratch) {
    int entryCount = entryCounts[partition];
    entryCounts[partition] = 0;
    long[] buffer = entries[partition];
    int[] documents = scratch.borrowInts();
    int[] starts = scratch.borrowInts();
    int[] wordCounts = scratch.borrowInts();
    for (int first = 0; buffer != null && first < entryCount; first += documents.length) {
      int count = Math.min(documents.length, entryCount - first);
      for (int i = 0; i < count; i++) {
        documents[i] = partition << PARTITION_SHIFT | (int) (buffer[first + i] >>> 32);
      }
      // Loads the rows with their cache misses overlapped.
      rows.openRows().locateRows(documents, count, starts, wordCounts);
      for (int i = 0; i < count; i++) {
        int entry = (int) buffer[first + i];
        hasFailed |= !rows.trySetTerm(documents[i], entry >>> 16, entry & FIELD_MASK);
      }
    }
    scratch.release(wordCounts);
    scratch.release(starts);
    scratch.release(documents);
    return entryCount;
  }
}
