package com.kavra.search.engine.column;

import static com.kavra.search.engine.column.VersionedArray.ABSENT;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The values of one numeric, date or boolean field in one leaf, as the writer thread sees them.
 *
 * <p>A document with one value keeps it in a flat array, where {@link #update} overwrites it. Other
 * values (those in JSON arrays, and {@code Long.MIN_VALUE}) are immutable overflow values. An
 * update that the flat array cannot hold goes to the {@link ColumnOverrides}. Block bounds only
 * widen, so they hold for every snapshot.
 *
 * <p>A keyword field has a column once it is updated in place, of {@link KeywordDictionary} codes.
 *
 * <p>In a segment where few documents have the field, the arrays have entries only for those, and
 * one pair of bounds covers them all. Whether an update is applied in place does not depend on
 * that.
 *
 * <p>From feature version 6, a segment's sparse and nested columns and short lists are a {@link
 * StoredColumn}. Such a column has empty arrays, and all its updates are overrides.
 *
 * <p>An updated value also has a 4-bit literal format, which says how to write it into the source.
 */
public final class MutableColumn {
  /** The base 2 logarithm of the number of documents that share a minimum and a maximum. */
  public static final int BLOCK_SHIFT = 6;

  /** The literal format of a value that was not updated, so that the stored source is current. */
  public static final int UNCHANGED = 0;

  /** The objects of an empty column. */
  static final int OVERHEAD_BYTES = 384;

  /** An update may grow a flat array to twice its size, and this many entries more. */
  private static final int MAX_ADDED_ENTRY_COUNT = 4096;

  /** An index of a stored column is on the heap, and may take this many entries. */
  private static final long MAX_INDEXED_STORED_COUNT = Runtime.getRuntime().maxMemory() / 128;

  final VersionedArray flatValues;
  final LiteralFormatArray literalFormats;

  private final UndoLog undoLog;
  private final @Nullable KeywordDictionary dictionary;

  /** Null until an update needs them. A document that has an override has no flat value. */
  private volatile @Nullable ColumnOverrides overrides;

  /** False while no document has a literal format or an override. Ordered like the bounds. */
  private boolean hasUpdates;

  /** Null if the entry of each document is its number. */
  private final @Nullable SparseDocuments sparseDocuments;

  private volatile OverflowValues overflow = OverflowValues.EMPTY;
  private final ColumnBounds bounds;
  private final boolean isStored;

  /** Set before any snapshot reads the column, if it {@link #isStored}. */
  private @Nullable StoredColumn stored;

  /** Every live document below this number has a value. */
  private volatile int densePrefixLength;

  private final ColumnIndexSlot<ValueIndex> valueIndex;
  private final ColumnIndexSlot<RangeIndex> rangeIndex;

  /** Null until a search asks for it. */
  private final AtomicReference<@Nullable UpdateLog> updateLog = new AtomicReference<>();

  private MutableColumn(
      UndoLog undoLog,
      @Nullable SparseDocuments sparseDocuments,
      @Nullable KeywordDictionary dictionary,
      int capacity,
      boolean isStored) {
    this.undoLog = undoLog;
    this.dictionary = dictionary;
    this.sparseDocuments = sparseDocuments;
    this.isStored = isStored;
    bounds = new ColumnBounds(/* hasBlocks= */ sparseDocuments == null && !isStored);
    flatValues = new VersionedArray(undoLog, BLOCK_SHIFT, ABSENT);
    literalFormats = new LiteralFormatArray(undoLog);
    flatValues.ensureCapacity(capacity);
    bounds.ensureCapacity(capacity);
    valueIndex =
        new ColumnIndexSlot<>(
            documentCount -> new ValueIndex(createEntries(documentCount), this::findOverrides));
    rangeIndex =
        new ColumnIndexSlot<>(
            documentCount ->
                new RangeIndex(
                    flatValues,
                    stored == null ? flatValues::get : stored.openReader()::getFlatValue,
                    documentCount));
  }

  /** Returns an empty column with room for {@code capacity} documents, which grows for more. */
  public static MutableColumn createDense(UndoLog undoLog, int capacity) {
    return new MutableColumn(undoLog, null, null, capacity, /* isStored= */ false);
  }

  /** Like {@link #createDense}, for a keyword field. */
  static MutableColumn createKeyword(UndoLog undoLog, int capacity) {
    return new MutableColumn(
        undoLog, null, new KeywordDictionary(), capacity, /* isStored= */ false);
  }

  static MutableColumn createKeyword(UndoLog undoLog, KeywordDictionary dictionary) {
    return new MutableColumn(undoLog, null, dictionary, 0, /* isStored= */ false);
  }

