package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex.Location;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex.Subset;
import com.kavra.search.engine.postings.file.LineInts;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.RecordWriter;
import com.kavra.search.engine.postings.file.UnitBuffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** Encodes the {@link CooccurrenceIndex}es of one field. Thread-safe. */
final class CooccurrenceEncoder {
  /** The arrays of the sort by class, the end of the row, and the encoded document. */
  private static final long HEAP_BYTES_PER_DOCUMENT = 26;

  /** The id in the row, the member, and the encoded position with its subsets. */
  private static final long HEAP_BYTES_PER_PAIR = 12;

  /** Its counter, and the key and the start of its set. */
  private static final long HEAP_BYTES_PER_ID = 16;

  private final StoredField field;
  private final ForwardIndex forwardIndex;
  private final CooccurrenceFormat format;
  private final int[] classOrder;

  /** Arrays of a 0 for each id. Clearing one takes longer than encoding a small lead. */
  private final Queue<int[]> freeCounters = new ConcurrentLinkedQueue<>();

  /** The bytes of an index, and its location if they start at offset 0. */
  record EncodedIndex(UnitBuffer units, Location location) {}

  CooccurrenceEncoder(StoredField field, ForwardIndex forwardIndex, CooccurrenceFormat format) {
    this.field = field;
    this.forwardIndex = forwardIndex;
    this.format = format;
    this.classOrder =
        format == CooccurrenceFormat.PARTS
            ? ScoreClass.listBestFirst(field.getAverageLength())
            : IntStream.range(0, ScoreClass.COUNT).toArray();
  }

  /** Returns about the heap that {@link #encodeIndex} takes for a lead of {@code documentCount}. */
  long estimateHeapBytes(int leadNumber, int documentCount) {
    return HEAP_BYTES_PER_DOCUMENT * documentCount
        + HEAP_BYTES_PER_PAIR * forwardIndex.getPairCount(leadNumber)
        + HEAP_BYTES_PER_ID * (forwardIndex.getKeywordCount() + leadNumber);
  }

  /** Encodes the index of the term with {@code leadNumber}, which has {@code size} documents. */
  EncodedIndex encodeIndex(int leadNumber, int size, Runnable cancellationCheck) {
    boolean isExtended = format.isExtended(size);
    int[] counters =
        Objects.requireNonNullElseGet(
            freeCounters.poll(), () -> new int[forwardIndex.getIdCount()]);
    LeadPostings lead =
        new LeadPostings(
            forwardIndex, leadNumber, isExtended, field, classOrder, counters, cancellationCheck);
    freeCounters.add(counters);
    UnitBuffer output = new UnitBuffer();
    LineInts.writeValues(
        lead.documents, size, PackedInts.computeBitWidth(field.getMaxDocument()), output);

    IntArrayList directory;
    int precisions = Location.NO_TABLES;
    if (format == CooccurrenceFormat.PARTS) {
      SetTable.Writer tables = new SetTable.Writer(size, output, cancellationCheck);
      precisions = writeTables(lead.sets, leadNumber, isExtended, tables);
      directory = tables.getDirectory();
    } else {
      directory = writeSets(lead.sets, leadNumber, size, output, cancellationCheck);
    }
    int runsOffset = Math.toIntExact(output.getOffset());
    writeRuns(lead, output);
    Location location =
        new Location(0, size, runsOffset, Math.toIntExact(output.getOffset()), precisions);
    LineInts.writeValues(
        directory.elements(), directory.size(), location.getDirectoryBits(), output);
    return new EncodedIndex(output, location);
  }

  /** Returns {@link Location#precisions}. */
  private int writeTables(
      KeyedSets sets, int leadNumber, boolean isExtended, SetTable.Writer tables) {
    int keywordCount = forwardIndex.getKeywordCount();
    KeyedSets subsets = isExtended ? selectSubsets(sets, keywordCount) : null;
    removeFlags(sets.getMembers());
    int precisions = tables.writeTable(sets, keywordCount, leadNumber);
    if (subsets != null) {
      precisions |= tables.writeTable(sets, 0, keywordCount) << Byte.SIZE;
      precisions |= tables.writeTable(subsets, 0, leadNumber * Subset.COUNT) << 2 * Byte.SIZE;
    }
    return precisions;
  }

  /** Returns the positions with each flag in the large sets of terms. */
  private static KeyedSets selectSubsets(KeyedSets sets, int keywordCount) {
    int[] members = sets.getMembers();
    KeyedSets subsets = new KeyedSets(new int[0]);
    for (int index = sets.countSetsBelow(keywordCount); index < sets.getSetCount(); index++) {
      int size = sets.getSize(index);
      for (int flag = 0;
          size >= CooccurrenceIndex.MIN_SUBDIVIDED_SIZE && flag < Subset.COUNT;
          flag++) {
        int[] positions = subsets.reserveMembers(size);
        int start = subsets.getStart(subsets.getSetCount());
        int end = start;
        for (int i = sets.getStart(index), last = i + size; i < last; i++) {
          positions[end] = members[i] >>> LeadPostings.FLAG_BITS;
          end += members[i] >>> flag & 1;
        }
        subsets.addSet(Subset.computeKey(sets.getKey(index) - keywordCount, flag), end - start);
      }
    }
    return subsets;
  }

  /** Overwrites {@code members} with their positions. */
  private static void removeFlags(int[] members) {
    for (int i = 0; i < members.length; i++) {
      members[i] >>>= LeadPostings.FLAG_BITS;
    }
  }

  /** Writes the sets of {@link CooccurrenceFormat#SINGLE_FILE}, and returns the directory. */
  private static IntArrayList writeSets(
      KeyedSets sets, int leadNumber, int size, UnitBuffer output, Runnable cancellationCheck) {
    removeFlags(sets.getMembers());
    PositionSet.Writer writer = new PositionSet.Writer(size, output);
    int[] directory = new int[leadNumber];
    for (int index = 0; index < sets.getSetCount(); index++) {
      OccurrenceReader.checkCancellation(cancellationCheck, sets.getSize(index));
      directory[sets.getKey(index)] = Math.toIntExact(output.getOffset());
      writer.writeSet(sets.getMembers(), sets.getStart(index), sets.getStart(index + 1));
    }
    return IntArrayList.wrap(directory);
  }

  private void writeRuns(LeadPostings lead, UnitBuffer output) {
    RecordWriter runs = new RecordWriter();
    int runCount = 0;
    int start = 0;
    for (int scoreClass : classOrder) {
      if (lead.classEnds[scoreClass] > start) {
        runs.writeVarLong(scoreClass);
        runs.writeVarLong(lead.classEnds[scoreClass] - start);
        runCount++;
        start = lead.classEnds[scoreClass];
      }
    }
    RecordWriter record = new RecordWriter();
    record.writeVarLong(runCount);
    record.copyRange(runs, 0, runs.getLength());
    output.writePrefixedRecord(record);
  }
}
