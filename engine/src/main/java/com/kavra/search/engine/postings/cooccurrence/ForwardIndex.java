package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.postings.FieldTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FrequentTerm}s of each document of a segment, in one text field. A document's
 * <em>row</em> has the number of each of its terms, ascending, once for each occurrence up to
 * {@link ScoreClass#MAX_FREQUENCY}. It exists only while a merge writes its co-occurrences.
 * Immutable once it is built.
 */
final class ForwardIndex {
  /** Rows are located relative to the start of their <em>group</em> of this many documents. */
  private static final int GROUP_SIZE = 32;

  private final long[] groupStarts;

  /** By document: first the length of its row, and then the end of the row's content. */
  private final PagedChars rowEnds;

  private PagedChars rows = new PagedChars(0);

  /** By term number. */
  private final AtomicLongArray pairCounts;

  /** Receives a batch of the documents of the term with {@code termNumber}. */
  private interface PostingsVisitor {
    void visitPostings(int termNumber, int[] documents, int[] frequencies, int count);
  }

  private ForwardIndex(int maxDocument, int termCount) {
    this.pairCounts = new AtomicLongArray(termCount);
    this.groupStarts = new long[Math.ceilDiv(maxDocument, GROUP_SIZE) + 1];
    this.rowEnds = new PagedChars((long) groupStarts.length * GROUP_SIZE);
  }

  /**
   * Returns the index, or null if some documents have thousands of terms, and so too many pairs.
   */
  static @Nullable ForwardIndex build(
      FieldTerms field, List<FrequentTerm> terms, int maxDocument, StepRunner runner) {
    ForwardIndex index = new ForwardIndex(maxDocument, terms.size());
    visitAllPostings(field, terms, maxDocument, runner, index::lengthenRows);
    if (!index.tryPlaceRows()) {
      return null;
    }
    visitAllPostings(field, terms, maxDocument, runner, index::appendToRows);
    return index;
  }

  /** Returns the most heap for each document of a field with {@code averageLength} tokens. */
  static int estimateHeapBytesPerDocument(float averageLength) {
    return (int) Math.ceil(Character.BYTES * (1 + averageLength) + (float) Long.BYTES / GROUP_SIZE);
  }

  /**
   * Returns the occurrences of earlier terms in the documents of the term with {@code termNumber}.
   */
  long getPairCount(int termNumber) {
    return pairCounts.get(termNumber);
  }

  /** Finds the rows of a batch of documents, and loads their starts into the processor's cache. */
  void locateRows(int[] documents, int count, long[] rowStarts, int[] rowLengths) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += rowEnds.get(documents[i]);
    }
    for (int i = 0; i < count; i++) {
      int document = documents[i];
      int offset = document % GROUP_SIZE == 0 ? 0 : rowEnds.get(document - 1);
      rowStarts[i] = groupStarts[document / GROUP_SIZE] + offset;
      rowLengths[i] = rowEnds.get(document) - offset;
    }
    for (int i = 0; i < count; i++) {
      sum += rows.get(rowStarts[i]);
    }
    Prefetch.consume(sum);
  }

  /** Copies a row that {@link #locateRows} has found to {@code target} at {@code offset}. */
  void copyRow(long rowStart, int rowLength, char[] target, int offset) {
    rows.copyTo(rowStart, rowLength, target, offset);
  }

  /** Each thread visits all terms in order, in a range of documents of its own. */
  private static void visitAllPostings(
      FieldTerms field,
      List<FrequentTerm> terms,
      int maxDocument,
      StepRunner runner,
      PostingsVisitor visitor) {
    int rangeCount = runner.getHelperCount() + 1;
    List<Runnable> actions = new ArrayList<>();
    for (long range = 0; range < rangeCount; range++) {
      int fromDocument = (int) (range * maxDocument / rangeCount);
      int toDocument = (int) ((range + 1) * maxDocument / rangeCount);
      actions.add(
          () ->
              visitRange(
                  field, terms, fromDocument, toDocument, runner.getCancellationCheck(), visitor));
    }
    runner.runAll(actions);
  }

  private static void visitRange(
      FieldTerms field,
      List<FrequentTerm> terms,
      int fromDocument,
      int toDocument,
      Runnable cancellationCheck,
      PostingsVisitor visitor) {
    int[] documents = new int[Scratch.BATCH_SIZE];
    int[] frequencies = new int[Scratch.BATCH_SIZE];
    for (int number = 0; number < terms.size(); number++) {
      OccurrenceReader reader =
          new OccurrenceReader(
              field.findPostings(terms.get(number).text()),
              fromDocument,
              toDocument,
              cancellationCheck);
      while (reader.hasMore()) {
        visitor.visitPostings(
            number, documents, frequencies, reader.readBatch(documents, frequencies));
      }
    }
  }

  private void lengthenRows(int termNumber, int[] documents, int[] frequencies, int count) {
    long pairCount = 0;
    for (int i = 0; i < count; i++) {
      int length = rowEnds.get(documents[i]);
      pairCount += length;
      rowEnds.set(documents[i], Math.min(length + frequencies[i], Character.MAX_VALUE));
    }
    pairCounts.addAndGet(termNumber, pairCount);
  }

  private boolean tryPlaceRows() {
    for (int group = 0; group < groupStarts.length - 1; group++) {
      int offset = 0;
      for (long document = (long) group * GROUP_SIZE;
          document < (group + 1L) * GROUP_SIZE;
          document++) {
        int length = rowEnds.get(document);
        rowEnds.set(document, offset);
        offset += length;
      }
      if (offset >= Character.MAX_VALUE) {
        return false;
      }
      groupStarts[group + 1] = groupStarts[group] + offset;
    }
    // The start of an empty last row is loaded too.
    rows = new PagedChars(groupStarts[groupStarts.length - 1] + 1);
    return true;
  }

  private void appendToRows(int termNumber, int[] documents, int[] frequencies, int count) {
    // Separate loops, so that the cache misses of each overlap.
    Scratch scratch = Scratch.acquireForThread();
    long[] indexes = scratch.borrowLongs();
    for (int i = 0; i < count; i++) {
      int offset = rowEnds.get(documents[i]);
      rowEnds.set(documents[i], offset + frequencies[i]);
      indexes[i] = groupStarts[documents[i] / GROUP_SIZE] + offset;
    }
    for (int i = 0; i < count; i++) {
      rows.set(indexes[i], termNumber);
    }
    for (int i = 0; i < count; i++) {
      for (int occurrence = 1; occurrence < frequencies[i]; occurrence++) {
        rows.set(indexes[i] + occurrence, termNumber);
      }
    }
    scratch.release(indexes);
  }
}
