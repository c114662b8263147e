package com.kavra.search.engine.column;

import com.kavra.search.model.mapping.LongWidening;
import com.kavra.search.scheduler.CurrentTask;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The order-preserving values of one numeric, date or boolean field in one leaf, as of a snapshot.
 * Cheap to create, and not thread-safe.
 *
 * <p>While {@link #isMultiValued} is false, {@link #get} and {@link #gather} say everything: they
 * return a document's value or {@link #ABSENT}. Otherwise {@link #ABSENT} means that {@link
 * #getValueCount} and {@link #getValue} must be asked.
 */
public final class NumericColumn {
  /** What {@link #get} returns for a document that has no value in the flat array. */
  public static final long ABSENT = VersionedArray.ABSENT;

  /** The number of documents in a block. */
  public static final int BLOCK_SIZE = 1 << MutableColumn.BLOCK_SHIFT;

  private final MutableColumn column;
  private final long version;
  private final VersionedArray.Reader flatValues;
  private final @Nullable SparseDocuments sparseDocuments;
  private final OverflowValues overflow;
  private final StoredColumn.@Nullable Reader stored;
  private final boolean hasInitialLists;
  private final long[] bounds;
  private final long minimum;
  private final long maximum;
  private final boolean isDense;
  private final boolean narrowsValues;
  private final boolean narrowsElementValues;
  private final @Nullable ValueOverrides overrides;
  private int locatedDocument = -1;
  private int overflowStart;
  private int overflowEnd;

  NumericColumn(
      MutableColumn column,
      long version,
      VersionedArray.Reader flatValues,
      @Nullable SparseDocuments sparseDocuments,
      OverflowValues overflow,
      long[] bounds,
      boolean isDense,
      @Nullable ValueOverrides overrides) {
    this.overrides = overrides;
    this.column = column;
    this.version = version;
    this.flatValues = flatValues;
    this.sparseDocuments = sparseDocuments;
    this.overflow = overflow;
    StoredColumn storedColumn = column.findStoredColumn();
    this.stored = storedColumn == null ? null : storedColumn.openReader();
    this.hasInitialLists =
        storedColumn == null ? overflow.documentCount() > 0 : storedColumn.isMultiValued();
    this.bounds = bounds;
    this.minimum = column.getMinimum();
    this.maximum = column.getMaximum();
    this.isDense = isDense;
    this.narrowsValues = false;
    this.narrowsElementValues = false;
  }

  private NumericColumn(
      NumericColumn original,
      boolean narrowsValues,
      boolean narrowsElementValues,
      @Nullable ValueOverrides overrides,
      boolean isDense) {
    this.column = original.column;
    this.version = original.version;
    this.flatValues = original.flatValues;
    this.sparseDocuments = original.sparseDocuments;
    this.overflow = original.overflow;
    this.stored = original.stored;
    this.hasInitialLists = original.hasInitialLists;
    this.bounds = original.bounds;
    this.minimum =
        overrides == null ? original.minimum : Math.min(original.minimum, overrides.getMinimum());
    this.maximum =
        overrides == null ? original.maximum : Math.max(original.maximum, overrides.getMaximum());
    this.isDense = isDense;
    this.narrowsValues = narrowsValues;
    this.narrowsElementValues = narrowsElementValues;
    this.overrides = overrides;
  }

  /**
   * Returns a reader of the longs that this column held before its {@link LongWidening}. It has no
   * index, since those hold doubles.
   *
   * @param hasElementValues whether the column holds {@link ElementValues}, which only {@link
   *     #getValues} then converts
   */
  public NumericColumn narrowValues(boolean hasElementValues) {
    return new NumericColumn(this, !hasElementValues, hasElementValues, overrides, isDense);
  }

  /**
   * Returns a reader of the {@link ElementValues} that this column had before any update in place.
   * They are the same in every snapshot of the leaf.
   */
  public NumericColumn excludeUpdates() {
    return overrides == null
        ? this
        : new NumericColumn(this, narrowsValues, narrowsElementValues, null, false);
  }

  /** Returns {@link #excludeUpdates} by element, if the segment's file has it in that form. */
  public @Nullable NumericColumn findStoredElements() {
    if (!(column.findStoredColumn() instanceof StoredElements elements)) {
      return null;
    }
    NumericColumn reader = elements.openElementReader(version);
    return narrowsElementValues ? reader.narrowValues(/* hasElementValues= */ false) : reader;
  }

  /**
   * Returns this column by element, which was derived from {@code stored.excludeUpdates()}, with
   * the updates that {@code stored} has.
   *
   * @param findParent returns the document of an element, or -1 past the last element
   * @param findStart returns the first element of a document
   */
  public NumericColumn includeUpdates(
      NumericColumn stored, IntUnaryOperator findParent, IntUnaryOperator findStart) {
    ColumnOverrides updates = stored.overrides == null ? null : stored.column.findOverrides();
    if (updates == null) {
      return this;
    }
    LongUnaryOperator converter =
        stored.narrowsElementValues && !narrowsValues
            ? NumericColumn::narrowValue
            : LongUnaryOperator.identity();
    return new NumericColumn(
        this,
        narrowsValues,
        /* narrowsElementValues= */ false,
        updates.openElementReader(stored.version, findParent, findStart, converter),
        /* isDense= */ false);
  }

  /** Returns true only if every live document has a value. */
  public boolean isDense() {
    return isDense;
  }

  /** Returns whether a document may have values that {@link #get} does not return. */
  public boolean isMultiValued() {
    return hasInitialLists || (overrides != null && overrides.isMultiValued());
  }

  /** Returns the only value of {@code document}, or {@link #ABSENT}. */
  public long get(int document) {
    long value = convertValue(getFlatValue(document));
    return overrides == null ? value : applyOverride(overrides, document, value);
  }

  /** Returns the flat value of {@code document}, without overrides or a conversion. */
  long getFlatValue(int document) {
    if (stored != null) {
      return stored.getFlatValue(document);
    }
    return flatValues.get(sparseDocuments == null ? document : sparseDocuments.findEntry(document));
  }

  /** Returns a copy of the list that {@code document} had before any update, if it had one. */
  long @Nullable [] findInitialList(int document) {
    if (stored == null) {
      return overflow.findValues(document);
    }
    int count = stored.locateList(document);
    if (count == 0) {
      return null;
    }
    long[] values = new long[count];
    Arrays.setAll(values, stored::getListValue);
    return values;
  }

  /** Returns a document from {@code document} on, before which none has a value. */
  int findNextCandidate(int document) {
    if (stored == null) {
      return column.findNextHeapCandidate(document);
    }
    int member = stored.findNextDocument(document);
    ColumnOverrides updates = column.findOverrides();
    return updates == null ? member : updates.entries.findNextDocument(document, member);
  }

  private long applyOverride(ValueOverrides reader, int document, long flatValue) {
    int valueCount = reader.locateValues(document);
    if (valueCount == ValueOverrides.NOT_OVERRIDDEN) {
      return flatValue;
    }
    return valueCount == 1 ? convertValue(reader.getValue(0)) : ABSENT;
  }

  /** Sets {@code values[i] = get(documents[i])} for i below {@code count}. */
  public void gather(int[] documents, int count, long[] values) {
    gatherFlatValues(documents, count, values);
    if (overrides != null) {
      for (int i = 0; i < count; i++) {
        values[i] = applyOverride(overrides, documents[i], values[i]);
      }
    }
  }

  private void gatherFlatValues(int[] documents, int count, long[] values) {
    if (sparseDocuments == null) {
      if (stored == null) {
        flatValues.gather(documents, count, values);
      } else {
        stored.gatherFlatValues(documents, count, values);
      }
      convertValues(values, count);
      return;
    }
    int[] members = sparseDocuments.documents();
    int entry = 0;
    int nextMember = -1;
    for (int i = 0; i < count; i++) {
      int document = documents[i];
      // Ascending documents need a search only when they pass a member.
      if (document > nextMember || document < documents[i - 1]) {
        entry = sparseDocuments.findFirstEntry(document);
        nextMember = entry < members.length ? members[entry] : Integer.MAX_VALUE;
      }
      values[i] = document == nextMember ? convertValue(flatValues.get(entry)) : ABSENT;
    }
  }

  /** Sets {@code values[i] = get(block * 64 + i)} for i below 64. */
  public void readBlock(int block, long[] values) {
    readFlatBlock(block, values);
    if (overrides != null) {
      for (int i = 0; i < BLOCK_SIZE; i++) {
        values[i] = applyOverride(overrides, block * BLOCK_SIZE + i, values[i]);
      }
    }
  }

  private void readFlatBlock(int block, long[] values) {
    if (sparseDocuments == null) {
      if (stored == null) {
        flatValues.readBlock(block, values);
      } else {
        stored.readFlatValues(block * BLOCK_SIZE, BLOCK_SIZE, values);
      }
      convertValues(values, BLOCK_SIZE);
      return;
    }
    Arrays.fill(values, 0, BLOCK_SIZE, ABSENT);
    int[] documents = sparseDocuments.documents();
    for (int entry = sparseDocuments.findFirstEntry(block * BLOCK_SIZE);
        entry < documents.length && documents[entry] / BLOCK_SIZE == block;
        entry++) {
      values[documents[entry] % BLOCK_SIZE] = convertValue(flatValues.get(entry));
    }
  }

  public boolean hasValue(int document) {
    return countValues(document) > 0;
  }

  /**
   * Returns the number of values of {@code document}, duplicates included. Every loop over an array
   * starts here, and a batch of documents can have millions of values, so an array causes a {@link
   * CurrentTask#pollPreemption}.
   */
  public int getValueCount(int document) {
    int valueCount = countValues(document);
    if (valueCount > 1) {
      CurrentTask.pollPreemption();
    }
    return valueCount;
  }

  private int countValues(int document) {
    if (get(document) != ABSENT) {
      return 1;
    }
    int overrideCount =
        overrides == null ? ValueOverrides.NOT_OVERRIDDEN : overrides.locateValues(document);
    if (overrideCount != ValueOverrides.NOT_OVERRIDDEN) {
      return overrideCount;
    }
    if (stored != null) {
      return stored.locateList(document);
    }
    locateOverflow(document);
    return overflowEnd - overflowStart;
  }

  /**
   * Returns a value of {@code document}. Values ascend with {@code valueIndex}, unless they are
   * {@link ElementValues}.
   */
  public long getValue(int document, int valueIndex) {
    long value = get(document);
    if (value != ABSENT) {
      return value;
    }
    if (overrides != null && overrides.locateValues(document) != ValueOverrides.NOT_OVERRIDDEN) {
      return convertValue(overrides.getValue(valueIndex));
    }
    if (stored != null) {
      int _ = stored.locateList(document);
      return convertValue(stored.getListValue(valueIndex));
    }
    locateOverflow(document);
    return convertValue(overflow.getValue(overflowStart + valueIndex));
  }

  /** Returns all values of {@code document} in ascending order. */
  public long[] getValues(int document) {
    long[] values = new long[getValueCount(document)];
    for (int i = 0; i < values.length; i++) {
      values[i] = getValue(document, i);
    }
    return narrowsElementValues
        ? ElementValues.reencodeValues(values, LongWidening::narrowValue)
        : values;
  }

  /** Returns a lower bound of all values, or Long.MAX_VALUE if there is none. */
  public long getMinimum() {
    return convertValue(minimum);
  }

  /** Returns an upper bound of all values, or Long.MIN_VALUE if there is none. */
  public long getMaximum() {
    return convertValue(maximum);
  }

  /** Returns a lower bound of the values in {@code block}, or Long.MAX_VALUE if it has none. */
  public long getBlockMinimum(int block) {
    int index = findBoundsIndex(block);
    long bound =
        index < bounds.length
            ? convertValue(
                stored == null
                    ? bounds[index]
                    : Math.max(bounds[index], stored.getBlockMinimum(block)))
            : Long.MAX_VALUE;
    return overrides == null ? bound : Math.min(bound, convertValue(overrides.getMinimum()));
  }

  /** Returns an upper bound of the values in {@code block}, or Long.MIN_VALUE if it has none. */
  public long getBlockMaximum(int block) {
    int index = findBoundsIndex(block);
    long bound =
        index < bounds.length
            ? convertValue(
                stored == null
                    ? bounds[index + 1]
                    : Math.min(bounds[index + 1], stored.getBlockMaximum(block)))
            : Long.MIN_VALUE;
    return overrides == null ? bound : Math.max(bound, convertValue(overrides.getMaximum()));
  }

  /**
   * Returns the index of this column's values, or null if there is none for this snapshot yet. The
   * leaf must not be growing.
   *
   * @param buildBudget how many documents the call may visit in order to build the index
   */
  public @Nullable ValueIndex findValueIndex(int documentCount, int buildBudget) {
    return isIndexable()
        ? column.getValueIndex().findIndex(version, documentCount, buildBudget)
        : null;
  }

  /**
   * Returns the value index if it is built. Unlike that of {@link #findValueIndex}, it may be of a
   * sparse column, or list a document under each of several values.
   */
  public @Nullable ValueIndex findLookupIndex() {
    return narrowsValues || !hasIndexedOverrides()
        ? null
        : column.getValueIndex().findBuiltIndex(version);
  }

  /** Builds a part of the index of {@link #findLookupIndex}, if that is missing or stale. */
  public void buildLookupIndex(int documentCount, int buildBudget) {
    if (hasIndexedOverrides() && column.allowsValueIndex()) {
      ValueIndex _ = column.getValueIndex().findIndex(version, documentCount, buildBudget);
    }
  }

  /** Like {@link #findValueIndex}, for the index that serves range filters. */
  public @Nullable RangeIndex findRangeIndex(int documentCount, int buildBudget) {
    return isIndexable()
        ? column.getRangeIndex().findIndex(version, documentCount, buildBudget)
        : null;
  }

  private boolean hasIndexedOverrides() {
    return overrides == null || overrides.isIndexed();
  }

  private boolean isIndexable() {
    return !isMultiValued() && column.allowsDenseIndex() && !narrowsValues && overrides == null;
  }

  /**
   * Returns the log for a {@link SortedPrefix}, or null if this column can have none. The leaf must
   * not be growing.
   */
  public @Nullable UpdateLog findUpdateLog(int documentCount) {
    return isIndexable() && stored == null ? column.obtainUpdateLog(documentCount) : null;
  }

  /** Returns the position in the undo log as of which this reads. */
  public long getVersion() {
    return version;
  }

  private long convertValue(long stored) {
    return narrowsValues ? narrowValue(stored) : stored;
  }

  /** Keeps {@link #ABSENT} and the bounds of an empty set, which encode no finite double. */
  private static long narrowValue(long stored) {
    return stored != Long.MIN_VALUE && stored != Long.MAX_VALUE
        ? LongWidening.narrowValue(stored)
        : stored;
  }

  private void convertValues(long[] values, int count) {
    if (narrowsValues) {
      for (int i = 0; i < count; i++) {
        values[i] = convertValue(values[i]);
      }
    }
  }

  /** Returns where the bounds of {@code block} start, or an index past all if it has no value. */
  private int findBoundsIndex(int block) {
    int nextDocument;
    if (stored != null) {
      nextDocument = stored.findNextDocument(block * BLOCK_SIZE);
    } else if (sparseDocuments != null) {
      nextDocument = sparseDocuments.findNextDocument(block * BLOCK_SIZE);
    } else {
      return block * 2;
    }
    return overrides != null || nextDocument / BLOCK_SIZE == block ? 0 : bounds.length;
  }

  private void locateOverflow(int document) {
    if (document != locatedDocument) {
      locatedDocument = document;
      int entry = overflow.findEntry(document);
      boolean hasEntry =
          entry < overflow.documentCount() && overflow.documents()[entry] == document;
      overflowStart = overflow.getStart(entry);
      overflowEnd = hasEntry ? overflow.getStart(entry + 1) : overflowStart;
    }
  }
}
