package com.kavra.search.engine.clustering;

import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermDocuments;
import com.kavra.search.engine.postings.TermIterator;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * A text field of one leaf, whose postings are turned into the terms of each document. Terms are
 * identified by a hash, since a collision only makes a cluster less pure.
 */
record TextField(FieldTerms terms, FieldLengths lengths, int documentCount) {

  /**
   * Returns the terms of one in {@code 1 << strideShift} documents, and numbers new terms up to
   * {@code maxTermCount}.
   */
  SparseMatrix readSample(
      int strideShift, Int2IntMap termIdsByHash, int maxTermCount, Runnable cancellationCheck) {
    SparseMatrixBuilder builder =
        new SparseMatrixBuilder(Math.ceilDiv(documentCount, 1 << strideShift));
    TermDocuments documents = new TermDocuments();
    TermIterator iterator = terms.openIterator();
    for (BytesRef term = iterator.nextTerm(); term != null; term = iterator.nextTerm()) {
      cancellationCheck.run();
      if (termIdsByHash.size() >= maxTermCount && !termIdsByHash.containsKey(computeHash(term))) {
        continue;
      }
      documents.read(iterator);
      int termId = -1;
      for (int i = 0; i < documents.getCount(); i++) {
        if (Integer.numberOfTrailingZeros(documents.get(i)) >= strideShift
            && !builder.isFull(documents.get(i) >>> strideShift)) {
          if (termId < 0) {
            termId = termIdsByHash.computeIfAbsent(computeHash(term), _ -> termIdsByHash.size());
          }
          builder.add(documents.get(i) >>> strideShift, termId);
        }
      }
    }
    return builder.build();
  }

  /** Returns the known terms of the documents from {@code from} to {@code to}, exclusive. */
  SparseMatrix readRange(int from, int to, Int2IntMap termIdsByHash, Runnable cancellationCheck) {
    SparseMatrixBuilder builder = new SparseMatrixBuilder(to - from);
    TermDocuments documents = new TermDocuments();
    TermIterator iterator = terms.openIterator();
    for (BytesRef term = iterator.nextTerm(); term != null; term = iterator.nextTerm()) {
      int termId = termIdsByHash.getOrDefault(computeHash(term), -1);
      if (termId >= 0) {
        cancellationCheck.run();
        documents.read(iterator);
        for (int i = 0; i < documents.getCount() && documents.get(i) < to; i++) {
          if (documents.get(i) >= from && !builder.isFull(documents.get(i) - from)) {
            builder.add(documents.get(i) - from, termId);
          }
        }
      }
    }
    return builder.build();
  }

  private static int computeHash(BytesRef term) {
    return StringHelper.murmurhash3_x86_32(term, /* seed= */ 0);
  }
}
