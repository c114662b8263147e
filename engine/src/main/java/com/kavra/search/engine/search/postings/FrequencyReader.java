package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.DocumentSetReader;

/** Reads documents in ascending order, each with a frequency. Not thread-safe. */
@FunctionalInterface
interface FrequencyReader {
  FrequencyReader EMPTY = (_, _) -> false;

  /** Receives a batch of documents, which it must not change. */
  @FunctionalInterface
  interface Consumer {
    void accept(int[] documents, float[] frequencies, int count);
  }

  /**
   * Does tens of microseconds of work at most, and passes the documents that it found, which may be
   * none, to {@code consumer}. Returns whether there may be more.
   */
  boolean readSome(Consumer consumer, Scratch scratch);

  /** Returns a reader of {@code postings}. */
  static FrequencyReader forPostings(IndexedPostings postings) {
    DocumentSetReader members = new DocumentSetReader(postings.term().getDocuments());
    return (consumer, scratch) -> {
      int[] documents = scratch.borrowInts();
      float[] frequencies = scratch.borrowFloats();
      int count = members.readBatch(documents);
      postings.gatherFrequencies(documents, count, frequencies, scratch);
      consumer.accept(documents, frequencies, count);
      scratch.release(frequencies);
      scratch.release(documents);
      return members.hasMore();
    };
  }
}
