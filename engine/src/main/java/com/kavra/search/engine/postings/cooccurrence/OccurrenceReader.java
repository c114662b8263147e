package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.TermFrequencies;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import java.util.Arrays;

/** Reads the documents of a term in order, with its frequency in each. Not thread-safe. */
final class OccurrenceReader {
  private final TermFrequencies term;
  private final DocumentSetReader documents;
  private final DocumentSetReader repeatingDocuments;

  // The current batch of repeating documents, and where their later positions start.
  private final int[] repeating;
  private final int[] laterStarts;
  private int repeatingCount;
  private int repeatingIndex;
  private int repeatingRank;

  OccurrenceReader(TermFrequencies term) {
    this.term = term;
    this.documents = new DocumentSetReader(term.getDocuments());
    this.repeatingDocuments = new DocumentSetReader(term.getRepeatingDocuments());
    this.repeating = new int[Math.min(term.getRepeatingCount(), Scratch.BATCH_SIZE)];
    this.laterStarts = new int[repeating.length + 1];
  }

  /**
   * Fills {@code batch} with the next documents, and returns their number, or 0 at the end.
   * Frequencies are cut to {@link ScoreClass#MAX_FREQUENCY}.
   */
  int readBatch(int[] batch, int[] frequencies) {
    int count = documents.readBatch(batch);
    Arrays.fill(frequencies, 0, count, 1);
    for (int i = 0; count > 0 && hasRepeatingDocumentUpTo(batch[count - 1]); repeatingIndex++) {
      while (batch[i] < repeating[repeatingIndex]) {
        i++;
      }
      int frequency = 1 + laterStarts[repeatingIndex + 1] - laterStarts[repeatingIndex];
      frequencies[i] = Math.min(frequency, ScoreClass.MAX_FREQUENCY);
    }
    return count;
  }

  private boolean hasRepeatingDocumentUpTo(int document) {
    if (repeatingIndex == repeatingCount && repeatingDocuments.hasMore()) {
      repeatingCount = repeatingDocuments.readBatch(repeating);
      term.getLaterStarts().copyTo(repeatingRank, laterStarts, 0, repeatingCount + 1);
      repeatingRank += repeatingCount;
      repeatingIndex = 0;
    }
    return repeatingIndex < repeatingCount && repeating[repeatingIndex] <= document;
  }
}
