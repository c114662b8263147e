package com.kavra.search.engine.column;

import static com.kavra.search.engine.column.VersionedArray.ABSENT;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;

/**
 * The values of one numeric, date or boolean field in one leaf, as the writer thread sees them.
 *
 * <p>A document with one value keeps it in a flat array, where {@link #update} overwrites it. Other
 * values (those in JSON arrays, and {@code Long.MIN_VALUE}) are immutable overflow values. Block
 * bounds only widen, so they hold for every snapshot.
 *
 * <p>In a segment where few documents have the field, the arrays have entries only for those, and
 * one pair of bounds covers them all. Whether an update is applied in place does not depend on
 * that.
 *
 * <p>An updated value also has a 4-bit literal format, which says how to write it into the source.
 */
public final class MutableColumn {
  /** The base 2 logarithm of the number of documents that share a minimum and a maximum. */
  public static final int BLOCK_SHIFT = 6;

  /** The literal format of a value that was not updated, so that the stored source is current. */
  public static final int UNCHANGED = 0;

  /** The objects of an empty column. */
  private static final int OVERHEAD_BYTES = 384;

  private static final int FORMAT_BITS = 4;
  private static final int FORMAT_MASK = (1 << FORMAT_BITS) - 1;
  private static final int FORMATS_PER_WORD = Long.SIZE / FORMAT_BITS;
  private static final int FORMAT_BLOCK_SHIFT = 4;

  /** Null if the entry of each document is its number. */
  private final @Nullable SparseDocuments sparseDocuments;

  private final VersionedArray flatValues;
  private final VersionedArray literalFormats;
  private volatile OverflowValues overflow = OverflowValues.EMPTY;

  /** The minimum of block b is at 2b and its maximum at 2b + 1. */
  private volatile long[] bounds = new long[0];

  // The bounds of all values. A snapshot orders the changes that its readers must see.
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;

  /** Every live document below this number has a value. */
  private volatile int densePrefixLength;

  private final ColumnIndexSlot<ValueIndex> valueIndex;
  private final ColumnIndexSlot<RangeIndex> rangeIndex;

  /** Null until a search asks for it. */
  private final AtomicReference<@Nullable UpdateLog> updateLog = new AtomicReference<>();

  private MutableColumn(UndoLog undoLog, @Nullable SparseDocuments sparseDocuments, int capacity) {
    this.sparseDocuments = sparseDocuments;
    flatValues = new VersionedArray(undoLog, BLOCK_SHIFT, ABSENT);
    literalFormats = new VersionedArray(undoLog, FORMAT_BLOCK_SHIFT, 0);
    flatValues.ensureCapacity(capacity);
    valueIndex =
        new ColumnIndexSlot<>(documentCount -> new ValueIndex(createEntries(documentCount)));
    rangeIndex = new ColumnIndexSlot<>(documentCount -> new RangeIndex(flatValues, documentCount));
  }

  /** Returns an empty column with room for {@code capacity} documents, which grows for more. */
  public static MutableColumn createDense(UndoLog undoLog, int capacity) {
    return new MutableColumn(undoLog, null, capacity);
  }

  /** Returns an empty column in which only {@code documents} can have values. */
  static MutableColumn createSparse(UndoLog undoLog, SparseDocuments documents) {
    return new MutableColumn(undoLog, documents, documents.documents().length);
  }

  /** Adds the only value of a new document. Documents are added in increasing order. */
  public void addFlatValue(int document, long value) {
    if (value == ABSENT) {
      addOverflowValues(document, new long[] {value}, 1);
      return;
    }
    widenBounds(document, value);
    flatValues.initialize(findEntry(document), value);
    extendDensePrefix(document);
  }

  /** Adds all values of a new document, which cannot be updated in place afterwards. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  public void addOverflowValues(int document, long[] values, int valueCount) {
    for (int i = 0; i < valueCount; i++) {
      widenBounds(document, values[i]);
    }
    overflow = overflow.append(document, values, valueCount);
    extendDensePrefix(document);
  }

  /** Records that the next document is not live, so the column stays dense without its value. */
  void skipDeadDocument(int document) {
    extendDensePrefix(document);
  }

