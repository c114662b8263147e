package com.kavra.search.engine.storage.write;

import com.google.common.collect.Lists;
import com.kavra.search.engine.ColumnValue;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.engine.column.MutableColumn;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.ReferenceCount;
import com.kavra.search.engine.storage.state.CurrentDocument;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.model.PartitionId;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies the writes of one log entry in slices, each of which {@link WritePreparer} prepares
 * first. For a large entry, helper threads prepare slices ahead of the writer, which is then left
 * with the work that depends on the order. A small entry wakes no thread. Confined to the writer
 * thread.
 */
public final class PreparedWriteSequence implements WriteSequence {
  /** Enough lookups for their cache misses to overlap, and few enough to stay in the cache. */
  private static final int SLICE_WRITE_COUNT = 64;

  /** The work of preparing a document, in column updates. */
  private static final int DOCUMENT_COST = 12;

  /** Less work takes the writer less than the time in which a busy machine runs a helper. */
  private static final int COST_PER_HELPER = 1_024;

  /**
   * The writer and the token stages take three cores, and more threads than cores slow the writer.
   */
  private static final int MAX_HELPER_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() - 3L, 1, 4);

  private final DocumentStore store;
  private final BudgetMeter meter;
  private final long timestampMillis;
  private final ReferenceCount references;

  private final SharedTasks<PreparedWrite[]> slices;

  /** Every document that this sequence adds lies in a leaf from this index on. */
  private final int firstGrowingLeafIndex;

  private int sliceNumber = -1;
  private PreparedWrite[] slice = {};

  /**
   * Starts the preparation.
   *
   * @param references keeps what {@code preparer} reads. This sequence takes over one reference.
   */
  public PreparedWriteSequence(
      EngineContext context,
      DocumentStore store,
      WritePreparer preparer,
      ReferenceCount references,
      List<WriteOperation> operations,
      long timestampMillis,
      BudgetMeter meter) {
    this.meter = meter;
    this.store = store;
    this.timestampMillis = timestampMillis;
    this.references = references;
    List<List<WriteOperation>> parts = Lists.partition(operations, SLICE_WRITE_COUNT);
    slices = new SharedTasks<>(parts.size(), number -> preparer.prepareWrites(parts.get(number)));
    int helperCount = Math.min(MAX_HELPER_COUNT, estimateCost(operations) / COST_PER_HELPER);
    firstGrowingLeafIndex = Math.max(0, preparer.leaves().size() - 1);
    for (int i = 0; i < helperCount; i++) {
      context.tokenPipeline().enableHelpers();
      context.helperExecutor().execute(this::prepareAsHelper);
    }
  }

  @Override
  public @Nullable PartitionId findPartition(int index, Predicate<PartitionId> partitions) {
    CurrentDocument current =
        findCurrent(getWrite(index), ordinal -> partitions.test(PartitionId.fromOrdinal(ordinal)));
    return current == null ? null : PartitionId.fromOrdinal(current.getPartitionOrdinal());
  }

  @Override
  public boolean tryAdmit(int index, PartitionId partition) {
    if (!meter.isRestricting()) {
      return true;
    }
    PreparedWrite write = getWrite(index);
    CurrentDocument current = findCurrent(write, ordinal -> ordinal == partition.toOrdinal());
    return meter.tryAdmit(
        write.operation.id(),
        SourceCosts.computeSourceBytes(
            store, write.operation, current, meter.getBudget().entryVersion()));
  }

  @Override
  public OperationOutcome apply(int index, PartitionId partition, boolean hasPreviousEpoch) {
    PreparedWrite write = getWrite(index);
    int partitionOrdinal = partition.toOrdinal();
    CurrentDocument current = findCurrent(write, ordinal -> ordinal == partitionOrdinal);
    if (hasPreviousEpoch) {
      write.markPreviousEpoch();
    }
    meter.startWrite();
    return OperationApplier.apply(store, meter, partitionOrdinal, write, current, timestampMillis);
  }

  @Override
  public int getIndexedSourceBytes() {
    return meter.getIndexedSourceBytes();
  }

  @Override
  public void close() {
    slices.cancel();
    references.release();
  }

  private void prepareAsHelper() {
    if (references.tryRetain()) {
      try {
        slices.computeRemaining();
      } finally {
        references.release();
      }
    }
  }

  private PreparedWrite getWrite(int index) {
    if (index / SLICE_WRITE_COUNT != sliceNumber) {
      sliceNumber = index / SLICE_WRITE_COUNT;
      slice = slices.takeResult(sliceNumber);
      touchColumns(slice);
    }
    return slice[index % SLICE_WRITE_COUNT];
  }

  /**
   * A document never becomes current again, so if the preparer found none, or one of the partition
   * that is dead by now, only this sequence can have added another.
   */
  private @Nullable CurrentDocument findCurrent(PreparedWrite write, IntPredicate partitionFilter) {
    CurrentDocument located = write.located;
    if (located != null && !partitionFilter.test(write.locatedPartitionOrdinal)) {
      return store.find(write.key, partitionFilter, 0);
    }
    return located != null && !located.isDead()
        ? located
        : store.find(write.key, partitionFilter, firstGrowingLeafIndex);
  }

  private static int estimateCost(List<WriteOperation> operations) {
    int cost = 0;
    for (WriteOperation operation : operations) {
      cost += WritePreparer.needsDocument(operation) ? DOCUMENT_COST : 1;
    }
    return cost;
  }

  /** Loads what the writes will change into the writer's own cache, with the misses overlapped. */
  private static void touchColumns(PreparedWrite[] writes) {
    long sum = 0;
    for (PreparedWrite write : writes) {
      CurrentDocument located = write.located;
      sum += located == null ? 0 : located.leaf().getColumns().touchRevision(located.document());
    }
    for (PreparedWrite write : writes) {
      CurrentDocument located = write.located;
      sum += located == null ? 0 : touchValues(located, write.operation.columnValues());
    }
    Prefetch.consume(sum);
  }

  private static long touchValues(CurrentDocument located, List<ColumnValue> values) {
    long sum = 0;
    for (int i = 0; i < values.size(); i++) {
      MutableColumn column = located.leaf().getColumns().getColumn(values.get(i).fieldOrdinal());
      sum += column == null ? 0 : column.touch(located.document());
    }
    return sum;
  }
}
