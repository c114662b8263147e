package com.kavra.search.engine.postings;

import com.kavra.search.engine.permutation.DocumentPermutation;
import org.apache.lucene.util.FixedBitSet;

/**
 * The new numbers of the documents of one merge input. The selected documents are also a bit set,
 * which stays in the processor's cache where the numbers would not. Immutable.
 */
final class DocumentMap {
  private final int[] newNumbers;
  private final FixedBitSet selectedDocuments;
  private final boolean isSparse;

  DocumentMap(int[] newNumbers) {
    this.newNumbers = newNumbers;
    selectedDocuments = new FixedBitSet(newNumbers.length);
    for (int document = 0; document < newNumbers.length; document++) {
      if (newNumbers[document] != DocumentPermutation.SKIPPED) {
        selectedDocuments.set(document);
      }
    }
    isSparse = selectedDocuments.cardinality() < newNumbers.length / 4;
  }

  /** Returns whether few documents are selected, as when one partition of many is exported. */
  boolean isSparse() {
    return isSparse;
  }

  boolean contains(int document) {
    return selectedDocuments.get(document);
  }

  /** Returns a bit for each selected one of up to 64 documents, from index {@code from} on. */
  long matchSelected(int[] documents, int from, int to) {
    long[] words = selectedDocuments.getBits();
    long matches = 0;
    for (int i = to - 1; i >= from; i--) {
      matches = matches << 1 | words[documents[i] >>> 6] >>> documents[i] & 1;
    }
    return matches;
  }

  /** Returns the new number of {@code document}, which is negative unless it is selected. */
  int get(int document) {
    return newNumbers[document];
  }

  /** Replaces the documents from index {@code from} to {@code to} with their {@link #get}. */
  void renumber(int[] documents, int from, int to) {
    for (int i = from; i < to; i++) {
      documents[i] = newNumbers[documents[i]];
    }
  }
}
