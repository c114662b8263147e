package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.set.DocumentSetReader;

/**
 * Reads the occurrences of one term a batch at a time: first the lowest position in each document,
 * and then the later ones. Not thread-safe.
 */
final class OccurrenceBatches {
  private final TermPostings postings;
  private final DocumentSetReader documents;
  private final DocumentSetReader repeatingDocuments;
  private int firstPositionCount;

  // The current batch of repeating documents, and where their later positions start.
  private final int[] repeating;
  private final int[] laterStarts;
  private int repeatingCount;
  private int repeatingIndex;
  private int repeatingRank;
  private int laterPositionCount;

  OccurrenceBatches(TermPostings postings) {
    this.postings = postings;
    documents = new DocumentSetReader(postings.getDocuments());
    repeatingDocuments = new DocumentSetReader(postings.getRepeatingDocuments());
    repeating = new int[Math.min(postings.getRepeatingCount(), Scratch.BATCH_SIZE)];
    laterStarts = new int[repeating.length + 1];
  }

  /** Fills two arrays of equal length, and returns the number of occurrences, or 0 at the end. */
  int readBatch(int[] batchDocuments, int[] positions) {
    if (documents.hasMore()) {
      int count = documents.readBatch(batchDocuments);
      postings.getFirstPositions().copyTo(firstPositionCount, positions, 0, count);
      firstPositionCount += count;
      return count;
    }
    int count = 0;
    while (count < batchDocuments.length && hasRepeatingDocument()) {
      batchDocuments[count++] = repeating[repeatingIndex];
      repeatingIndex += laterPositionCount + count == laterStarts[repeatingIndex + 1] ? 1 : 0;
    }
    if (count > 0) {
      postings.getLaterPositions().copyTo(laterPositionCount, positions, 0, count);
      laterPositionCount += count;
    }
    return count;
  }

  private boolean hasRepeatingDocument() {
    if (repeatingIndex == repeatingCount && repeatingDocuments.hasMore()) {
      repeatingCount = repeatingDocuments.readBatch(repeating);
      postings.getLaterStarts().copyTo(repeatingRank, laterStarts, 0, repeatingCount + 1);
      repeatingRank += repeatingCount;
      repeatingIndex = 0;
    }
    return repeatingIndex < repeatingCount;
  }
}
