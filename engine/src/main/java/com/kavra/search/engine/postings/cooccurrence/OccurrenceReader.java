package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the documents of a term in order, with its {@link RowEntry} in each. Not thread-safe. */
final class OccurrenceReader {
  private final TermPostings term;
  private final int id;
  private final DocumentSetReader documents;
  private final DocumentSetReader repeatingDocuments;

  /** Null for a keyword value. */
  private final @Nullable IntSequence firstPositions;

  private final IntSequence laterPositions;
  private int rank;

  // The current batch of repeating documents, and where their later positions start.
  private final int[] repeating;
  private final int[] laterStarts;
  private int repeatingCount;
  private int repeatingIndex;
  private int repeatingRank;

  /** Creates a reader of the documents from {@code fromDocument} to {@code toDocument - 1}. */
  OccurrenceReader(
      TermPostings term, int id, boolean hasPositions, int fromDocument, int toDocument) {
    this.term = term;
    this.id = id;
    this.documents = new DocumentSetReader(term.getDocuments(), fromDocument, toDocument);
    this.rank = term.getDocuments().countBelow(fromDocument);
    this.firstPositions = hasPositions ? term.getFirstPositions() : null;
    this.laterPositions = term.getLaterPositions();
    this.repeatingDocuments =
        new DocumentSetReader(term.getRepeatingDocuments(), fromDocument, toDocument);
    this.repeatingRank = term.getRepeatingDocuments().countBelow(fromDocument);
    this.repeating = new int[Math.min(term.getRepeatingCount(), Scratch.BATCH_SIZE)];
    this.laterStarts = new int[repeating.length + 1];
  }

  /**
   * Runs {@code cancellationCheck} as often as a thread that it paces expects for {@code
   * postingCount}.
   */
  static void checkCancellation(Runnable cancellationCheck, int postingCount) {
    for (int i = 0; i < postingCount; i += Long.SIZE) {
      cancellationCheck.run();
    }
  }

  /** Fills {@code batch} with the next documents, and returns their number, or 0 at the end. */
  int readBatch(int[] batch, int[] entries) {
    int count = documents.readBatch(batch);
    if (firstPositions == null) {
      Arrays.fill(entries, 0, count, RowEntry.create(id, 0));
      return count;
    }
    firstPositions.copyTo(rank, entries, 0, count);
    rank += count;
    for (int i = 0; i < count; i++) {
      entries[i] = RowEntry.create(id, entries[i]);
    }
    for (int i = 0; count > 0 && hasRepeatingDocumentUpTo(batch[count - 1]); repeatingIndex++) {
      while (batch[i] < repeating[repeatingIndex]) {
        i++;
      }
      for (int later = laterStarts[repeatingIndex];
          later < laterStarts[repeatingIndex + 1];
          later++) {
        entries[i] = RowEntry.addOccurrence(entries[i], laterPositions.get(later));
      }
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