  /** Returns an empty column in which only {@code documents} can have values. */
  static MutableColumn createSparse(UndoLog undoLog, SparseDocuments documents) {
    return new MutableColumn(
        undoLog, documents, null, documents.documents().length, /* isStored= */ false);
  }

  /** Returns a column that takes updates at once, and is read after {@link #attachStoredColumn}. */
  static MutableColumn createStored(UndoLog undoLog, int densePrefixLength) {
    MutableColumn column = new MutableColumn(undoLog, null, null, 0, /* isStored= */ true);
    column.initializeDensePrefix(densePrefixLength);
    return column;
  }

  void attachStoredColumn(StoredColumn values) {
    stored = values;
    bounds.addValue(0, values.getMinimum());
    bounds.addValue(0, values.getMaximum());
  }

  /** Completes a column whose flat values and literal formats were read from a checkpoint. */
  void finishLoading(OverflowValues loadedOverflow) {
    hasUpdates = !literalFormats.isEmpty();
    overflow = loadedOverflow;
    bounds.addFlatValues(flatValues);
    bounds.addOverflowValues(loadedOverflow);
  }

  /** Adds the only value of a new document. Documents are added in increasing order. */
  public void addFlatValue(int document, long value) {
    if (value == ABSENT) {
      addOverflowValues(document, new long[] {value}, 1);
      return;
    }
    bounds.addValue(document, value);
    flatValues.initialize(findEntry(document), value);
    extendDensePrefix(document);
  }

  /** Adds all values of a new document, which {@link #update} cannot replace. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  public void addOverflowValues(int document, long[] values, int valueCount) {
    for (int i = 0; i < valueCount; i++) {
      bounds.addValue(document, values[i]);
    }
    overflow = overflow.append(document, values, valueCount);
    extendDensePrefix(document);
  }

  /** Records that the next document is not live, so the column stays dense without its value. */
  void skipDeadDocument(int document) {
    extendDensePrefix(document);
  }

  /**
   * Returns the value as of {@code version} if it is one that {@link #update} can replace, and else
   * {@link VersionedArray#ABSENT}.
   */
  public long getFlatValue(int document, long version) {
    long value = flatValues.get(findEntry(document), version);
    if (value != ABSENT) {
      return value;
    }
    UpdatedValues override = findOverride(document, version);
    if (override == null) {
      return stored == null ? ABSENT : stored.openReader().getFlatValue(document);
    }
    return override instanceof UpdatedValues.Single single ? single.value() : ABSENT;
  }

  /** Returns the literal format of {@link #getFlatValue}, if that is not absent. */
  public int getLiteralFormat(int document, long version) {
    if (!hasUpdates) {
      return UNCHANGED;
    }
    UpdatedValues override = findOverride(document, version);
    if (override != null) {
      return override instanceof UpdatedValues.Single single ? single.literalFormat() : UNCHANGED;
    }
    return literalFormats.getFormat(findEntry(document), version);
  }

  /** Returns the values as of {@code version}, or null if only a merge or no one has set them. */
  @Nullable UpdatedValues findUpdatedValues(int document, long version) {
    UpdatedValues override = findOverride(document, version);
    int format = override == null ? getLiteralFormat(document, version) : UNCHANGED;
    if (format == UNCHANGED) {
      return override;
    }
    long value = getFlatValue(document, version);
    if (dictionary == null) {
      return new UpdatedValues.Single(value, format);
    }
    return value == ABSENT ? null : new UpdatedValues.Term(dictionary.decodeTerm(value));
  }

  @Nullable UpdatedValues findOverride(int document, long version) {
    ColumnOverrides current = overrides;
    return current == null ? null : current.entries.get(document, version);
  }

  @Nullable ColumnOverrides findOverrides() {
    return overrides;
  }

  /** Returns whether this is the column of a keyword field. */
  public boolean hasKeywords() {
    return dictionary != null;
  }

  @Nullable KeywordDictionary findDictionary() {
    return dictionary;
  }

  @Nullable SparseDocuments findSparseDocuments() {
    return sparseDocuments;
  }

  OverflowValues getOverflow() {
    return overflow;
  }

  boolean isStored() {
    return isStored;
  }

  @Nullable StoredColumn findStoredColumn() {
    return stored;
  }

  /**
   * Returns false only if no value was updated before the last change that this thread has seen.
   */
  boolean hasUpdates() {
    return hasUpdates;
  }

  int getDensePrefixLength() {
    return densePrefixLength;
  }

  void initializeDensePrefix(int length) {
    densePrefixLength = length;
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
    return sparseDocuments != null
        ? 0
        : flatValues.touch(document)
            + literalFormats.touchFormat(document)
            + bounds.touchBlock(document);
  }

  /** Loads the literal format into the processor's cache. The result has no meaning. */
  long touchLiteralFormat(int document) {
    return !hasUpdates || sparseDocuments != null ? 0 : literalFormats.touchFormat(document);
  }

