package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.file.LineInts;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.RecordReader;

/**
 * The documents of one term, the <em>lead</em>, and which of them have each term with a lower
 * number. The documents are ordered in <em>runs</em> of equal {@link ScoreClass}, and a document's
 * index in that order is its <em>position</em>. It is read in place. Immutable.
 *
 * <p>The file has, in order: the documents by position; a {@link PositionSet} for each term that
 * occurs with the lead; a prefixed record with the class and the size of each run; and a
 * <em>directory</em> with the offset of each term's set, or 0.
 */
public final class CooccurrenceIndex {
  /** The most positions in one bitmap, which then fits an array of {@link Scratch}. */
  public static final int MAX_RANGE_SIZE = Scratch.BATCH_SIZE * Long.SIZE;

  private final CheckedFile file;
  private final Location location;
  private final IntSequence documents;

  /** Locates an index of {@code size} documents. The other offsets count from {@code offset}. */
  record Location(long offset, int size, int runsOffset, int directoryOffset) {
    int getDirectoryBits() {
      return PackedInts.computeBitWidth(runsOffset);
    }
  }

  /** By run, its class and its first position. {@code starts} ends with the size of the index. */
  public record Runs(int[] scoreClasses, int[] starts) {}

  CooccurrenceIndex(CheckedFile file, Location location, int maxDocument) {
    this.file = file;
    this.location = location;
    this.documents = new LineInts(file, location.offset, PackedInts.computeBitWidth(maxDocument));
  }

  /** Returns the number of documents. */
  public int getSize() {
    return location.size;
  }

  /** Returns the documents by position. */
  public IntSequence getDocuments() {
    return documents;
  }

  public Runs readRuns() {
    RecordReader record = new RecordReader();
    long _ = file.readPrefixedRecord(location.offset + location.runsOffset, record);
    int runCount = record.readVarInt();
    Runs runs = new Runs(new int[runCount], new int[runCount + 1]);
    for (int run = 0; run < runCount; run++) {
      runs.scoreClasses[run] = record.readVarInt();
      runs.starts[run + 1] = runs.starts[run] + record.readVarInt();
    }
    return runs;
  }

  /**
   * Returns the positions that have each term of {@code termNumbers}, which are below the lead's.
   */
  public PositionSet[] openPositions(int[] termNumbers, Scratch scratch) {
    int[] offsets = new int[termNumbers.length];
    new LineInts(file, location.offset + location.directoryOffset, location.getDirectoryBits())
        .gather(termNumbers, offsets.length, offsets, scratch);
    long sum = 0;
    for (int offset : offsets) {
      sum += file.touchByte(location.offset + offset);
    }
    Prefetch.consume(sum);
    PositionSet[] sets = new PositionSet[offsets.length];
    for (int i = 0; i < sets.length; i++) {
      sets[i] =
          new PositionSet(file, offsets[i] == 0 ? 0 : location.offset + offsets[i], location.size);
    }
    return sets;
  }
}
