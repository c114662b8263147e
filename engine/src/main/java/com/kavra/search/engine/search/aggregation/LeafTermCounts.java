package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import org.apache.lucene.util.BytesRef;

/** The document count of each term of one leaf that is not yet in a bucket. Not thread-safe. */
final class LeafTermCounts {
  private final ValueReader.OfKeywords reader;
  private final int[] countsById;
  private final BytesRef term = new BytesRef();
  private long totalCount;

  /** The receiver of counts. */
  interface Sink {
    /** Returns whether {@code docCount} is consumed. {@code term} is valid during the call. */
    boolean offerCount(BytesRef term, int docCount);
  }

  LeafTermCounts(ValueReader.OfKeywords reader) {
    CurrentTask.reserveMemory((long) reader.getIdCount() * Integer.BYTES);
    this.reader = reader;
    this.countsById = new int[reader.getIdCount()];
  }

  void addDocuments(int[] documents, int count, Scratch scratch) {
    totalCount += reader.countValues(documents, count, countsById, scratch);
  }

  int getIdCount() {
    return countsById.length;
  }

  long getTotalCount() {
    return totalCount;
  }

  /** Returns the count at {@code rank}, where the highest has rank 1, or 0 if there are fewer. */
  int findCountAtRank(int rank) {
    IntHeapPriorityQueue highestCounts = new IntHeapPriorityQueue();
    int countAtRank = 0;
    for (int count : countsById) {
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

  /**
   * Offers the counts above {@code threshold} of the ids from {@code fromId} below {@code toId}.
   */
  void drainCounts(int fromId, int toId, long threshold, Sink sink) {
    for (int id = fromId; id < toId; id++) {
      if (countsById[id] > threshold) {
        CurrentTask.pollPreemption();
        if (sink.offerCount(reader.getTerm(id, term), countsById[id])) {
          totalCount -= countsById[id];
          countsById[id] = 0;
        }
      }
    }
  }

  int countRemainingTerms() {
    int termCount = 0;
    for (int count : countsById) {
      termCount += Integer.signum(count);
    }
    return termCount;
  }

  void releaseMemory() {
    CurrentTask.releaseMemory((long) countsById.length * Integer.BYTES);
  }
}