  /** Loads a value that was updated into the processor's cache, after its literal format. */
  long touchUpdatedValue(int document) {
    if (!hasUpdates || sparseDocuments != null) {
      return 0;
    }
    // Any other document loads entry 0, so that no branch is mispredicted.
    int updatedMask = -getLiteralFormat(document, VersionedArray.LATEST) >> (Integer.SIZE - 1);
    return flatValues.touch(document & updatedMask);
  }

  /** Replaces the value of a document that has a {@link #getFlatValue}. */
  public void update(int document, long value, int literalFormat) {
    if (overrides == null && !isStored) {
      setFlatValue(document, value, literalFormat, /* isPublished= */ true);
    } else {
      setValues(document, new UpdatedValues.Single(value, literalFormat), /* isPublished= */ true);
    }
  }

  /**
   * Replaces all values of any document.
   *
   * @param isPublished whether snapshots may read this column
   */
  void setValues(int document, UpdatedValues values, boolean isPublished) {
    switch (values) {
      case UpdatedValues.Term(BytesRef term) ->
          setFlatValue(
              document,
              requireNonNull(dictionary).encodeTerm(term),
              UpdatedValues.Single.NONE.literalFormat(),
              isPublished);
      case UpdatedValues.Single(long value, int literalFormat) -> {
        boolean hasOtherValues =
            isStored
                || overflow.contains(document)
                || findOverride(document, VersionedArray.LATEST) != null;
        if (value == ABSENT && !hasOtherValues) {
          clearFlatValue(document, isPublished);
        } else if (!hasOtherValues && hasRoomForFlatValue(document)) {
          setFlatValue(document, value, literalFormat, isPublished);
        } else {
          setOverride(document, values, isPublished);
        }
      }
      case UpdatedValues.Multiple _ -> setOverride(document, values, isPublished);
    }
  }

  private boolean hasRoomForFlatValue(int document) {
    return sparseDocuments == null
        ? document < 2L * flatValues.getCapacity() + MAX_ADDED_ENTRY_COUNT
        : findEntry(document) < sparseDocuments.documents().length;
  }

  private void setOverride(int document, UpdatedValues values, boolean isPublished) {
    ColumnOverrides target = overrides;
    if (target == null) {
      target = new ColumnOverrides(undoLog);
      hasUpdates = true;
      overrides = target;
      rangeIndex.discardIndex();
      updateLog.set(null);
    }
    if (isPublished) {
      flatValues.announceChange();
    }
    target.setValues(document, values, isPublished);
    // As in storeEntry.
    VarHandle.fullFence();
    if (values instanceof UpdatedValues.Multiple multiple) {
      for (long value : multiple.values()) {
        recordOverride(document, value);
      }
    } else if (values instanceof UpdatedValues.Single single && single.value() != ABSENT) {
      recordOverride(document, single.value());
    } else {
      limitDensePrefix(document);
    }
    if (flatValues.get(findEntry(document)) != ABSENT) {
      storeEntry(document, ABSENT, UpdatedValues.Single.NONE.literalFormat(), isPublished);
    }
  }

  private void recordOverride(int document, long value) {
    bounds.addValue(document, value);
    valueIndex.recordUpdate(document, value);
  }

