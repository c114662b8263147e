package com.kavra.search.engine.column;

import static com.kavra.search.engine.column.VersionedArray.LATEST;
import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.parallel.StepRunner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;

/**
 * Everything about a leaf's documents that can change: status, version, {@code _seq_no}, column
 * values and the edits of their sources. One thread writes: the one that builds the leaf, and after
 * that the shard's writer. Any thread may read, as of the {@code version} (an {@link UndoLog}
 * position) of an open snapshot.
 */
public final class LeafColumns {
  private static final int END_OF_COLUMNS = -1;

  /** Ends the columns instead, if an {@link UpdateSection} follows. */
  private static final int START_OF_UPDATES = -2;

  /** By document, how its JSON differs from its stored record. See {@code SourceEdits}. */
  final VersionedReferences<byte[]> sourceEdits;

  private final UndoLog undoLog;
  private final VersionedBits liveDocuments;
  private final VersionedBits tombstones;

  /** The version of document d is at 2d and its sequence number at 2d + 1: one cache line. */
  private final VersionedArray revisions;

  private volatile @Nullable MutableColumn[] columnsByOrdinal = new MutableColumn[0];

  /** No document below this number was ever a tombstone, which spares a lookup of its bit. */
  private int firstTombstone;

  /** Whether a column has keywords. A snapshot orders the change that its readers must see. */
  private boolean hasKeywords;

  private int liveCount;
  private int tombstoneCount;

  /** Creates empty columns that grow as documents are added. */
  public LeafColumns(UndoLog undoLog) {
    this(undoLog, 0, 0);
  }

  /** Creates empty columns for a segment, whose tombstones start at {@code liveDocumentLimit}. */
  LeafColumns(UndoLog undoLog, int documentCount, int liveDocumentLimit) {
    firstTombstone = liveDocumentLimit;
    this.undoLog = undoLog;

    sourceEdits = new VersionedReferences<>(undoLog, LeafColumns::measureEdits);
    liveDocuments = new VersionedBits(undoLog);
    tombstones = new VersionedBits(undoLog);
    revisions = new VersionedArray(undoLog, MutableColumn.BLOCK_SHIFT, 0);
    revisions.ensureCapacity(Math.multiplyExact(documentCount, 2));
  }

  private LeafColumns(LeafColumns predecessor) {
    undoLog = predecessor.undoLog;
    sourceEdits = predecessor.sourceEdits;
    liveDocuments = predecessor.liveDocuments;
    tombstones = predecessor.tombstones;
    revisions = predecessor.revisions;
    columnsByOrdinal = predecessor.columnsByOrdinal;
    firstTombstone = predecessor.firstTombstone;
    hasKeywords = predecessor.hasKeywords;
    liveCount = predecessor.liveCount;
    tombstoneCount = predecessor.tombstoneCount;
  }

  /**
   * Returns columns that share everything with these but one field, whose values have passed
   * through {@code encoder}. Only the result may be changed afterwards. Open snapshots keep reading
   * these.
   *
   * @param isNested whether the column holds {@link ElementValues}
   */
  public LeafColumns reencodeColumn(
      int fieldOrdinal, boolean isNested, int documentCount, LongUnaryOperator encoder) {
    LeafColumns successor = new LeafColumns(this);
    successor.addColumn(
        fieldOrdinal,
        ColumnCopier.reencodeValues(
            requireNonNull(getColumn(fieldOrdinal)),
            undoLog,
            documentCount,
            encoder,
            values ->
                isNested
                    ? ElementValues.reencodeValues(values, encoder)
                    : Arrays.stream(values).map(encoder).toArray()));
    return successor;
  }

  public DocumentStatus getStatus(int document, long version) {
    if (liveDocuments.contains(document, version)) {
      return DocumentStatus.LIVE;
    }
    return document >= firstTombstone && tombstones.contains(document, version)
        ? DocumentStatus.TOMBSTONE
        : DocumentStatus.DEAD;
  }

  /** Changes the status of a document in a leaf that snapshots may read. */
  public void setStatus(int document, DocumentStatus status) {
    updateCounts(document, status);
    liveDocuments.set(document, status == DocumentStatus.LIVE);
    if (document >= firstTombstone) {
      tombstones.set(document, status == DocumentStatus.TOMBSTONE);
    }
  }

