package com.kavra.search.engine.postings.cooccurrence;

import static com.kavra.search.engine.postings.cooccurrence.PackedGroups.GROUP_SIZE;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.TermFrequencies;
import com.kavra.search.engine.postings.set.DocumentSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link CooccurrenceIndex} by two counting sorts: of the documents by class, and of their
 * positions by term.
 */
public final class CooccurrenceIndexBuilder implements StepwiseBuilder<CooccurrenceIndex> {
  private static final int BATCHES_PER_STEP = 6;

  /** A term that one document in this many has is stored as a bitmap. */
  private static final int BITMAP_INVERSE_DENSITY = 8;

  private final OccurrenceReader occurrences;
  private final ForwardIndex forwardIndex;
  private final FieldLengths lengths;
  private final int size;

  /** The batches that were counted and are not sorted yet. */
  private final Queue<Batch> countedBatches = new ArrayDeque<>();

  // By class and by term: first the size of its part of the sorted array, then the end of its
  // content.
  private final int[] classEnds = new int[ScoreClass.COUNT];
  private final int[] termEnds;

  private int[] documentsByClass = {};
  private int[] positionsByTerm = {};

  // The progress of each phase.
  private int countedCount;
  private int invertedCount;
  private int packedCount;
  private int packedTerm;

  private final PackedGroups.Builder documents = new PackedGroups.Builder();
  private final PackedGroups.Builder keys = new PackedGroups.Builder();
  private final Map<Integer, long[]> bitmaps = new HashMap<>();
  private final long[] pendingNumbers = new long[GROUP_SIZE];
  private int pendingKeyCount;

  private record Batch(int[] documents, short[] classes) {}

  /**
   * Creates a builder of the index of {@code lead}, which has {@code leadNumber} in {@code
   * forwardIndex}.
   */
  public CooccurrenceIndexBuilder(
      TermFrequencies lead, int leadNumber, ForwardIndex forwardIndex, FieldLengths lengths) {
    this.occurrences = new OccurrenceReader(lead);
    this.forwardIndex = forwardIndex;
    this.lengths = lengths;
    this.size = lead.getDocumentCount();
    this.termEnds = new int[Math.min(leadNumber, forwardIndex.getTermCount())];
  }

  /** Returns about the heap that a builder for a lead of {@code documentCount} holds. */
  public static long estimateMemoryBytes(int documentCount) {
    return 16L * documentCount + ForwardIndex.RARE_TERM;
  }

  @Override
  public @Nullable CooccurrenceIndex advance(Scratch scratch) {
    for (int i = 0; i < BATCHES_PER_STEP; i++) {
      if (countedCount < size) {
        countBatch(scratch);
      } else if (!countedBatches.isEmpty()) {
        sortBatch(countedBatches.remove());
      } else if (invertedCount < size) {
        invertBatch(scratch);
      } else if (packedCount < positionsByTerm.length) {
        packPositions(Math.min(positionsByTerm.length - packedCount, 4 * Scratch.BATCH_SIZE));
      } else {
        return createIndex();
      }
    }
    return null;
  }

  private void countBatch(Scratch scratch) {
    int count = Math.min(Scratch.BATCH_SIZE, size - countedCount);
    Batch batch = new Batch(new int[count], new short[count]);
    int[] frequencies = scratch.borrowInts();
    int[] norms = scratch.borrowInts();
    int[] rowLengths = scratch.borrowInts();
    long[] rowStarts = scratch.borrowLongs();
    countedCount += occurrences.readBatch(batch.documents, frequencies);
    lengths.gatherNorms(batch.documents, count, norms, scratch);
    forwardIndex.locateRows(batch.documents, count, rowStarts, rowLengths);
    for (int i = 0; i < count; i++) {
      int otherFrequency = countTerms(rowStarts[i], rowLengths[i]);
      batch.classes[i] = (short) ScoreClass.computeClass(frequencies[i], otherFrequency, norms[i]);
      classEnds[batch.classes[i]]++;
    }
    scratch.release(rowStarts);
    scratch.release(rowLengths);
    scratch.release(norms);
    scratch.release(frequencies);
    countedBatches.add(batch);
    if (countedCount == size) {
      documentsByClass = new int[convertToStarts(classEnds)];
      positionsByTerm = new int[convertToStarts(termEnds)];
    }
  }