  /**
   * Returns the value in the flat array as of {@code version}, or {@link VersionedArray#ABSENT}.
   */
  public long getFlatValue(int document, long version) {
    return flatValues.get(findEntry(document), version);
  }

  /** Returns the literal format as of {@code version}. */
  public int getLiteralFormat(int document, long version) {
    int entry = findEntry(document);
    long word = literalFormats.get(entry / FORMATS_PER_WORD, version);
    return (int) (word >>> (entry * FORMAT_BITS)) & FORMAT_MASK;
  }

  /** Returns whether the value or its literal format differs from that at {@code version}. */
  boolean hasChangedSince(int document, long version) {
    int format = getLiteralFormat(document, VersionedArray.LATEST);
    return format != UNCHANGED
        && (format != getLiteralFormat(document, version)
            || getFlatValue(document, VersionedArray.LATEST) != getFlatValue(document, version));
  }

  /** Loads what {@link #update} reads into the processor's cache. The result has no meaning. */
  public long touch(int document) {
    if (sparseDocuments != null) {
      return 0;
    }
    long[] currentBounds = bounds;
    int index = (document >>> BLOCK_SHIFT) * 2;
    return flatValues.touch(document)
        + literalFormats.get(document / FORMATS_PER_WORD)
        + (index < currentBounds.length ? currentBounds[index] : 0);
  }

  /** Loads the literal format into the processor's cache. The result has no meaning. */
  long touchLiteralFormat(int document) {
    return sparseDocuments != null ? 0 : literalFormats.touch(document / FORMATS_PER_WORD);
  }

  /** Loads a value that was updated into the processor's cache, after its literal format. */
  long touchUpdatedValue(int document) {
    if (sparseDocuments != null) {
      return 0;
    }
    // Any other document loads entry 0, so that no branch is mispredicted.
    int updatedMask = -getLiteralFormat(document, VersionedArray.LATEST) >> (Integer.SIZE - 1);
    return flatValues.touch(document & updatedMask);
  }

  /** Replaces the flat value of a document that has one. */
  public void update(int document, long value, int literalFormat) {
    widenBounds(document, value);
    int entry = findEntry(document);
    flatValues.set(entry, value);
    literalFormats.set(entry / FORMATS_PER_WORD, computeFormatWord(entry, literalFormat));
    // Either this thread sees a new index, or the thread that builds it sees this value.
    VarHandle.fullFence();
    recordUpdate(document, value);
  }

  /** Like {@link #update}, for a column that no snapshot reads yet. */
  void overwrite(int document, long value, int literalFormat) {
    widenBounds(document, value);
    flatValues.initialize(findEntry(document), value);
    initializeLiteralFormat(document, literalFormat);
    recordUpdate(document, value);
  }

  private void recordUpdate(int document, long value) {
    valueIndex.recordUpdate(document, value);
    rangeIndex.recordUpdate(document, value);
    UpdateLog log = updateLog.get();
    if (log != null) {
      log.append(document, value);
    }
  }

  /** Sets a literal format in a column that no snapshot reads yet. */
  void initializeLiteralFormat(int document, int literalFormat) {
    if (literalFormat != UNCHANGED) {
      int entry = findEntry(document);
      literalFormats.initialize(entry / FORMATS_PER_WORD, computeFormatWord(entry, literalFormat));
    }
  }

  /**
   * Returns the values as of log position {@code version}.
   *
   * @param liveDocumentLimit a number that all live documents are below
   */
  public NumericColumn openReader(long version, int liveDocumentLimit) {
    return new NumericColumn(
        this,
        version,
        flatValues.openReader(version),
        sparseDocuments,
        overflow,
        bounds,
        densePrefixLength >= liveDocumentLimit);
  }