  /** Marks those of the 64 documents from {@code 64 * wordIndex} that have a bit as dead. */
  public void markDead(int wordIndex, long documentBits) {
    liveCount -= liveDocuments.clearAll(wordIndex, documentBits);
    tombstoneCount -= tombstones.clearAll(wordIndex, documentBits);
  }

  public long getDocumentVersion(int document, long version) {
    return revisions.get(document * 2, version);
  }

  public long getSequenceNumber(int document, long version) {
    return revisions.get(document * 2 + 1, version);
  }

  /** Changes the version and sequence number of a document that snapshots may read. */
  public void setRevision(int document, long documentVersion, long sequenceNumber) {
    revisions.set(document * 2, documentVersion);
    revisions.set(document * 2 + 1, sequenceNumber);
  }

  /** Sets the version and sequence number of a document that no snapshot reads yet. */
  public void initializeRevision(int document, long documentVersion, long sequenceNumber) {
    revisions.initialize(document * 2, documentVersion);
    revisions.initialize(document * 2 + 1, sequenceNumber);
  }

  /** Returns the edits of a document's stored source as of {@code version}, if it has any. */
  public byte @Nullable [] findSourceEdits(int document, long version) {
    return sourceEdits.get(document, version);
  }

  /** Replaces the source edits of a document that snapshots may read. */
  public void setSourceEdits(int document, byte @Nullable [] edits) {
    if (!Arrays.equals(edits, findSourceEdits(document, LATEST))) {
      sourceEdits.set(document, edits);
    }
  }

  /** Replaces all values of one field of a document that snapshots may read. */
  public void setValues(int document, int fieldOrdinal, UpdatedValues values) {
    setValues(document, fieldOrdinal, values, /* isPublished= */ true);
  }

  /** Like {@link #setValues(int, int, UpdatedValues)}, in columns that no snapshot reads yet. */
  void overwriteValues(int document, int fieldOrdinal, UpdatedValues values) {
    setValues(document, fieldOrdinal, values, /* isPublished= */ false);
  }

  private void setValues(
      int document, int fieldOrdinal, UpdatedValues values, boolean isPublished) {
    if (values instanceof UpdatedValues.Term && getColumn(fieldOrdinal) == null) {
      addColumn(fieldOrdinal, MutableColumn.createKeyword(undoLog, revisions.getCapacity() / 2));
    }
    getOrCreateColumn(fieldOrdinal).setValues(document, values, isPublished);
  }

  static long measureEdits(byte[] edits) {
    return 20L + edits.length;
  }

  /** Records that the next document is a tombstone, which needs no column values. */
  public void skipDocument(int document) {
    for (MutableColumn column : columnsByOrdinal) {
      if (column != null) {
        column.skipDeadDocument(document);
      }
    }
  }

  /** Loads what every write reads into the processor's cache. The result has no meaning. */
  public long touchRevision(int document) {
    return revisions.touch(document * 2) + liveDocuments.touch(document);
  }

  /** Loads what splicing reads first into the processor's cache. The result has no meaning. */
  public long touchLiteralFormats(int document) {
    long sum = 0;
    for (MutableColumn column : columnsByOrdinal) {
      sum += column == null ? 0 : column.touchLiteralFormat(document);
    }
    return sum;
  }

  /** Loads what splicing reads after {@link #touchLiteralFormats}. The result has no meaning. */
  public long touchUpdatedValues(int document) {
    long sum = 0;
    for (MutableColumn column : columnsByOrdinal) {
      sum += column == null ? 0 : column.touchUpdatedValue(document);
    }
    return sum;
  }

  /** Returns false only if {@code document} is the same as at log position {@code version}. */
  public boolean mayHaveChangedSince(int document, long version) {
    if (revisions.hasBlockChangedSince(document * 2, version)
        || getStatus(document, version) != getStatus(document, LATEST)) {
      return true;
    }
    // A move's entry of version 3 can change a value and keep the revision.
    for (MutableColumn column : columnsByOrdinal) {
      if (column != null && column.hasChangedSince(document, version)) {
        return true;
      }
    }
    return false;
  }

  public VersionedBits getLiveDocuments() {
    return liveDocuments;
  }

  public VersionedBits getTombstones() {
    return tombstones;
  }

  /** Returns whether a keyword was updated in place. */
  public boolean hasKeywords() {
    return hasKeywords;
  }

  public int getLiveCount() {
    return liveCount;
  }

