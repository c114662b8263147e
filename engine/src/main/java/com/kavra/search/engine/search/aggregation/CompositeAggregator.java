package com.kavra.search.engine.search.aggregation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.BucketLimits;
import com.kavra.search.engine.search.result.CompositeOrder;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.ValueFormat;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.CompositeSource;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first buckets after a given key. A bucket that falls off the page never returns, so the
 * counts of those on it are exact. Its only parent bucket is 0.
 *
 * <p>Within a leaf a key is a <em>tuple</em> of two longs for each source, which ascend in the
 * order of the buckets: -1 or 1 for a missing value and else 0, and the code, which is inverted in
 * a descending source.
 *
 * <p>The children's state of a bucket that falls off the page cannot be reused. Once a page of
 * buckets is lost in that way, the matches of a leaf first only select the keys, and {@link
 * #finishLeaf} collects those documents that may have one. Each leaf then adds at most one page.
 */
final class CompositeAggregator extends BucketAggregator {
  /** The map entries and the tuple of a bucket. */
  private static final long ENTRY_BYTES = 160;

  /** An element of a list that grows by half. */
  private static final long DEFERRED_DOCUMENT_BYTES = 6;

  /** The bucket of a key on the page whose documents are all deferred. */
  private static final int UNALLOCATED = -2;

  private final Aggregation.Composite definition;
  private final List<CompositeColumn> columns;
  private final @Nullable SortValue afterKey;
  private final CompositeOrder order;
  private final TreeMap<SortValue, Integer> bucketsByKey;

  // The state of the current leaf.
  private final Map<LongList, Integer> bucketsByTuple = new HashMap<>();
  private final long[] lowestTuple;
  private final long[] highestTuple;
  private final IntArrayList deferredDocuments = new IntArrayList();
  private int collectedDeferredCount;

  // The state of the current document.
  private final List<LongArrayList> codesBySource;
  private final long[] tuple;
  private boolean isDeferring;

  private CompositeAggregator(
      AggregationPlan plan,
      Aggregation.Composite definition,
      List<CompositeColumn> columns,
      @Nullable SortValue afterKey,
      BucketBudget budget) {
    super(plan, budget);
    this.definition = definition;
    this.columns = columns;
    this.afterKey = afterKey;
    this.order = new CompositeOrder(definition.sources());
    this.bucketsByKey = new TreeMap<>(order);
    this.codesBySource = Stream.generate(LongArrayList::new).limit(columns.size()).toList();
    this.tuple = new long[2 * columns.size()];
    this.lowestTuple = tuple.clone();
    this.highestTuple = tuple.clone();
  }

  /** Resolves the sources and {@code after}, or throws a 400. */
  static AggregationPlan.Factory compileFactory(
      Aggregation.Composite definition,
      Function<String, @Nullable FieldMapping> fields,
      Predicate<FieldMapping> hasMixedTypes,
      FeatureVersion version,
      long nowMillis) {
    List<Supplier<CompositeColumn>> columnFactories = new ArrayList<>();
    List<SortValue> afterValues = new ArrayList<>();
    for (CompositeSource source : definition.sources()) {
      FieldValues values =
          CompositeColumn.resolveValues(source, fields.apply(source.field()), version);
      boolean isMixed = hasMixedTypes.test(values.field());
      columnFactories.add(() -> new CompositeColumn(source, values, isMixed));
      if (!definition.after().isEmpty()) {
        afterValues.add(
            columnFactories
                .getLast()
                .get()
                .parseKey(definition.after().get(afterValues.size()), definition, nowMillis));
      }
    }
    SortValue afterKey = afterValues.isEmpty() ? null : new SortValue.OfTuple(afterValues);
    return (plan, budget, _) ->
        new CompositeAggregator(
            plan,
            definition,
            columnFactories.stream().map(Supplier::get).toList(),
            afterKey,
            budget);
  }

  @Override
  void startLeaf(LeafBinder binder) {
    columns.forEach(column -> column.startLeaf(binder.getContext()));
    children.startLeaf(binder);
    bucketsByTuple.clear();
    Arrays.fill(lowestTuple, Long.MIN_VALUE);
    Arrays.fill(highestTuple, Long.MAX_VALUE);
    if (afterKey != null) {
      encodeTuple(afterKey, lowestTuple);
    }
    if (bucketsByKey.size() == definition.size()) {
      encodeTuple(bucketsByKey.lastKey(), highestTuple);
    }
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    RowBatch rows = openBucketRows(scratch);
    for (int i = 0; i < count; i++) {
      isDeferring = !children.isEmpty() && getBucketCount() >= 2 * definition.size();
      visitTuples(documents[i], 0, rows);
    }
    rows.finish();
  }

  @Override
  boolean finishLeaf() {
    isDeferring = false;
    int end = Math.min(deferredDocuments.size(), collectedDeferredCount + Scratch.BATCH_SIZE);
    RowBatch rows = openBucketRows(Scratch.getForThread());
    while (collectedDeferredCount < end) {
      visitTuples(deferredDocuments.getInt(collectedDeferredCount++), 0, rows);
    }
    rows.finish();
    if (end < deferredDocuments.size()) {
      return false;
    }
    CurrentTask.releaseMemory(DEFERRED_DOCUMENT_BYTES * end);
    deferredDocuments.clear();
    deferredDocuments.trim();
    collectedDeferredCount = 0;
    return true;
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    BucketLimits.reserveResultBuckets(definition, bucketsByKey.size());
    return new PartialAggregation.Buckets(
        ValueFormat.UNMAPPED,
        0,
        bucketsByKey.entrySet().stream()
            .sorted(Map.Entry.comparingByKey())
            .map(entry -> buildBucket(entry.getKey(), entry.getValue(), isOnlyResult))
            .toList());
  }

  /**
   * Completes {@link #tuple} from {@code sourceIndex} on in each way that may be on the page.
   * Returns false if a source excludes the document, since no other prefix can then be completed.
   */
  @CanIgnoreReturnValue
  private boolean visitTuples(int document, int sourceIndex, RowBatch rows) {
    int length = 2 * sourceIndex;
    if (comparePrefix(highestTuple, length) > 0 || comparePrefix(lowestTuple, length) < 0) {
      return true;
    }
    if (sourceIndex == columns.size()) {
      addDocument(document, rows);
      return true;
    }
    CompositeSource source = definition.sources().get(sourceIndex);
    LongArrayList codes = codesBySource.get(sourceIndex);
    codes.clear();
    columns.get(sourceIndex).readCodes(document, codes);
    if (codes.isEmpty()) {
      tuple[length] = source.missingFirst() ? -1 : 1;
      tuple[length + 1] = 0;
      return source.hasMissingBucket() && visitTuples(document, sourceIndex + 1, rows);
    }
    if (source.descending()) {
      codes.replaceAll(code -> ~code);
    }
    if (codes.size() > 1) {
      CurrentTask.pollPreemption();
      codes.unstableSort(null);
    }
    for (int i = 0; i < codes.size(); i++) {
      if (i == 0 || codes.getLong(i) != codes.getLong(i - 1)) {
        tuple[length] = 0;
        tuple[length + 1] = codes.getLong(i);
        if (!visitTuples(document, sourceIndex + 1, rows)) {
          return false;
        }
      }
    }
    return true;
  }

  private int comparePrefix(long[] bound, int length) {
    for (int i = 0; i < length; i++) {
      if (tuple[i] != bound[i]) {
        return Long.compare(tuple[i], bound[i]);
      }
    }
    return 0;
  }

  private void addDocument(int document, RowBatch rows) {
    Integer bucket = bucketsByTuple.get(LongArrayList.wrap(tuple));
    if (bucket == null) {
      SortValue key = decodeTuple();
      bucket =
          afterKey != null && order.compare(key, afterKey) <= 0
              ? KeyedAggregator.EXCLUDED
              : getOrCreateBucket(key);
      CurrentTask.reserveMemory(ENTRY_BYTES + key.estimateMemoryBytes());
      bucketsByTuple.put(new LongArrayList(tuple), bucket);
    }
    if (bucket == KeyedAggregator.EXCLUDED) {
      return;
    }
    if (children.isEmpty()) {
      addDocCount(bucket, 1);
    } else if (isDeferring) {
      deferDocument(document);
    } else {
      rows.addRow(document, bucket == UNALLOCATED ? allocateBucket() : bucket, 0);
    }
  }

  private void deferDocument(int document) {
    if (deferredDocuments.isEmpty() || deferredDocuments.topInt() != document) {
      CurrentTask.reserveMemory(DEFERRED_DOCUMENT_BYTES);
      deferredDocuments.add(document);
    }
  }

  /** Gives the key of {@link #tuple}, which is on the page, its bucket. */
  private int allocateBucket() {
    int bucket = getBucketCount();
    ensureBucketCount(bucket + 1L);
    bucketsByKey.put(decodeTuple(), bucket);
    bucketsByTuple.replace(LongArrayList.wrap(tuple), bucket);
    return bucket;
  }

  /**
   * Without children, whose state cannot be reset, it reuses the bucket that falls off the page.
   */
  private int getOrCreateBucket(SortValue key) {
    Integer existing = bucketsByKey.get(key);
    if (existing != null) {
      return existing;
    }
    int bucket = isDeferring ? UNALLOCATED : getBucketCount();
    if (bucketsByKey.size() == definition.size()) {
      Map.Entry<SortValue, Integer> last = bucketsByKey.pollLastEntry();
      if (bucketsByTuple.remove(LongArrayList.wrap(highestTuple)) != null) {
        CurrentTask.releaseMemory(ENTRY_BYTES + last.getKey().estimateMemoryBytes());
      }
      if (children.isEmpty()) {
        bucket = last.getValue();
        addDocCount(bucket, -getDocCount(bucket));
      }
    }
    ensureBucketCount(bucket + 1L);
    bucketsByKey.put(key, bucket);
    if (bucketsByKey.size() == definition.size()) {
      encodeTuple(bucketsByKey.lastKey(), highestTuple);
    }
    return bucket;
  }

  /**
   * A number of another index may have no code, and later sources then keep their elements of
   * {@code target}.
   */
  private void encodeTuple(SortValue key, long[] target) {
    for (int i = 0; i < columns.size(); i++) {
      CompositeSource source = definition.sources().get(i);
      SortValue value = ((SortValue.OfTuple) key).values().get(i);
      if (value instanceof SortValue.Missing) {
        target[2 * i] = source.missingFirst() ? -1 : 1;
        target[2 * i + 1] = 0;
        continue;
      }
      long code = columns.get(i).encodeKey(value);
      target[2 * i] = 0;
      target[2 * i + 1] = source.descending() ? ~code : code;
      if ((value instanceof SortValue.OfDouble || value instanceof SortValue.OfLong)
          && columns.get(i).decodeKey(code).compareTo(value) != 0) {
        return;
      }
    }
  }

  private SortValue decodeTuple() {
    List<SortValue> values = new ArrayList<>(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      long code = definition.sources().get(i).descending() ? ~tuple[2 * i + 1] : tuple[2 * i + 1];
      values.add(tuple[2 * i] == 0 ? columns.get(i).decodeKey(code) : new SortValue.Missing());
    }
    return new SortValue.OfTuple(values);
  }
}
