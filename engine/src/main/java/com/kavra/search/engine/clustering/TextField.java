package com.kavra.search.engine.clustering;

import static com.google.common.base.Preconditions.checkState;

import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.TermDocuments;
import com.kavra.search.engine.postings.TermIterator;
import com.kavra.search.engine.postings.set.BlockSet;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.Counter;
import org.apache.lucene.util.StringHelper;

/**
 * A text field of one leaf, whose postings are turned into the terms of each document. Terms are
 * identified by a hash, since a collision only makes a cluster less pure.
 */
record TextField(FieldTerms terms, FieldLengths lengths, int documentCount) {
  /**
   * Terms, and the number of each in a model. A million of them as objects took a collection 30 to
   * 50 ms to copy.
   */
  record KnownTerms(BytesRefArray texts, IntArrayList ids) {}

  /**
   * Returns the terms of one in {@code 1 << strideShift} documents, and numbers new terms up to
   * {@code maxTermCount}.
   */
  SparseMatrix readSample(
      int strideShift, Int2IntMap termIdsByHash, int maxTermCount, Runnable cancellationCheck) {
    int[] tokenCounts = new int[Math.ceilDiv(documentCount, 1 << strideShift)];
    Arrays.setAll(tokenCounts, row -> lengths.get(row << strideShift));
    SparseMatrixBuilder builder = new SparseMatrixBuilder(tokenCounts);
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

  KnownTerms listKnownTerms(Int2IntMap termIdsByHash, Runnable cancellationCheck) {
    KnownTerms knownTerms =
        new KnownTerms(new BytesRefArray(Counter.newCounter()), new IntArrayList());
    TermIterator iterator = terms.openIterator();
    for (BytesRef term = iterator.nextTerm(); term != null; term = iterator.nextTerm()) {
      cancellationCheck.run();
      int termId = termIdsByHash.getOrDefault(computeHash(term), -1);
      if (termId >= 0) {
        knownTerms.texts.append(term);
        knownTerms.ids.add(termId);
      }
    }
    return knownTerms;
  }

  /**
   * Returns the {@code knownTerms} of the documents from {@code from} on, which have {@code
   * tokenCounts}.
   */
  SparseMatrix readRange(
      int from, int[] tokenCounts, KnownTerms knownTerms, Runnable cancellationCheck) {
    int to = from + tokenCounts.length;
    BlockSet allBlocks = BlockSet.coverLeaf(documentCount);
    BlockSet blocks = allBlocks.selectRange(BlockSet.getBlock(from), BlockSet.getBlock(to - 1) + 1);
    boolean skipsBlocks = terms instanceof StoredField && blocks.getSize() < allBlocks.getSize();
    SparseMatrixBuilder builder = new SparseMatrixBuilder(tokenCounts);
    TermDocuments documents = new TermDocuments();
    TermIterator iterator = terms.openIterator();

    BytesRefBuilder textBuffer = new BytesRefBuilder();
    for (int index = 0; index < knownTerms.ids.size(); index++) {
      BytesRef text = knownTerms.texts.get(textBuffer, index);
      int termId = knownTerms.ids.getInt(index);
      cancellationCheck.run();
      checkState(iterator.seekExact(text), "the field lacks its term %s", text);
      if (skipsBlocks) {
        documents.readBlocks(iterator, blocks);
      } else {
        documents.read(iterator);
      }
      for (int i = 0; i < documents.getCount() && documents.get(i) < to; i++) {
        if (documents.get(i) >= from && !builder.isFull(documents.get(i) - from)) {
          builder.add(documents.get(i) - from, termId);
        }
      }
    }
    return builder.build();
  }

  private static int computeHash(BytesRef term) {
    return StringHelper.murmurhash3_x86_32(term, /* seed= */ 0);
  }
}
