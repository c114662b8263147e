package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.postings.SegmentPostings;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FrequentTerm}s of each document of a segment: keyword values, and the terms of one
 * text field. The <em>id</em> of a value is its number, and the ids of the terms follow. A
 * document's <em>row</em> has a {@link RowEntry} for each of its ids, ascending. It exists only
 * while a merge writes its co-occurrences. Immutable once it is built.
 */
final class ForwardIndex {
  /** Rows are located relative to the start of their <em>group</em> of this many documents. */
  private static final int GROUP_SIZE = 32;

  private static final float LOCATION_BYTES_PER_DOCUMENT =
      Character.BYTES + (float) Long.BYTES / GROUP_SIZE;

  private final SegmentPostings postings;
  private final int maxDocument;
  private final int keywordCount;
  private final List<FrequentTerm> termsById;
  private final long[] groupStarts;

  /** By document: first the length of its row, and then the end of the row's content. */
  private final char[] rowEnds;

  private PagedIntArray rows = new PagedIntArray(0);

  /** By id. */
  private final AtomicLongArray pairCounts;

  /** Processes the documents from {@code fromDocument} to {@code toDocument - 1}. */
  private interface RangeVisitor {
    void visitRange(int fromDocument, int toDocument, Runnable cancellationCheck);
  }

  private ForwardIndex(
      SegmentPostings postings,
      int maxDocument,
      List<FrequentTerm> keywords,
      List<FrequentTerm> terms) {
    this.postings = postings;
    this.maxDocument = maxDocument;
    this.keywordCount = keywords.size();
    this.termsById = Stream.concat(keywords.stream(), terms.stream()).toList();
    this.pairCounts = new AtomicLongArray(termsById.size());
    this.groupStarts = new long[Math.ceilDiv(maxDocument, GROUP_SIZE) + 1];
    this.rowEnds = new char[groupStarts.length * GROUP_SIZE];
  }

  /**
   * Returns the index, or null if some documents have thousands of terms, and so too many pairs.
   */
  static @Nullable ForwardIndex build(
      SegmentPostings postings,
      int maxDocument,
      List<FrequentTerm> keywords,
      List<FrequentTerm> terms,
      StepRunner runner) {
    ForwardIndex index = new ForwardIndex(postings, maxDocument, keywords, terms);
    index.visitAllRanges(runner, index::lengthenRows);
    if (!index.tryPlaceRows()) {
      return null;
    }
    index.visitAllRanges(runner, index::fillRows);
    return index;
  }

  /** Returns the heap for each document of an index with {@code postingsPerDocument}. */
  static int estimateHeapBytesPerDocument(float postingsPerDocument) {
    return (int) Math.ceil(Integer.BYTES * postingsPerDocument + LOCATION_BYTES_PER_DOCUMENT);
  }

  /** Returns the most postings of an index of {@code maxDocument} rows in {@code heapBytes}. */
  static long computeMaxPostingCount(long heapBytes, int maxDocument) {
    return (heapBytes - (long) (LOCATION_BYTES_PER_DOCUMENT * maxDocument)) / Integer.BYTES;
  }

  int getIdCount() {
    return termsById.size();
  }

  int getKeywordCount() {
    return keywordCount;
  }

  /** Returns the postings of lower ids in the documents of the term with {@code termNumber}. */
  long getPairCount(int termNumber) {
    return pairCounts.get(keywordCount + termNumber);
  }

  /** Returns the documents of the term with {@code termNumber}. */
  DocumentSet getDocuments(int termNumber) {
    return termsById.get(keywordCount + termNumber).openPostings(postings).getDocuments();
  }