  /**
   * Counts a document for each term of its row before the lead, and returns their highest
   * frequency.
   */
  private int countTerms(long rowStart, int rowLength) {
    int maxFrequency = 1;
    for (int i = 0, previous = -1, frequency = 0; i < rowLength; i++) {
      int term = forwardIndex.getTermNumber(rowStart + i);
      if (term >= termEnds.length) {
        break;
      }
      termEnds[term] += term == previous ? 0 : 1;
      frequency = term == previous ? frequency + 1 : 1;
      maxFrequency = Math.max(maxFrequency, frequency);
      previous = term;
    }
    return maxFrequency;
  }

  /** Replaces each of {@code sizes} by the sum of the earlier ones, and returns the sum of all. */
  private static int convertToStarts(int[] sizes) {
    int total = 0;
    for (int i = 0; i < sizes.length; i++) {
      int start = total;
      total = Math.addExact(total, sizes[i]);
      sizes[i] = start;
    }
    return total;
  }

  private void sortBatch(Batch batch) {
    for (int i = 0; i < batch.documents.length; i++) {
      documentsByClass[classEnds[batch.classes[i]]++] = batch.documents[i];
    }
  }

  private void invertBatch(Scratch scratch) {
    int count = Math.min(Scratch.BATCH_SIZE, size - invertedCount);
    int[] batch = scratch.borrowInts();
    int[] rowLengths = scratch.borrowInts();
    long[] rowStarts = scratch.borrowLongs();
    System.arraycopy(documentsByClass, invertedCount, batch, 0, count);
    forwardIndex.locateRows(batch, count, rowStarts, rowLengths);
    for (int i = 0; i < count; i++) {
      invertRow(rowStarts[i], rowLengths[i], invertedCount++);
    }
    for (int start = 0; start < count; start += GROUP_SIZE) {
      packDocuments(batch, start, Math.min(GROUP_SIZE, count - start));
    }
    scratch.release(rowStarts);
    scratch.release(rowLengths);
    scratch.release(batch);
  }

  private void invertRow(long rowStart, int rowLength, int position) {
    for (int i = 0, previous = -1; i < rowLength; i++) {
      int term = forwardIndex.getTermNumber(rowStart + i);
      if (term >= termEnds.length) {
        break;
      }
      if (term != previous) {
        positionsByTerm[termEnds[term]++] = position;
      }
      previous = term;
    }
  }

  private void packDocuments(int[] batch, int start, int count) {
    int base = Integer.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      base = Math.min(base, batch[start + i]);
    }
    for (int i = 0; i < count; i++) {
      pendingNumbers[i] = batch[start + i] - base;
    }
    documents.addGroup(base, pendingNumbers, count);
  }

  private void packPositions(int count) {
    for (int end = packedCount + count; packedCount < end; ) {
      while (termEnds[packedTerm] == packedCount) {
        packedTerm++;
      }
      int termSize = termEnds[packedTerm] - (packedTerm == 0 ? 0 : termEnds[packedTerm - 1]);
      int termEnd = Math.min(end, termEnds[packedTerm]);
      if (termSize > Math.max(GROUP_SIZE, size / BITMAP_INVERSE_DENSITY)) {
        long[] bitmap =
            bitmaps.computeIfAbsent(packedTerm, _ -> new long[DocumentSet.countWords(size) + 1]);
        bitmap[bitmap.length - 1] = termSize;
        DocumentSet.setBits(positionsByTerm, packedCount, termEnd, 0, bitmap);
      } else {
        for (int i = packedCount; i < termEnd; i++) {
          pendingNumbers[pendingKeyCount++] =
              CooccurrenceIndex.computeKey(packedTerm, positionsByTerm[i], size);
          if (pendingKeyCount == GROUP_SIZE) {
            flushKeys();
          }
        }
      }
      packedCount = termEnd;
    }
  }

  private void flushKeys() {
    long base = pendingNumbers[0];
    for (int i = pendingKeyCount - 1; i > 0; i--) {
      pendingNumbers[i] -= pendingNumbers[i - 1];
    }
    pendingNumbers[0] = 0;
    keys.addGroup(base, pendingNumbers, pendingKeyCount);
    pendingKeyCount = 0;
  }

  private CooccurrenceIndex createIndex() {
    if (pendingKeyCount > 0) {
      flushKeys();
    }
    IntArrayList runStarts = IntArrayList.of(0);
    IntArrayList runClasses = new IntArrayList();
    for (int scoreClass = 0; scoreClass < classEnds.length; scoreClass++) {
      if (classEnds[scoreClass] > runStarts.topInt()) {
        runStarts.add(classEnds[scoreClass]);
        runClasses.add(scoreClass);
      }
    }
    return new CooccurrenceIndex(
        runStarts.toIntArray(),
        runClasses.toIntArray(),
        documents.build(),
        keys.build(),
        Map.copyOf(bitmaps));
  }
}
