package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.file.LineInts;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.RecordReader;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one term, the <em>lead</em>, and which of them have each term with a lower
 * number. The documents are ordered in <em>runs</em> of equal {@link ScoreClass}, and a document's
 * index in that order is its <em>position</em>. It is read in place. Immutable.
 *
 * <p>The file has, in order: the documents by position; the {@link PositionSet}s; a prefixed record
 * with the class and the size of each run; and a <em>directory</em> of offsets. In {@link
 * CooccurrenceFormat#SINGLE_FILE} that has the offset of each term's set, or 0. Otherwise it serves
 * a {@link SetTable} of the terms. An <em>extended</em> index has two more tables: of the keyword
 * values, and of the {@link Subset}s of its large sets.
 */
public final class CooccurrenceIndex {
  /** The most positions in one bitmap, which then fits an array of {@link Scratch}. */
  public static final int MAX_RANGE_SIZE = Scratch.BATCH_SIZE * Long.SIZE;

  /** A search tests the documents of a smaller lead one by one in a few microseconds. */
  static final int MIN_EXTENDED_SIZE = 4096;

  /** The size from which the set of a term in an extended index has its subsets. */
  static final int MIN_SUBDIVIDED_SIZE = 256;

  /** The documents of a term's set in which it has some property. */
  enum Subset {
    REPEATED,
    FOLLOWING,
    PRECEDING;

    static final int COUNT = 3;

    /** Returns the key in the table of subsets of the one with {@code ordinal}. */
    static int computeKey(int termNumber, int ordinal) {
      return termNumber * COUNT + ordinal;
    }
  }

  /**
   * Locates an index of {@code size} documents. The other offsets count from {@code offset}.
   *
   * @param precisions a byte for each {@link SetTable}, or {@link #NO_TABLES}
   */
  record Location(long offset, int size, int runsOffset, int directoryOffset, int precisions) {
    static final int NO_TABLES = -1;

    /** Of a term that has too many documents or pairs for an index of its own. */
    static final Location NO_INDEX = new Location(0, 0, 0, 0, 0);

    Location withOffset(long newOffset) {
      return new Location(newOffset, size, runsOffset, directoryOffset, precisions);
    }

    int getDirectoryBits() {
      return PackedInts.computeBitWidth(runsOffset);
    }

    int getPrecision(int tableIndex) {
      return precisions >>> (tableIndex * Byte.SIZE) & 0xFF;
    }
  }

  /** By run, its class and its first position. {@code starts} ends with the size of the index. */
  public record Runs(int[] scoreClasses, int[] starts) {}

  private final FieldCooccurrences field;
  private final CheckedFile file;
  private final Location location;
  private final IntSequence documents;
  private final LineInts directory;
  private final @Nullable SetTable termTable;

  CooccurrenceIndex(FieldCooccurrences field, int leadNumber, CheckedFile file, Location location) {
    this.field = field;
    this.file = file;
    this.location = location;
    this.documents =
        new LineInts(file, location.offset, PackedInts.computeBitWidth(field.getMaxDocument()));
    this.directory =
        new LineInts(file, location.offset + location.directoryOffset, location.getDirectoryBits());
    this.termTable =
        location.precisions == Location.NO_TABLES
            ? null
            : new SetTable(0, leadNumber, location.getPrecision(0));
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
   * Returns the positions that have the term with {@code termNumber}, which is below the lead's.
   */
  public PositionSet openPositions(int termNumber) {
    return termTable == null
        ? openSet(null, termNumber, directory.get(termNumber))
        : openSet(termTable, termNumber);
  }

  /**
   * Returns whether the subsets are stored for a term that {@code positionCount} positions have.
   */
  public boolean hasSubsets(int positionCount) {
    return termTable != null
        && location.size >= MIN_EXTENDED_SIZE
        && positionCount >= MIN_SUBDIVIDED_SIZE;
  }

  /**
   * Returns the positions that have each term of {@code termNumbers}, which are below the lead's.
   */
  public PositionSet[] openPositions(int[] termNumbers, Scratch scratch) {
    int[] offsets = new int[termNumbers.length];
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = termTable == null ? termNumbers[i] : termTable.findBlock(termNumbers[i]);
    }
    directory.gather(offsets, offsets.length, offsets, scratch);
    long sum = 0;
    for (int offset : offsets) {
      sum += file.touchByte(location.offset + offset);
    }
    Prefetch.consume(sum);
    PositionSet[] sets = new PositionSet[offsets.length];
    for (int i = 0; i < sets.length; i++) {
      sets[i] = openSet(termTable, termNumbers[i], offsets[i]);
    }
    return sets;
  }

  /**
   * Returns the positions that have {@code value} in the keyword field with {@code fieldOrdinal},
   * or null if they are not stored.
   */
  public @Nullable PositionSet openKeywordPositions(int fieldOrdinal, BytesRef value) {
    SetTable table = findKeywordTable();
    int number = table == null ? -1 : field.findKeywordNumber(fieldOrdinal, value);
    return table == null || number < 0 ? null : openSet(table, number);
  }

  /**
   * Returns the positions that have the term with {@code termNumber} more than once, or null if
   * they are not stored.
   */
  public @Nullable PositionSet openRepeatPositions(int termNumber) {
    return openSubset(termNumber, Subset.REPEATED);
  }

  /**
   * Returns a superset of the positions in which the term with {@code termNumber} directly follows
   * the lead, or else directly precedes it. Returns null if they are not stored.
   */
  public @Nullable PositionSet openAdjacentPositions(int termNumber, boolean followsLead) {
    return openSubset(termNumber, followsLead ? Subset.FOLLOWING : Subset.PRECEDING);
  }

  private @Nullable SetTable findKeywordTable() {
    return termTable == null || location.size < MIN_EXTENDED_SIZE
        ? null
        : termTable.createNext(field.getKeywordCount(), location.getPrecision(1));
  }

  private @Nullable PositionSet openSubset(int termNumber, Subset subset) {
    SetTable keywordTable = findKeywordTable();
    if (termTable == null || keywordTable == null) {
      return null;
    }
    SetTable table =
        keywordTable.createNext(termTable.keyCount() * Subset.COUNT, location.getPrecision(2));
    PositionSet set = openSet(table, Subset.computeKey(termNumber, subset.ordinal()));
    return set.getSize() > 0 || openSet(termTable, termNumber).getSize() >= MIN_SUBDIVIDED_SIZE
        ? set
        : null;
  }

  private PositionSet openSet(SetTable table, int key) {
    return openSet(table, key, directory.get(table.findBlock(key)));
  }

  /** Opens the set of {@code key}, given its entry in the directory. */
  private PositionSet openSet(@Nullable SetTable table, int key, int offset) {
    if (offset == 0) {
      return PositionSet.createEmpty(file);
    }
    return table == null
        ? new PositionSet(file, location.offset + offset, location.size)
        : table.openSet(file, location.offset, offset, key, location.size);
  }
}
