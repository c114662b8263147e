package com.kavra.search.engine.search.postings;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.search.DocIdSetIterator;

/** Reads documents in ascending order, each with a frequency. Not thread-safe. */
@FunctionalInterface
interface PostingsReader {
  PostingsReader EMPTY = _ -> false;

  /**
   * Does a few microseconds of work, and replaces the content of {@code batch} with the documents
   * that it found, which may be none.
   *
   * @return false, leaving {@code batch} undefined, if there are no more documents
   */
  boolean readBatch(DocAndFloatFeatureBuffer batch) throws IOException;

  /** Returns a reader of unpositioned {@code postings}. */
  static PostingsReader forPostings(PostingsEnum postings) throws IOException {
    postings.nextDoc();
    return batch -> {
      postings.nextPostings(DocIdSetIterator.NO_MORE_DOCS, batch);
      return batch.size > 0;
    };
  }
}
