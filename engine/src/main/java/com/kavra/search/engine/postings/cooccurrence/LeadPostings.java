package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex.Subset;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import org.apache.lucene.util.ArrayUtil;

/**
 * The content of one {@link CooccurrenceIndex} on the heap, from two counting sorts: of the lead's
 * documents by class, and of their positions by id. Not thread-safe.
 *
 * <p>A <em>member</em> is a position above {@link #FLAG_BITS} flags, one for each {@link
 * CooccurrenceIndex.Subset}.
 */
final class LeadPostings {
  static final int FLAG_BITS = 3;

  /** The documents whose rows are loaded together. */
  private static final int BATCH_SIZE = 256;

  private static final int END_OF_ROW = -1;

  /** The documents by position. */
  final int[] documents;

  /** By class, the end of its run. */
  final int[] classEnds = new int[ScoreClass.COUNT];

  /** The ascending members of each id. */
  final KeyedSets sets;

  private final ForwardIndex forwardIndex;
  private final int firstId;
  private final int leadId;

  /** By id: first the number of its members, and then the index of its next one. */
  private final int[] idCounters;

  /** A bit for each id that has a member, since a small lead has few of the ids. */
  private final long[] usedIds;

  /** For each document, its listed ids above their flags, and then {@link #END_OF_ROW}. */
  private final int[] rows;

  private int rowsLength;
  private int[] entries = new int[0];

  /**
   * Sorts the postings of the term with {@code leadNumber}.
   *
   * @param classOrder all classes, in the order of the runs
   * @param idCounters a 0 for each id, which this restores unless it throws
   */
  LeadPostings(
      ForwardIndex forwardIndex,
      int leadNumber,
      boolean listsKeywords,
      FieldLengths lengths,
      int[] classOrder,
      int[] idCounters,
      Runnable cancellationCheck) {
    DocumentSet lead = forwardIndex.getDocuments(leadNumber);
    this.forwardIndex = forwardIndex;
    this.firstId = listsKeywords ? 0 : forwardIndex.getKeywordCount();
    this.documents = new int[lead.getSize()];
    this.leadId = forwardIndex.getKeywordCount() + leadNumber;
    this.idCounters = idCounters;
    this.usedIds = new long[DocumentSet.countWords(leadId)];
    this.rows = new int[Math.toIntExact(forwardIndex.getPairCount(leadNumber) + documents.length)];
    int[] rowStarts = sortDocuments(lead, lengths, classOrder, cancellationCheck);
    this.sets = sortMembers(rowStarts, cancellationCheck);
  }

  /** Fills {@link #documents}, counts those of each id, and returns the start of each one's row. */
  private int[] sortDocuments(
      DocumentSet lead, FieldLengths lengths, int[] classOrder, Runnable cancellationCheck) {
    int size = documents.length;
    int[] unsorted = new int[size];
    short[] classes = new short[size];
    int[] unsortedStarts = new int[size];
    int[] batch = new int[BATCH_SIZE];
    int[] norms = new int[BATCH_SIZE];
    long[] starts = new long[BATCH_SIZE];
    int[] rowLengths = new int[BATCH_SIZE];
    DocumentSetReader reader = new DocumentSetReader(lead);
    for (int start = 0; start < size; start += BATCH_SIZE) {
      int count = reader.readBatch(batch);
      OccurrenceReader.checkCancellation(cancellationCheck, count);
      System.arraycopy(batch, 0, unsorted, start, count);
      lengths.gatherNorms(batch, count, norms, Scratch.acquireForThread());
      forwardIndex.locateRows(batch, count, starts, rowLengths);
      for (int i = 0; i < count; i++) {
        unsortedStarts[start + i] = rowsLength;
        int scoreClass = appendRow(starts[i], rowLengths[i], norms[i]);
        classes[start + i] = (short) scoreClass;
        classEnds[scoreClass]++;
      }
    }
    int runStart = 0;
    for (int scoreClass : classOrder) {
      int runSize = classEnds[scoreClass];
      classEnds[scoreClass] = runStart;
      runStart += runSize;
    }
    int[] rowStarts = new int[size];
    for (int i = 0; i < size; i++) {
      int position = classEnds[classes[i]]++;
      documents[position] = unsorted[i];
      rowStarts[position] = unsortedStarts[i];
    }
    return rowStarts;
  }

  /** Adds a row of the forward index to {@link #rows}, counts its ids, and returns its class. */
  private int appendRow(long start, int length, int norm) {
    entries = ArrayUtil.growNoCopy(entries, length);
    int[] row = entries;
    forwardIndex.copyRow(start, length, row);
    int leadIndex = 0;
    int firstIndex = 0;
    for (int i = 0; i < length; i++) {
      leadIndex += (RowEntry.getId(row[i]) - leadId) >>> 31;
      firstIndex += (RowEntry.getId(row[i]) - firstId) >>> 31;
    }
    int followingMask = RowEntry.getFollowingMask(row[leadIndex]);
    int precedingMask = RowEntry.getPrecedingMask(row[leadIndex]);
    int end = rowsLength;
    int maxFrequency = 1;
    for (int i = firstIndex; i < leadIndex; i++) {
      int id = RowEntry.getId(row[i]);
      int frequency = RowEntry.getFrequency(row[i]);
      rows[end++] =
          id << FLAG_BITS
              | (1 - frequency) >>> 31 << Subset.REPEATED.ordinal()
              | -(row[i] & followingMask) >>> 31 << Subset.FOLLOWING.ordinal()
              | -(row[i] & precedingMask) >>> 31 << Subset.PRECEDING.ordinal();
      idCounters[id]++;
      usedIds[id >>> 6] |= 1L << id;
      maxFrequency = Math.max(maxFrequency, frequency);
    }
    rows[end] = END_OF_ROW;
    rowsLength = end + 1;
    return ScoreClass.computeClass(RowEntry.getFrequency(row[leadIndex]), maxFrequency, norm);
  }

  private KeyedSets sortMembers(int[] rowStarts, Runnable cancellationCheck) {
    int[] sorted = new int[rowsLength - documents.length];
    KeyedSets result = new KeyedSets(sorted);
    for (int wordIndex = 0, start = 0; wordIndex < usedIds.length; wordIndex++) {
      for (long word = usedIds[wordIndex]; word != 0; word &= word - 1) {
        int id = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
        int size = idCounters[id];
        result.addSet(id, size);
        idCounters[id] = start;
        start += size;
      }
    }
    for (int position = 0; position < rowStarts.length; position++) {
      if (position % BATCH_SIZE == 0) {
        cancellationCheck.run();
      }
      for (int i = rowStarts[position]; rows[i] != END_OF_ROW; i++) {
        sorted[idCounters[rows[i] >>> FLAG_BITS]++] =
            position << FLAG_BITS | rows[i] & ((1 << FLAG_BITS) - 1);
      }
    }
    for (int setIndex = 0; setIndex < result.getSetCount(); setIndex++) {
      idCounters[result.getKey(setIndex)] = 0;
    }
    return result;
  }
}