  /**
   * Returns a copy of the latest state in another encoding. {@code overflowEncoder} receives the
   * values of one document.
   */
  MutableColumn reencodeValues(
      UndoLog undoLog,
      int documentCount,
      LongUnaryOperator encoder,
      UnaryOperator<long[]> overflowEncoder) {
    MutableColumn copy =
        sparseDocuments == null
            ? createDense(undoLog, Math.min(documentCount, getEntryCount()))
            : createSparse(undoLog, sparseDocuments);
    NumericColumn values = openReader(VersionedArray.LATEST, documentCount);
    for (int document = findNextCandidate(0);
        document < documentCount;
        document = findNextCandidate(document + 1)) {
      long value = getFlatValue(document, VersionedArray.LATEST);
      if (value != ABSENT) {
        copy.addFlatValue(document, encoder.applyAsLong(value));
        copy.initializeLiteralFormat(document, getLiteralFormat(document, VersionedArray.LATEST));
      } else if (values.hasValue(document)) {
        long[] overflowValues = overflowEncoder.apply(values.getValues(document));
        copy.addOverflowValues(document, overflowValues, overflowValues.length);
      }
    }
    copy.densePrefixLength = densePrefixLength;
    return copy;
  }

  /** Returns a document from {@code document} on, before which none has a value. Thread-safe. */
  int findNextCandidate(int document) {
    return sparseDocuments == null ? document : sparseDocuments.findNextDocument(document);
  }

  /**
   * Builds the indexes that searches use on any of {@code sources}, before snapshots read this
   * column.
   */
  void buildIndexesOf(List<MutableColumn> sources, int documentCount) {
    if (sources.stream().anyMatch(source -> source.valueIndex.isInUse())) {
      valueIndex.buildIndex(documentCount);
    }
    if (sparseDocuments == null
        && overflow.documentCount() == 0
        && sources.stream().anyMatch(source -> source.rangeIndex.isInUse())) {
      rangeIndex.buildIndex(documentCount);
    }
  }

  void discardIndexes() {
    valueIndex.discardIndex();
    rangeIndex.discardIndex();
    updateLog.set(null);
  }

  /**
   * Returns an upper bound of the documents that have a value, which follows the allocated size.
   */
  int getEntryCount() {
    return flatValues.openReader(VersionedArray.LATEST).getCapacity() + overflow.documentCount();
  }

  long getMinimum() {
    return minimum;
  }

  long getMaximum() {
    return maximum;
  }

  ColumnIndexSlot<ValueIndex> getValueIndex() {
    return valueIndex;
  }

  ColumnIndexSlot<RangeIndex> getRangeIndex() {
    return rangeIndex;
  }

  /** Returns the log of this column's updates, which the first call starts. Thread-safe. */
  UpdateLog obtainUpdateLog(int documentCount) {
    UpdateLog log = updateLog.get();
    if (log != null) {
      return log;
    }
    UpdateLog created = new UpdateLog(flatValues, documentCount);
    return requireNonNullElse(updateLog.compareAndExchange(null, created), created);
  }

  long getIndexBytes() {
    UpdateLog log = updateLog.get();
    return valueIndex.getMemoryBytes()
        + rangeIndex.getMemoryBytes()
        + (log == null ? 0 : log.getMemoryBytes());
  }

  long getWideningBytes() {
    return flatValues.getWideningBytes();
  }

  public long getMemoryBytes() {
    return OVERHEAD_BYTES
        + getIndexBytes()
        + flatValues.getMemoryBytes()
        + literalFormats.getMemoryBytes()
        + overflow.getMemoryBytes()
        + (sparseDocuments == null ? 0 : (long) sparseDocuments.documents().length * Integer.BYTES)
        + (long) bounds.length * Long.BYTES;
  }

  /** Writes the first {@code documentCount} documents as of log position {@code version}. */
  void writeTo(DataOutput output, int documentCount, long version) throws IOException {
    output.writeByte((byte) (sparseDocuments == null ? 0 : 1));
    if (sparseDocuments != null) {
      sparseDocuments.writeTo(output);
    }
    output.writeVInt(Math.min(densePrefixLength, documentCount));
    VersionedArrayCodec.write(output, flatValues, documentCount, version);
    VersionedArrayCodec.write(
        output, literalFormats, Math.ceilDiv(documentCount, FORMATS_PER_WORD), version);
    overflow.writeTo(output, documentCount);
  }

