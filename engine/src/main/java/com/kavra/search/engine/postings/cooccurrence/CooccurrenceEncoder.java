package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.file.LineInts;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.RecordWriter;
import com.kavra.search.engine.postings.file.UnitBuffer;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * Encodes one {@link CooccurrenceIndex} by two counting sorts: of the documents by class, and of
 * their positions by term. Not thread-safe.
 */
final class CooccurrenceEncoder {
  /** The documents whose rows are loaded together. */
  private static final int BATCH_SIZE = 256;

  private static final char END_OF_ROW = Character.MAX_VALUE;

  /** The arrays of the sort by class, the end of the row, and the encoded document. */
  private static final long HEAP_BYTES_PER_DOCUMENT = 24;

  /** The term in {@link #rows}, the position, and the encoded position. */
  private static final long HEAP_BYTES_PER_PAIR = 9;

  private static final long ALLOWED_PAIRS_PER_DOCUMENT = 12;
  private static final long ALLOWED_EXTRA_PAIR_COUNT = 1 << 17;

  private final ForwardIndex forwardIndex;
  private final int size;

  // By class and by term: first the size of its part of the sorted array, then the end of its
  // content.
  private final int[] classEnds = new int[ScoreClass.COUNT];
  private final int[] termEnds;

  /**
   * For each document in order, its distinct terms before the lead, and then {@link #END_OF_ROW}.
   */
  private char[] rows;

  private int rowsLength;

  /** By position, the index in {@link #rows}. */
  private final int[] rowStarts;

  /** The bytes of an index, and its location if they start at offset 0. */
  record EncodedIndex(UnitBuffer units, CooccurrenceIndex.Location location) {}

  private CooccurrenceEncoder(ForwardIndex forwardIndex, int leadNumber, int size) {
    this.forwardIndex = forwardIndex;
    this.size = size;
    this.rows =
        new char[Math.toIntExact(forwardIndex.getPairCount(leadNumber) + size + BATCH_SIZE)];
    this.rowStarts = new int[size];
    this.termEnds = new int[leadNumber];
  }

  /** Returns the heap that encoding the index of any lead with {@code documentCount} is allowed. */
  static long estimateHeapBytes(int documentCount) {
    return estimateHeapBytes(
        documentCount, ALLOWED_EXTRA_PAIR_COUNT + ALLOWED_PAIRS_PER_DOCUMENT * documentCount);
  }

  /** Returns about the heap that encoding takes, given {@link ForwardIndex#getPairCount}. */
  static long estimateHeapBytes(int documentCount, long pairCount) {
    return HEAP_BYTES_PER_DOCUMENT * documentCount + HEAP_BYTES_PER_PAIR * pairCount;
  }

  /** Encodes the index of {@code lead}, a term of {@code field} with {@code leadNumber}. */
  static EncodedIndex encodeIndex(
      StoredField field,
      FrequentTerm lead,
      int leadNumber,
      ForwardIndex forwardIndex,
      Runnable cancellationCheck) {
    CooccurrenceEncoder encoder =
        new CooccurrenceEncoder(forwardIndex, leadNumber, lead.documentCount());
    int maxDocument = field.getMaxDocument();
    OccurrenceReader occurrences =
        new OccurrenceReader(field.findPostings(lead.text()), 0, maxDocument, cancellationCheck);
    int[] documents = encoder.sortDocuments(occurrences, field);
    UnitBuffer output = new UnitBuffer();
    LineInts.writeValues(
        documents, documents.length, PackedInts.computeBitWidth(maxDocument), output);
    int[] directory =
        encoder.writeSets(encoder.sortPositions(cancellationCheck), output, cancellationCheck);
    int runsOffset = Math.toIntExact(output.getOffset());
    encoder.writeRuns(output);
    CooccurrenceIndex.Location location =
        new CooccurrenceIndex.Location(
            0, documents.length, runsOffset, Math.toIntExact(output.getOffset()));
    LineInts.writeValues(directory, directory.length, location.getDirectoryBits(), output);
    return new EncodedIndex(output, location);
  }

