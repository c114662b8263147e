package com.kavra.search.engine.clustering;

import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermDocuments;
import com.kavra.search.engine.postings.TermIterator;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * A text field of one leaf, whose postings are turned into the terms of each document. Terms are
 * identified by a hash, since a collision only makes a cluster less pure.
 */
record TextField(FieldTerms terms, FieldLengths lengths, int documentCount) {
  private static final int MAX_TERMS_PER_DOCUMENT = 32;

  /** Collects the entries of a matrix whose rows have a known capacity, in any order. */
  private static final class MatrixBuilder {
    private final int[] starts;
    private final int[] ends;
    private final int[] columns;

    MatrixBuilder(int[] starts) {
      this.starts = starts;
      ends = Arrays.copyOf(starts, starts.length - 1);
      columns = new int[starts[ends.length]];
    }

    void addUnlessFull(int row, int column) {
      if (ends[row] < starts[row + 1]) {
        columns[ends[row]++] = column;
      }
    }

    SparseMatrix build() {
      int end = 0;
      for (int row = 0; row < ends.length; row++) {
        int oldStart = starts[row];
        starts[row] = end;
        for (int i = oldStart; i < ends[row]; i++) {
          columns[end++] = columns[i];
        }
      }
      starts[ends.length] = end;
      return new SparseMatrix(starts, columns);
    }
  }

  /** Returns the terms of one in {@code 1 << strideShift} documents, and numbers the new terms. */
  SparseMatrix readSample(int strideShift, Int2IntMap termIdsByHash, Runnable cancellationCheck) {
    MatrixBuilder builder = createBuilder(0, documentCount, strideShift);
    TermDocuments documents = new TermDocuments();
    TermIterator iterator = terms.openIterator();
    for (BytesRef term = iterator.nextTerm(); term != null; term = iterator.nextTerm()) {
      cancellationCheck.run();
      documents.read(iterator);
      int termId = -1;
      for (int i = 0; i < documents.getCount(); i++) {
        if (Integer.numberOfTrailingZeros(documents.get(i)) >= strideShift) {
          if (termId < 0) {
            termId = termIdsByHash.computeIfAbsent(computeHash(term), _ -> termIdsByHash.size());
          }
          builder.addUnlessFull(documents.get(i) >>> strideShift, termId);
        }
      }
    }
    return builder.build();
  }

  /** Returns the known terms of the documents from {@code from} to {@code to}, exclusive. */
  SparseMatrix readRange(int from, int to, Int2IntMap termIdsByHash, Runnable cancellationCheck) {
    MatrixBuilder builder = createBuilder(from, to, 0);
    TermDocuments documents = new TermDocuments();
    TermIterator iterator = terms.openIterator();
    for (BytesRef term = iterator.nextTerm(); term != null; term = iterator.nextTerm()) {
      int termId = termIdsByHash.getOrDefault(computeHash(term), -1);
      if (termId >= 0) {
        cancellationCheck.run();
        documents.read(iterator);
        for (int i = 0; i < documents.getCount() && documents.get(i) < to; i++) {
          if (documents.get(i) >= from) {
            builder.addUnlessFull(documents.get(i) - from, termId);
          }
        }
      }
    }
    return builder.build();
  }

  private MatrixBuilder createBuilder(int from, int to, int strideShift) {
    int[] starts = new int[Math.ceilDiv(to - from, 1 << strideShift) + 1];
    for (int row = 0; row + 1 < starts.length; row++) {
      int length = lengths.get(from + (row << strideShift));
      starts[row + 1] = starts[row] + Math.clamp(length, 0, MAX_TERMS_PER_DOCUMENT);
    }
    return new MatrixBuilder(starts);
  }

  private static int computeHash(BytesRef term) {
    return StringHelper.murmurhash3_x86_32(term, /* seed= */ 0);
  }
}