  public int getTombstoneCount() {
    return tombstoneCount;
  }

  /** Returns one more than the highest field ordinal that has a column. */
  int getOrdinalLimit() {
    return columnsByOrdinal.length;
  }

  public @Nullable MutableColumn getColumn(int fieldOrdinal) {
    @Nullable MutableColumn[] columns = columnsByOrdinal;
    return fieldOrdinal < columns.length ? columns[fieldOrdinal] : null;
  }

  /** Returns the column of a field, which is created without any entry if it is missing. */
  public MutableColumn getOrCreateColumn(int fieldOrdinal) {
    MutableColumn column = getColumn(fieldOrdinal);
    if (column == null) {
      column = MutableColumn.createDense(undoLog, 0);
      addColumn(fieldOrdinal, column);
    }
    return column;
  }

  void addColumn(int fieldOrdinal, MutableColumn column) {
    @Nullable MutableColumn[] columns =
        Arrays.copyOf(columnsByOrdinal, Math.max(getOrdinalLimit(), fieldOrdinal + 1));
    columns[fieldOrdinal] = column;
    hasKeywords |= column.hasKeywords();
    columnsByOrdinal = columns;
  }

  /**
   * Builds the column indexes that searches use on {@code sources}, so that they need not do
   * without them when these unpublished columns replace the sources.
   */
  public void buildIndexesOf(List<LeafColumns> sources, int documentCount, StepRunner runner) {
    List<Runnable> steps = new ArrayList<>();
    for (int ordinal = 0; ordinal < getOrdinalLimit(); ordinal++) {
      int fieldOrdinal = ordinal;
      MutableColumn column = getColumn(ordinal);
      if (column != null) {
        steps.add(
            () ->
                column.buildIndexesOf(
                    sources.stream()
                        .map(source -> source.getColumn(fieldOrdinal))
                        .filter(Objects::nonNull)
                        .toList(),
                    documentCount));
      }
    }
    runner.runAll(steps);
  }

  /** Frees the column indexes that searches have built. Writer thread only. */
  public void discardIndexes() {
    for (MutableColumn column : columnsByOrdinal) {
      if (column != null) {
        column.discardIndexes();
      }
    }
  }

  /** Copies the latest state of a document that {@link ColumnMerger} copied earlier. */
  public void refreshDocument(LeafColumns source, int sourceDocument, int document) {
    copyDocumentState(source, LATEST, sourceDocument, document);
    for (int ordinal = 0; ordinal < source.getOrdinalLimit(); ordinal++) {
      MutableColumn column = source.getColumn(ordinal);
      UpdatedValues values =
          column == null ? null : column.findUpdatedValues(sourceDocument, LATEST);
      if (values != null) {
        overwriteValues(document, ordinal, values);
      }
    }
  }

  /** Returns the part of {@link #getMemoryBytes} that {@link #discardIndexes} frees. */
  public long getIndexBytes() {
    long totalBytes = 0;
    for (MutableColumn column : columnsByOrdinal) {
      totalBytes += column == null ? 0 : column.getIndexBytes();
    }
    return totalBytes;
  }

  /** Returns the heap that values of 8 bytes would add to the revisions and the accepted fields. */
  public long getWideningBytes(IntPredicate fieldOrdinalFilter) {
    long totalBytes = revisions.getWideningBytes();
    for (int ordinal = 0; ordinal < getOrdinalLimit(); ordinal++) {
      MutableColumn column = getColumn(ordinal);
      totalBytes +=
          column != null && fieldOrdinalFilter.test(ordinal) ? column.getWideningBytes() : 0;
    }
    return totalBytes;
  }

  public long getMemoryBytes() {
    long totalBytes =
        liveDocuments.getMemoryBytes()
            + tombstones.getMemoryBytes()
            + revisions.getMemoryBytes()
            + sourceEdits.getMemoryBytes();
    for (MutableColumn column : columnsByOrdinal) {
      totalBytes += column == null ? 0 : column.getMemoryBytes();
    }
    return totalBytes;
  }