  /** Returns the documents by position, and counts those of each term. */
  private int[] sortDocuments(OccurrenceReader occurrences, FieldLengths lengths) {
    int[] documents = new int[size];
    short[] classes = new short[size];
    int[] unsortedStarts = new int[size];
    int[] batch = new int[BATCH_SIZE];
    int[] frequencies = new int[BATCH_SIZE];
    int[] norms = new int[BATCH_SIZE];
    long[] starts = new long[BATCH_SIZE];
    int[] rowLengths = new int[BATCH_SIZE];
    for (int start = 0; start < size; start += BATCH_SIZE) {
      int count = occurrences.readBatch(batch, frequencies);
      System.arraycopy(batch, 0, documents, start, count);
      lengths.gatherNorms(batch, count, norms, Scratch.acquireForThread());
      forwardIndex.locateRows(batch, count, starts, rowLengths);
      for (int i = 0; i < count; i++) {
        unsortedStarts[start + i] = rowsLength;
        int scoreClass =
            ScoreClass.computeClass(frequencies[i], appendRow(starts[i], rowLengths[i]), norms[i]);
        classes[start + i] = (short) scoreClass;
        classEnds[scoreClass]++;
      }
    }
    int[] sorted = new int[convertToStarts(classEnds)];
    for (int i = 0; i < size; i++) {
      int position = classEnds[classes[i]]++;
      sorted[position] = documents[i];
      rowStarts[position] = unsortedStarts[i];
    }
    return sorted;
  }

  /**
   * Adds a row of the forward index to {@link #rows}, counts its terms, and returns their highest
   * frequency.
   */
  private int appendRow(long start, int length) {
    rows = ArrayUtil.grow(rows, rowsLength + length + 1);
    forwardIndex.copyRow(start, length, rows, rowsLength);
    rows[rowsLength + length] = END_OF_ROW;
    int end = rowsLength;
    int maxFrequency = 1;
    for (int i = end, previous = -1, frequency = 0; rows[i] < termEnds.length; i++) {
      char term = rows[i];
      int isNew = (previous - term) >>> 31;
      rows[end] = term;
      end += isNew;
      termEnds[term] += isNew;
      frequency = (frequency & (isNew - 1)) + 1;
      maxFrequency = Math.max(maxFrequency, frequency);
      previous = term;
    }
    rows[end] = END_OF_ROW;
    rowsLength = end + 1;
    return maxFrequency;
  }

  /** Returns the positions of each term, one term after another. */
  private int[] sortPositions(Runnable cancellationCheck) {
    int[] positions = new int[convertToStarts(termEnds)];
    for (int position = 0; position < size; position++) {
      if (position % BATCH_SIZE == 0) {
        cancellationCheck.run();
      }
      for (int i = rowStarts[position]; rows[i] != END_OF_ROW; i++) {
        positions[termEnds[rows[i]]++] = position;
      }
    }
    return positions;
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

  /** Returns the directory. */
  private int[] writeSets(int[] positions, UnitBuffer output, Runnable cancellationCheck) {
    PositionSet.Writer writer = new PositionSet.Writer(size, output);
    int[] directory = new int[termEnds.length];
    for (int term = 0, start = 0; term < termEnds.length; start = termEnds[term++]) {
      if (termEnds[term] > start) {
        OccurrenceReader.checkCancellation(cancellationCheck, termEnds[term] - start);
        directory[term] = Math.toIntExact(output.getOffset());
        writer.writeSet(positions, start, termEnds[term]);
      }
    }
    return directory;
  }

  private void writeRuns(UnitBuffer output) {
    RecordWriter record = new RecordWriter();
    record.writeVarLong(Arrays.stream(classEnds).filter(end -> end > 0).distinct().count());
    for (int scoreClass = 0, start = 0;
        scoreClass < classEnds.length;
        start = classEnds[scoreClass++]) {
      if (classEnds[scoreClass] > start) {
        record.writeVarLong(scoreClass);
        record.writeVarLong(classEnds[scoreClass] - start);
      }
    }
    output.writePrefixedRecord(record);
  }
}