  /** Finds the rows of a batch of documents, and loads their starts into the processor's cache. */
  void locateRows(int[] documents, int count, long[] rowStarts, int[] rowLengths) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += rowEnds[documents[i]] + groupStarts[documents[i] / GROUP_SIZE];
    }
    for (int i = 0; i < count; i++) {
      int document = documents[i];
      int offset = document % GROUP_SIZE == 0 ? 0 : rowEnds[document - 1];
      rowStarts[i] = groupStarts[document / GROUP_SIZE] + offset;
      rowLengths[i] = rowEnds[document] - offset;
    }
    for (int i = 0; i < count; i++) {
      sum += rows.get(rowStarts[i]);
      sum += rows.get(rowStarts[i] + rowLengths[i]);
    }
    Prefetch.consume(sum);
  }

  /** Copies a row that {@link #locateRows} has found to the start of {@code target}. */
  void copyRow(long rowStart, int rowLength, int[] target) {
    rows.copyTo(rowStart, rowLength, target, 0);
  }

  /** Each thread visits all ids in order, in a range of documents of its own. */
  private void visitAllRanges(StepRunner runner, RangeVisitor visitor) {
    int rangeCount = runner.getHelperCount() + 1;
    List<Runnable> actions = new ArrayList<>();
    for (long range = 0; range < rangeCount; range++) {
      int fromDocument = (int) (range * maxDocument / rangeCount);
      int toDocument = (int) ((range + 1) * maxDocument / rangeCount);
      actions.add(
          () -> visitor.visitRange(fromDocument, toDocument, runner.getCancellationCheck()));
    }
    runner.runAll(actions);
  }

  private void lengthenRows(int fromDocument, int toDocument, Runnable cancellationCheck) {
    int[] documents = new int[Scratch.BATCH_SIZE];
    for (int id = 0; id < termsById.size(); id++) {
      DocumentSetReader reader =
          new DocumentSetReader(
              termsById.get(id).openPostings(postings).getDocuments(), fromDocument, toDocument);
      long pairCount = 0;
      for (int count; (count = reader.readBatch(documents)) > 0; ) {
        OccurrenceReader.checkCancellation(cancellationCheck, count);
        for (int i = 0; i < count; i++) {
          int length = rowEnds[documents[i]];
          pairCount += length;
          rowEnds[documents[i]] = (char) Math.min(length + 1, Character.MAX_VALUE);
        }
      }
      pairCounts.addAndGet(id, pairCount);
    }
  }

  private boolean tryPlaceRows() {
    for (int group = 0; group < groupStarts.length - 1; group++) {
      int offset = 0;
      for (int document = group * GROUP_SIZE; document < (group + 1) * GROUP_SIZE; document++) {
        int length = rowEnds[document];
        rowEnds[document] = (char) offset;
        offset += length;
      }
      if (offset >= Character.MAX_VALUE) {
        return false;
      }
      groupStarts[group + 1] = groupStarts[group] + offset;
    }
    // The end of the last row is loaded too.
    rows = new PagedIntArray(groupStarts[groupStarts.length - 1] + 1);
    return true;
  }

  private void fillRows(int fromDocument, int toDocument, Runnable cancellationCheck) {
    int[] documents = new int[Scratch.BATCH_SIZE];
    int[] entries = new int[Scratch.BATCH_SIZE];
    long[] indexes = new long[Scratch.BATCH_SIZE];
    for (int id = 0; id < termsById.size(); id++) {
      OccurrenceReader reader =
          new OccurrenceReader(
              termsById.get(id).openPostings(postings),
              id,
              /* hasPositions= */ id >= keywordCount,
              fromDocument,
              toDocument);
      for (int count; (count = reader.readBatch(documents, entries)) > 0; ) {
        OccurrenceReader.checkCancellation(cancellationCheck, count);
        // Separate loops, so that the cache misses of each overlap.
        for (int i = 0; i < count; i++) {
          indexes[i] = groupStarts[documents[i] / GROUP_SIZE] + rowEnds[documents[i]]++;
        }
        for (int i = 0; i < count; i++) {
          rows.set(indexes[i], entries[i]);
        }
      }
    }
  }
}