  private void clearFlatValue(int document, boolean isPublished) {
    if (flatValues.get(findEntry(document)) != ABSENT) {
      limitDensePrefix(document);
      storeEntry(document, ABSENT, UpdatedValues.Single.NONE.literalFormat(), isPublished);
      // The other indexes list a superset of the documents, so they need no removal.
      rangeIndex.recordUpdate(document, ABSENT);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  private void limitDensePrefix(int document) {
    densePrefixLength = Math.min(densePrefixLength, document);
  }

  private void storeEntry(int document, long value, int literalFormat, boolean isPublished) {
    int entry = findEntry(document);
    if (!hasUpdates) {
      // Written once, so that searches keep the cache line.
      hasUpdates = true;
    }
    if (isPublished) {
      flatValues.set(entry, value);
      literalFormats.setFormat(entry, literalFormat, /* isPublished= */ true);
      // Either this thread sees a new index, or the thread that builds it sees this value.
      VarHandle.fullFence();
    } else {
      flatValues.initialize(entry, value);
      literalFormats.setFormat(entry, literalFormat, /* isPublished= */ false);
    }
  }

  private void setFlatValue(int document, long value, int literalFormat, boolean isPublished) {
    bounds.addValue(document, value);
    storeEntry(document, value, literalFormat, isPublished);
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
      hasUpdates = true;
      literalFormats.setFormat(findEntry(document), literalFormat, /* isPublished= */ false);
    }
  }

  /**
   * Returns the values as of log position {@code version}.
   *
   * @param liveDocumentLimit a number that all live documents are below
   */
  public NumericColumn openReader(long version, int liveDocumentLimit) {
    ColumnOverrides currentOverrides = overrides;
    return new NumericColumn(
        this,
        version,
        flatValues.openReader(version),
        sparseDocuments,
        overflow,
        bounds.getBlockBounds(),
        densePrefixLength >= liveDocumentLimit,
        currentOverrides == null ? null : currentOverrides.openReader(version));
  }

  /** Like {@link #openReader}, if this column {@link #hasKeywords}. */
  public UpdatedKeywords openKeywords(long version, int liveDocumentLimit) {
    return new UpdatedKeywords(
        openReader(version, liveDocumentLimit), requireNonNull(dictionary).listTerms());
  }

  /**
   * Returns a document from {@code document} on, before which none has a value on the heap.
   * Thread-safe.
   */
  int findNextHeapCandidate(int document) {
    if (sparseDocuments == null && !isStored) {
      return document;
    }
    ColumnOverrides current = overrides;
    int member =
        sparseDocuments == null ? Integer.MAX_VALUE : sparseDocuments.findNextDocument(document);
    return current == null || member == document
        ? member
        : current.entries.findNextDocument(document, member);
  }

  /** Returns whether an index of all values fits the heap. */
  boolean allowsValueIndex() {
    return stored == null
        || (stored instanceof StoredValues values
            && values.getValueCount() <= MAX_INDEXED_STORED_COUNT);
  }

  /** Returns whether an index with an entry for every document is worth its heap. */
  boolean allowsDenseIndex() {
    if (stored instanceof StoredValues values) {
      return allowsValueIndex()
          && values.getValueCount()
              >= Math.ceilDiv(values.layout().documentCount(), ColumnMerger.SPARSE_DIVISOR);
    }
    return sparseDocuments == null && stored == null;
  }

  /**
   * Builds the indexes that searches use on any of {@code sources}, before snapshots read this
   * column.
   */
  void buildIndexesOf(List<MutableColumn> sources, int documentCount) {
    if (allowsValueIndex() && sources.stream().anyMatch(source -> source.valueIndex.isInUse())) {
      valueIndex.buildIndex(documentCount);
    }
    if (sparseDocuments == null
        && !isStored
        && overflow.documentCount() == 0
        && sources.stream().anyMatch(source -> source.rangeIndex.isInUse())) {
      rangeIndex.buildIndex(documentCount);
    }
  }

  void discardIndexes() {
    valueIndex.discardIndex();
    rangeIndex.discardIndex();
    updateLog.set(null);
    if (stored instanceof StoredElements elements) {
      elements.getElementColumn().discardIndexes();
    }
  }

  /**
   * Returns an upper bound of the documents that have a value, which follows the allocated size.
   */
  int getEntryCount() {
    ColumnOverrides current = overrides;
    return flatValues.getCapacity()
        + overflow.documentCount()
        + (stored instanceof StoredValues values ? values.layout().entryCount() : 0)
        + (current == null ? 0 : current.entries.getSlotCount());
  }

  long getMinimum() {
    return bounds.getMinimum();
  }

  long getMaximum() {
    return bounds.getMaximum();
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
        + (stored instanceof StoredElements elements
            ? elements.getElementColumn().getIndexBytes()
            : 0)
        + (log == null ? 0 : log.getMemoryBytes());
  }

  long getWideningBytes() {
    return flatValues.getWideningBytes();
  }

  public long getMemoryBytes() {
    ColumnOverrides current = overrides;
    return OVERHEAD_BYTES
        + (current == null ? 0 : current.entries.getMemoryBytes())
        + (dictionary == null ? 0 : dictionary.getMemoryBytes())
        + getIndexBytes()
        + flatValues.getMemoryBytes()
        + literalFormats.getMemoryBytes()
        + overflow.getMemoryBytes()
        + (sparseDocuments == null ? 0 : (long) sparseDocuments.documents().length * Integer.BYTES)
        + (long) bounds.getBlockBounds().length * Long.BYTES;
  }

  private ColumnEntries createEntries(int documentCount) {
    if (stored instanceof StoredValues values) {
      return new ColumnEntries(
          flatValues,
          values.getValueCount(),
          null,
          values.openReader(),
          overflow,
          OverflowValues.EMPTY);
    }
    int flatCount = sparseDocuments == null ? documentCount : sparseDocuments.documents().length;
    return new ColumnEntries(
        flatValues, flatCount, sparseDocuments, null, overflow, OverflowValues.EMPTY);
  }

  private int findEntry(int document) {
    return sparseDocuments == null ? document : sparseDocuments.findEntry(document);
  }

  private void extendDensePrefix(int document) {
    if (densePrefixLength == document) {
      densePrefixLength = document + 1;
    }
  }
}