  /** Writes the first {@code documentCount} documents as of log position {@code version}. */
  public void writeTo(DataOutput output, int documentCount, long version) throws IOException {
    output.writeVInt(documentCount);
    liveDocuments.writeTo(output, documentCount, version);
    tombstones.writeTo(output, documentCount, version);
    VersionedArrayCodec.write(output, revisions, documentCount * 2, version);
    for (int ordinal = 0; ordinal < getOrdinalLimit(); ordinal++) {
      MutableColumn column = getColumn(ordinal);
      if (column != null) {
        output.writeZInt(ordinal);
        ColumnCodec.writeColumn(output, column, documentCount, version);
      }
    }
    boolean hasUpdates = UpdateSection.isRequired(this);
    output.writeZInt(hasUpdates ? START_OF_UPDATES : END_OF_COLUMNS);
    if (hasUpdates) {
      UpdateSection.writeSection(output, this, documentCount, version);
    }
  }

  /** Inverts {@link #writeTo}. The result takes no new document. */
  public static LeafColumns readFrom(DataInput input, UndoLog undoLog) throws IOException {
    int documentCount = input.readVInt();
    LeafColumns columns = new LeafColumns(undoLog);
    columns.liveCount = columns.liveDocuments.readFrom(input, documentCount);
    columns.tombstoneCount = columns.tombstones.readFrom(input, documentCount);
    int firstTombstone = columns.tombstones.findNext(0, documentCount);
    columns.firstTombstone = firstTombstone < 0 ? documentCount : firstTombstone;
    VersionedArrayCodec.read(input, columns.revisions);
    int ordinal = input.readZInt();
    for (; ordinal >= 0; ordinal = input.readZInt()) {
      columns.addColumn(ordinal, ColumnCodec.readColumn(input, undoLog));
    }
    if (ordinal == START_OF_UPDATES) {
      UpdateSection.readSection(input, columns);
    }
    return columns;
  }

  /** Completes the result of {@link #readFrom} with the file of its segment, if that has one. */
  public void attachStoredColumns(@Nullable StoredColumnsFile file) throws IOException {
    for (int ordinal = 0; ordinal < getOrdinalLimit(); ordinal++) {
      MutableColumn column = getColumn(ordinal);
      if (column != null && column.isStored()) {
        StoredColumn stored = file == null ? null : file.findColumn(ordinal);
        if (stored == null) {
          throw new CorruptIndexException(
              "the segment lacks the values of field ordinal " + ordinal,
              StoredColumnsFile.EXTENSION);
        }
        column.attachStoredColumn(stored);
      }
    }
  }

  /** Returns about the heap that {@link #readFrom} would take, without allocating it. */
  public static long measureStored(DataInput input, ColumnDelta.Widening widening)
      throws IOException {
    int _ = input.readVInt();
    // The live documents, the tombstones and the revisions.
    long totalBytes =
        VersionedArrayCodec.measureStored(input, false)
            + VersionedArrayCodec.measureStored(input, false)
            + VersionedArrayCodec.measureStored(input, widening.hasWideRevision());
    int ordinal = input.readZInt();
    for (; ordinal >= 0; ordinal = input.readZInt()) {
      totalBytes += ColumnCodec.measureColumn(input, widening.ordinals().get(ordinal));
    }
    return totalBytes
        + (ordinal == START_OF_UPDATES ? UpdateSection.measureSection(input) : 0)
        + widening.addedBytes();
  }

  /** Sets the status of a document in columns that no snapshot reads yet. */
  void initializeStatus(int document, DocumentStatus status) {
    updateCounts(document, status);
    liveDocuments.initialize(document, status == DocumentStatus.LIVE);
    tombstones.initialize(document, status == DocumentStatus.TOMBSTONE);
  }

  private void updateCounts(int document, DocumentStatus status) {
    DocumentStatus previous = getStatus(document, LATEST);
    liveCount +=
        (status == DocumentStatus.LIVE ? 1 : 0) - (previous == DocumentStatus.LIVE ? 1 : 0);
    tombstoneCount +=
        (status == DocumentStatus.TOMBSTONE ? 1 : 0)
            - (previous == DocumentStatus.TOMBSTONE ? 1 : 0);
  }

  /** Copies the status, the revision and the source edits. */
  void copyDocumentState(LeafColumns source, long version, int sourceDocument, int document) {
    sourceEdits.initialize(document, source.findSourceEdits(sourceDocument, version));
    initializeStatus(document, source.getStatus(sourceDocument, version));
    initializeRevision(
        document,
        source.getDocumentVersion(sourceDocument, version),
        source.getSequenceNumber(sourceDocument, version));
  }
}