  /** Inverts {@link #writeTo}. */
  static MutableColumn readFrom(DataInput input, UndoLog undoLog) throws IOException {
    MutableColumn column =
        input.readByte() == 0
            ? createDense(undoLog, 0)
            : createSparse(undoLog, SparseDocuments.readFrom(input));
    column.readValues(input);
    return column;
  }

  /**
   * Skips the output of {@link #writeTo}, and returns about the heap that reading it would take.
   */
  static long measureStored(DataInput input, boolean isWidenedLater) throws IOException {
    long sparseCount =
        input.readByte() == 0 ? 0 : SparseDocuments.readFrom(input).documents().length;
    int _ = input.readVInt();
    return OVERHEAD_BYTES
        + sparseCount * Integer.BYTES
        + VersionedArrayCodec.measureStored(input, isWidenedLater)
        + VersionedArrayCodec.measureStored(input, false)
        + OverflowValues.measureStored(input);
  }

  private void readValues(DataInput input) throws IOException {
    densePrefixLength = input.readVInt();
    VersionedArrayCodec.read(input, flatValues);
    VersionedArrayCodec.read(input, literalFormats);
    OverflowValues storedOverflow = OverflowValues.readFrom(input);
    overflow = storedOverflow;
    widenBoundsToFlatValues();
    for (int entry = 0; entry < storedOverflow.documentCount(); entry++) {
      for (int i = storedOverflow.getStart(entry); i < storedOverflow.getStart(entry + 1); i++) {
        widenBounds(storedOverflow.documents()[entry], storedOverflow.getValue(i));
      }
    }
  }

  /** Works by block, because the JIT compiled a loop over all entries without a safepoint poll. */
  private void widenBoundsToFlatValues() {
    VersionedArray.Reader reader = flatValues.openReader(VersionedArray.LATEST);
    long[] values = new long[1 << BLOCK_SHIFT];
    for (int start = 0; start < reader.getCapacity(); start += values.length) {
      reader.readBlock(start >>> BLOCK_SHIFT, values);
      long blockMinimum = Long.MAX_VALUE;
      long blockMaximum = ABSENT;
      for (long value : values) {
        blockMinimum = Math.min(blockMinimum, value == ABSENT ? Long.MAX_VALUE : value);
        blockMaximum = Math.max(blockMaximum, value);
      }
      if (blockMaximum != ABSENT) {
        widenBounds(start, blockMinimum);
        widenBounds(start, blockMaximum);
      }
    }
  }

  private ColumnEntries createEntries(int documentCount) {
    int flatCount = sparseDocuments == null ? documentCount : sparseDocuments.documents().length;
    return new ColumnEntries(flatValues, flatCount, sparseDocuments, overflow);
  }

  private int findEntry(int document) {
    return sparseDocuments == null ? document : sparseDocuments.findEntry(document);
  }

  private long computeFormatWord(int entry, int literalFormat) {
    int shift = entry * FORMAT_BITS;
    long word = literalFormats.get(entry / FORMATS_PER_WORD);
    return (word & ~((long) FORMAT_MASK << shift)) | (long) literalFormat << shift;
  }

  private void extendDensePrefix(int document) {
    if (densePrefixLength == document) {
      densePrefixLength = document + 1;
    }
  }

  private void widenBounds(int document, long value) {
    int index = sparseDocuments == null ? (document >>> BLOCK_SHIFT) * 2 : 0;
    long[] current = bounds;
    if (index >= current.length) {
      current = growBounds(current, index + 2);
    }
    if (value < current[index]) {
      current[index] = value;
      minimum = Math.min(minimum, value);
    }
    if (value > current[index + 1]) {
      current[index + 1] = value;
      maximum = Math.max(maximum, value);
    }
  }

  private long[] growBounds(long[] current, int minimumLength) {
    long[] grown = Arrays.copyOf(current, Math.max(minimumLength, current.length * 2));
    for (int i = current.length; i < grown.length; i += 2) {
      grown[i] = Long.MAX_VALUE;
      grown[i + 1] = Long.MIN_VALUE;
    }
    bounds = grown;
    return grown;
  }
}
