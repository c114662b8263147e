package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The document count of each term of one leaf that is not yet in a bucket. A count has a
 * <em>slot</em>: its term's id, or if there were few values for the vocabulary, the rank of that id
 * among theirs. Not thread-safe.
 */
final class LeafTermCounts {
  /** Sorting a value costs about as much as allocating and scanning this many counts. */
  private static final int IDS_PER_SORTED_VALUE = 16;

  /** Bounds the sort, which does not yield. */
  private static final int MAX_SORTED_COUNT = 1 << 18;

  /** A list with its spare capacity, and two arrays of counts. */
  private static final long SORTED_VALUE_BYTES = 16;

  private final ValueReader.OfKeywords reader;
  private final BytesRef term = new BytesRef();

  /**
   * The id of each value, and after {@link #finishCounting} that of each slot. Null once slots are
   * ids.
   */
  private @Nullable IntArrayList sparseIds = new IntArrayList();

  private int[] counts = new int[0];
  private long totalCount;
  private long reservedBytes;

  /** The receiver of counts. */
  interface Sink {
    /** Returns whether {@code docCount} is consumed. {@code term} is valid during the call. */
    boolean offerCount(BytesRef term, int docCount);
  }

  LeafTermCounts(ValueReader.OfKeywords reader) {
    this.reader = reader;
  }

  void addDocuments(int[] documents, int count, Scratch scratch) {
    reader.readIds(documents, count, scratch, this::addIds);
  }

  /** Must follow the last {@link #addDocuments}, and precede all reads. Later calls do nothing. */
  void finishCounting() {
    if (sparseIds == null || counts.length > 0) {
      return;
    }
    int[] ids = sparseIds.elements();
    Arrays.sort(ids, 0, sparseIds.size());
    int[] runLengths = new int[sparseIds.size()];
    int slotCount = 0;
    for (int i = 0; i < runLengths.length; i++) {
      if (slotCount == 0 || ids[i] != ids[slotCount - 1]) {
        ids[slotCount++] = ids[i];
      }
      runLengths[slotCount - 1]++;
    }
    sparseIds.size(slotCount);
    counts = Arrays.copyOf(runLengths, slotCount);
  }

  int getSlotCount() {
    return counts.length;
  }

  long getTotalCount() {
    return totalCount;
  }

  /** Returns the count at {@code rank}, where the highest has rank 1, or 0 if there are fewer. */
  int findCountAtRank(int rank) {
    IntHeapPriorityQueue highestCounts = new IntHeapPriorityQueue();
    int countAtRank = 0;
    for (int count : counts) {
      if (count > countAtRank) {
        CurrentTask.pollPreemption();
        if (highestCounts.size() == rank) {
          highestCounts.dequeueInt();
        }
        highestCounts.enqueue(count);
        countAtRank = highestCounts.size() == rank ? highestCounts.firstInt() : 0;
      }
    }
    return countAtRank;
  }

  /** Offers the counts above {@code threshold} from {@code fromSlot} below {@code toSlot}. */
  void drainCounts(int fromSlot, int toSlot, long threshold, Sink sink) {
    for (int slot = fromSlot; slot < toSlot; slot++) {
      if (counts[slot] > threshold) {
        CurrentTask.pollPreemption();
        int id = sparseIds == null ? slot : sparseIds.getInt(slot);
        if (sink.offerCount(reader.getTerm(id, term), counts[slot])) {
          totalCount -= counts[slot];
          counts[slot] = 0;
        }
      }
    }
  }

  int countRemainingTerms() {
    int termCount = 0;
    for (int count : counts) {
      termCount += Integer.signum(count);
    }
    return termCount;
  }

  void releaseMemory() {
    CurrentTask.releaseMemory(reservedBytes);
  }

  private void addIds(int[] ids, int count) {
    totalCount += count;
    if (sparseIds != null
        && totalCount <= Math.min(MAX_SORTED_COUNT, reader.getIdCount() / IDS_PER_SORTED_VALUE)) {
      reserveMemory(count * SORTED_VALUE_BYTES);
      sparseIds.addElements(sparseIds.size(), ids, 0, count);
      return;
    }
    if (sparseIds != null) {
      reserveMemory((long) reader.getIdCount() * Integer.BYTES);
      counts = new int[reader.getIdCount()];
      incrementCounts(sparseIds.elements(), sparseIds.size());
      sparseIds = null;
    }
    incrementCounts(ids, count);
  }

  private void incrementCounts(int[] ids, int count) {
    for (int i = 0; i < count; i++) {
      counts[ids[i]]++;
    }
  }

  private void reserveMemory(long byteCount) {
    CurrentTask.reserveMemory(byteCount);
    reservedBytes += byteCount;
  }
}
