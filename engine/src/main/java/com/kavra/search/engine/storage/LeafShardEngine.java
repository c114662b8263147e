package com.kavra.search.engine.storage;

import com.kavra.search.engine.ContentDigest;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineStatistics;
import com.kavra.search.engine.IdCursor;
import com.kavra.search.engine.LargeMergeState;
import com.kavra.search.engine.PartitionStatistics;
import com.kavra.search.engine.PreparedImport;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.TombstoneTimes;
import com.kavra.search.engine.UnindexedFieldState;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.column.VersionedArray;
import com.kavra.search.engine.leaf.DocumentKey;
import com.kavra.search.engine.leaf.ReferenceCount;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.storage.checkpoint.CheckpointReader;
import com.kavra.search.engine.storage.checkpoint.CheckpointReader.LoadedContent;
import com.kavra.search.engine.storage.checkpoint.CheckpointWriter;
import com.kavra.search.engine.storage.checkpoint.ExportWriter;
import com.kavra.search.engine.storage.checkpoint.SnapshotWriter;
import com.kavra.search.engine.storage.merge.MergeScheduler;
import com.kavra.search.engine.storage.merge.SegmentPreloader;
import com.kavra.search.engine.storage.merge.SegmentVerifier;
import com.kavra.search.engine.storage.state.CurrentDocument;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.LeafSet;
import com.kavra.search.engine.storage.state.LeafSnapshot;
import com.kavra.search.engine.storage.state.LeafView;
import com.kavra.search.engine.storage.state.MergeBudget;
import com.kavra.search.engine.storage.state.OpenLeaf;
import com.kavra.search.engine.storage.state.PartitionCounters;
import com.kavra.search.engine.storage.state.PartitionTotals;
import com.kavra.search.engine.storage.write.BoundedWriteSequence;
import com.kavra.search.engine.storage.write.BudgetMeter;
import com.kavra.search.engine.storage.write.DocumentMemory;
import com.kavra.search.engine.storage.write.DocumentStore;
import com.kavra.search.engine.storage.write.PreparedWriteSequence;
import com.kavra.search.engine.storage.write.RemovedTextAnalyzer;
import com.kavra.search.engine.storage.write.WritePreparer;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.LongWidening;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.scheduler.memory.HeapAccounts;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ShardEngine} of a running node. docs/internals/storage.md describes its parts.
 * Confined to the shard's writer thread, except where the interface says otherwise.
 */
final class LeafShardEngine implements ShardEngine {
  /** Enough to know when a snapshot is closed, without keeping its leaves reachable. */
  private record OpenVersion(long version, ReferenceCount references) {}

  private final EngineContext context;
  private final LeafSet leaves;
  private final PartitionTotals totals;
  private final DocumentStore store;
  private final MergeScheduler mergeScheduler;
  private final ResourceMeter meter;
  private final SegmentVerifier verifier;
  private final SegmentPreloader preloader;

  /** The snapshots that may still be open, oldest first. */
  private final Deque<OpenVersion> openVersions = new ArrayDeque<>();

  /** Discarded at the close, after which their owner's executor may run no task. */
  private final Queue<LoadedContent> preparedImports = new ConcurrentLinkedQueue<>();

  /** False until the first snapshot, because the constructor may run on another thread. */
  private boolean hasStartedTasks;

  private long checkedBacklogBytes = -1;

  LeafShardEngine(
      EngineContext context, LoadedContent content, IndexSchema schema, Runnable layoutListener) {

    this.context = context;
    leaves = new LeafSet(context);
    totals = new PartitionTotals(context.tokenPipeline());
    store =
        new DocumentStore(
            context,
            leaves,
            totals,
            schema,
            content.textChangeCount(),
            content.keywordChurn(),
            this::onLayoutChange);
    meter = new ResourceMeter(context, leaves, totals, store::getMapping);
    verifier = new SegmentVerifier(context, leaves);
    preloader = new SegmentPreloader(context, leaves);
    mergeScheduler =
        new MergeScheduler(
            context,
            leaves,
            store::getMapping,
            totals::getOmittedFields,
            content.leaves().isEmpty(),
            () -> {
              onLayoutChange();
              layoutListener.run();
            });
    addContent(content);
    meter.recordCheckpoint();
  }

  @Override
  public void setSchema(IndexSchema schema) {
    context.featureVersion().set(schema.featureVersion());
    context.workingDirectory().getCodebooks().setSchema(schema);
    List<Integer> widenedOrdinals = LongWidening.listWidenedOrdinals(store.getMapping());
    try {
      store.omitUnsafeIntegers(schema);
    } finally {
      DocumentMemory.unlockLargeDocument();
    }
    store.setSchema(schema);
    if (reencodeColumns(leaves.getLeaves(), widenedOrdinals)) {
      onLayoutChange();
    }
  }

  @Override
  public WriteSequence startWrites(
      List<WriteOperation> operations, long timestampMillis, WriteBudget budget) {
    if (budget.heapState().reachedColumnLimitBytes() == 0
        && context.memory().isMergeRequired()
        && operations.stream().anyMatch(WritePreparer::needsDocument)) {
      mergeScheduler.finishOverdueMerges();
      if (isColumnLimitOverrun()) {
        context.memory().checkRoomForReplay();
      }
    }
    mergeScheduler.getWriterActivity().recordEntry();
    BudgetMeter budgetMeter = new BudgetMeter(budget);
    return new BoundedWriteSequence(
        firstIndex ->
            prepareWrites(
                operations.subList(firstIndex, operations.size()), timestampMillis, budgetMeter),
        this::hasGrowthRequiredFlush,
        this::flushExcess,
        this::finishEntry);
  }

  private WriteSequence prepareWrites(
      List<WriteOperation> operations, long timestampMillis, BudgetMeter budgetMeter) {
    List<OpenLeaf> retainedLeaves = List.copyOf(leaves.getLeaves());
    retainedLeaves.forEach(OpenLeaf::retain);
    long version = context.undoLog().getPosition();
    WritePreparer preparer =
        new WritePreparer(
            retainedLeaves,
            version,
            store.getPreparer(),
            store.getKeywordChurn(),
            budgetMeter.getBudget().entryVersion(),
            context.memory(),
            context.sourceLoader(),
            new RemovedTextAnalyzer(
                store.getPreparer(),
                context.liveCounts().getCountedFields(),
                context.getFeatureVersion()));
    ReferenceCount references = new ReferenceCount(preparer::release);
    keepVersion(version, references);
    return new PreparedWriteSequence(
        context, store, preparer, references, operations, timestampMillis, budgetMeter);
  }

  @Override
  public void expireTombstones(Predicate<PartitionId> partitions, long limitMillis) {
    store.expireTombstones(
        tombstone ->
            tombstone.leaf().getContent().getDeletedAtMillis(tombstone.document()) < limitMillis
                && partitions.test(PartitionId.fromOrdinal(tombstone.getPartitionOrdinal())),
        TombstoneTimes.RETAIN_NONE);
    onLayoutChange();
  }

  @Override
  public void expireTombstonesBelow(
      Map<PartitionId, Long> sequenceNumberLimits, long retainedSinceMillis) {
    store.expireTombstones(
        tombstone ->
            tombstone.getSequenceNumber()
                < sequenceNumberLimits.getOrDefault(
                    PartitionId.fromOrdinal(tombstone.getPartitionOrdinal()), 0L),
        retainedSinceMillis);
    onLayoutChange();
  }

  @Override
  public LeafSnapshot createSnapshot() {
    if (!hasStartedTasks) {
      hasStartedTasks = true;
      mergeScheduler.startDueTasks();
    }
    verifier.checkUndamaged();
    context.tokenPipeline().finishTasks();
    leaves.recordFinishedTokens();
    mergeScheduler.getWriterActivity().recordPublish();
    long version = context.undoLog().getPosition();
    List<LeafView> views = new ArrayList<>(leaves.getLeaves().size());
    for (OpenLeaf leaf : leaves.getLeaves()) {
      views.add(
          new LeafView(
              leaf,
              store.getMapping(),
              totals.getOmittedFields(),
              context.sourceLoader(),
              version,
              leaves.isGrowing(leaf)));
    }
    LeafSnapshot snapshot =
        new LeafSnapshot(
            views,
            store.getMapping(),
            context,
            totals.publishShardTotals(),
            store.getTextChangeCount());
    keepVersion(version, snapshot.getReferences());
    meter.measure();
    return snapshot;
  }

  @Override
  public void runPeriodicChecks(long nowNanos) {
    verifier.checkUndamaged();
    verifier.startDueVerification(nowNanos);
    preloader.startDueLoads(nowNanos);
    context.liveCounts().runPeriodicChecks(nowNanos);
    mergeScheduler.recordSample(nowNanos, store.getTextChangeCount());
    openVersions.removeIf(version -> version.references.isClosed());
    truncateUndoLog();
    preparedImports.removeIf(LoadedContent::isConsumed);
    leaves.releaseColumnMemoryIfFull();
    onLayoutChange();
  }

  @Override
  public PartitionStatistics getPartitionStatistics(PartitionId partition) {
    PartitionCounters counters = totals.find(partition.toOrdinal());
    return counters == null ? PartitionStatistics.EMPTY : counters.getStatistics();
  }

  @Override
  public EngineStatistics getStatistics() {
    return meter.getStatistics(mergeScheduler.getPendingMergeCount());
  }

  @Override
  public long getLimitedColumnBytes() {
    return meter.getLimitedColumnBytes();
  }

  @Override
  public boolean hasUncachedSources() {
    return context.sourceLoader().hasRecentMiss();
  }

  @Override
  public boolean isBufferFull() {
    return context.memory().isBufferFull();
  }

  @Override
  public boolean isFlushStalled() {
    return context.memory().isFlushStalled();
  }

  @Override
  public boolean isBufferOverrun() {
    return context.memory().isBufferOverrun();
  }

  @Override
  public long getReachedColumnLimitBytes() {
    return context.memory().hasReachedColumnLimit(1) ? context.memory().getColumnLimitBytes() : 0;
  }

  @Override
  public boolean isTombstoneLimitReached() {
    return context.memory().isTombstoneLimitReached();
  }

  @Override
  public long getNodeReclaimingBytes() {
    MergeBudget budget = context.memory().getMergeBudget();
    return Math.max(budget.getReclaimingBytes(), budget.getReservedDiskBytes());
  }

  @Override
  public void requestNodeDiskSpace() {
    context.memory().getMergeBudget().requestDiskSpace();
  }

  @Override
  public long getNodeUnflushedBytes() {
    return context.memory().getUnflushedBytes();
  }

  @Override
  public void setMetadataBytes(long byteCount) {
    meter.setMetadataBytes(byteCount);
  }

  @Override
  public void setSuspended(boolean isSuspended) {
    leaves.setSuspended(isSuspended);
  }

  @Override
  public long getMetadataShareBytes() {
    return context.memory().getMetadataShareBytes();
  }

  @Override
  public long getFreeHeapBytes() {
    return context.memory().getFreeHeapBytes();
  }

  @Override
  public boolean isColumnLimitOverrun() {
    return context.memory().isColumnLimitOverrun();
  }

  @Override
  public CompletableFuture<Void> writeCheckpoint(Path directory, byte[] state) {
    meter.recordCheckpoint();
    LeafSnapshot snapshot = createSnapshot();
    List<PartitionCounters> partitions =
        totals.getAll().stream().map(PartitionCounters::copy).toList();
    CompletableFuture<Void> completion =
        write(
            new CheckpointWriter(
                context, directory, partitions, store.getKeywordChurn().copy(), state),
            snapshot);
    mergeScheduler.recordCheckpoint(completion);
    return completion;
  }

  @Override
  public boolean retainsObsoleteFiles() {
    return mergeScheduler.needsCheckpoint()
        || meter.retainsObsoleteFiles(mergeScheduler.getMeasuredDiskBytes());
  }

  @Override
  public LargeMergeState getLargeMergeState() {
    return mergeScheduler.getLargeMergePermit().getState();
  }

  @Override
  public void setLargeMergesPermitted(boolean isPermitted) {
    mergeScheduler.getLargeMergePermit().setPermitted(isPermitted);
  }

  @Override
  public boolean isCheckpointCostly() {
    return getStatistics().bufferDocumentCount() > 2L * context.settings().chunkDocumentCount();
  }

  @Override
  public boolean isBulkLoading() {
    return mergeScheduler.getWorkloadDetector().isUnsearchedLoad();
  }

  @Override
  public CompletableFuture<Void> exportPartitions(Map<PartitionId, Path> directories) {
    return writeExports(createExportRequests(directories), /* keepsWriteReserve= */ false);
  }

  @Override
  public CompletableFuture<Void> exportLeavingReserve(Map<PartitionId, Path> directories) {
    return writeExports(createExportRequests(directories), /* keepsWriteReserve= */ true);
  }

  private List<ExportWriter.Request> createExportRequests(Map<PartitionId, Path> directories) {
    Map<Path, List<PartitionCounters>> countersByPath = new LinkedHashMap<>();
    directories.forEach(
        (partition, path) ->
            countersByPath
                .computeIfAbsent(path, _ -> new ArrayList<>())
                .add(copyCountersForExport(partition)));
    return countersByPath.entrySet().stream()
        .map(entry -> new ExportWriter.Request(entry.getValue(), entry.getKey()))
        .toList();
  }

  @Override
  public CompletableFuture<Void> exportForReplay(
      Map<PartitionId, Long> nextSequenceNumbers, Path directory) {
    List<PartitionCounters> counters =
        nextSequenceNumbers.entrySet().stream()
            .map(
                entry ->
                    copyCountersForExport(entry.getKey()).withNextSequenceNumber(entry.getValue()))
            .toList();
    return writeExports(
        List.of(new ExportWriter.Request(counters, directory)), /* keepsWriteReserve= */ false);
  }

  private PartitionCounters copyCountersForExport(PartitionId partition) {
    return totals.getOrCreate(partition.toOrdinal()).copyForExport(store.getMapping());
  }

  private CompletableFuture<Void> writeExports(
      List<ExportWriter.Request> requests, boolean keepsWriteReserve) {
    CompletableFuture<Void> completion =
        write(
            new ExportWriter(
                context, requests, mergeScheduler.findSharedDictionary(), keepsWriteReserve),
            createSnapshot());
    mergeScheduler.getWorkloadDetector().recordExport(completion);
    return completion;
  }

  @Override
  public CompletableFuture<ContentDigest> computeDigest() {
    ContentDigest.Builder digest = new ContentDigest.Builder();
    for (PartitionCounters counters : totals.getAll()) {
      digest.addCounter(counters.getPartitionOrdinal(), counters.getNextSequenceNumber());
    }
    return new DigestTask(context, createSnapshot(), digest).startScan();
  }

  @Override
  public void requestVerification() {
    verifier.requestVerification();
  }

  @Override
  public CompletableFuture<PreparedImport> prepareImport(Path directory) {
    return loadImport(directory, CheckpointReader.Purpose.STORED_IMPORT);
  }

  @Override
  public CompletableFuture<PreparedImport> prepareNewImport(Path directory) {
    return loadImport(directory, CheckpointReader.Purpose.NEW_IMPORT);
  }

  private CompletableFuture<PreparedImport> loadImport(
      Path directory, CheckpointReader.Purpose purpose) {
    List<LeafColumns> searchedColumns =
        leaves.getLeaves().stream().map(OpenLeaf::getColumns).toList();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            LoadedContent content = CheckpointReader.load(context, directory, purpose);
            content
                .leaves()
                .forEach(
                    leaf ->
                        leaf.prepareForSearches(
                            searchedColumns, StepRunner.createSerial(() -> {})));
            mergeScheduler.measureDisk();
            preparedImports.add(content);
            if (context.closed().get()) {
              content.discard();
            }
            return content;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        context.backgroundExecutor());
  }

  @Override
  public void attachPartition(PreparedImport preparedImport) {
    LoadedContent content = (LoadedContent) preparedImport;
    Set<PartitionId> partitions = content.listPartitions();
    removePartitions(partitions);
    boolean wasEmpty = leaves.getLeaves().stream().allMatch(leaf -> leaf.getCurrentCount() == 0);
    content.leaves().forEach(meter::recordImport);
    content.leaves().forEach(OpenLeaf::markImported);
    addContent(content);
    if (!partitions.isEmpty()) {
      context.liveCounts().addPartitions(partitions, /* areOnlyDocuments= */ wasEmpty);
    }
    mergeScheduler.getWorkloadDetector().recordImport(partitions.size());
    onLayoutChange();
  }

  @Override
  public UnindexedFieldState getExportedUnindexedFieldState(PartitionId partition) {
    return copyCountersForExport(partition).getUnindexedFieldState();
  }

  @Override
  public void setExportedUnindexedFieldState(
      PartitionId partition, UnindexedFieldState unindexedFieldState) {
    totals
        .getOrCreate(partition.toOrdinal())
        .setExportedUnindexedFieldState(unindexedFieldState, store.getMapping());
  }

  @Override
  public void setOutgoingGroups(List<List<PartitionId>> groups) {
    context.liveCounts().setOutgoingGroups(groups);
    mergeScheduler.getWorkloadDetector().setHasOutgoingPartitions(!groups.isEmpty());
  }

  @Override
  public void setHasHiddenPartitions(boolean hasHiddenPartitions) {
    mergeScheduler.getWorkloadDetector().setHasHiddenPartitions(hasHiddenPartitions);
  }

  @Override
  public void dropPartitions(Set<PartitionId> partitions) {
    removePartitions(partitions);
    mergeScheduler.getWorkloadDetector().recordDrop(partitions.size());
    onLayoutChange();
  }

  @Override
  public void removeIds(PartitionId partition, List<String> ids) {
    ids.forEach(id -> store.removeId(partition.toOrdinal(), id));
    onLayoutChange();
  }

  @Override
  public IdCursor openIdCursor(PartitionId partition) {
    return new LeafIdCursor(createSnapshot(), partition, status -> status != DocumentStatus.DEAD);
  }

  @Override
  public IdCursor openTombstoneCursor(PartitionId partition) {
    return new LeafIdCursor(
        createSnapshot(), partition, status -> status == DocumentStatus.TOMBSTONE);
  }

  @Override
  public boolean hasUnindexedField(PartitionId partition, String id) {
    return store.hasUnindexedField(partition.toOrdinal(), id);
  }

  @Override
  public @Nullable DocumentState getDocumentState(PartitionId partition, String id) {
    CurrentDocument current = store.find(DocumentKey.of(id), partition.toOrdinal());
    if (current == null) {
      return null;
    }
    boolean isLive = current.isLive();
    return new DocumentState(
        id,
        current.getVersion(),
        current.getSequenceNumber(),
        isLive ? current.readSource(store.getMapping()) : null,
        isLive ? 0 : current.leaf().getContent().getDeletedAtMillis(current.document()));
  }

  @Override
  public void loadSources(List<String> ids) {
    context
        .sourceLoader()
        .findUncached(
            batch -> {
              long[] idHashes = ids.stream().mapToLong(id -> DocumentKey.of(id).hash()).toArray();
              leaves
                  .getLeaves()
                  .forEach(
                      leaf -> leaf.addReads(batch, idHashes, VersionedArray.LATEST, _ -> true));
            })
        .readRanges();
  }

  @Override
  public void putDocumentState(
      PartitionId partition, DocumentState state, FeatureVersion entryVersion) {
    try {
      store.putState(partition.toOrdinal(), state, entryVersion);
      advanceSequenceNumber(partition, state.sequenceNumber() + 1);
      flushExcess();
    } finally {
      DocumentMemory.unlockLargeDocument();
    }
  }

  @Override
  public long getTextChangeCount() {
    return store.getTextChangeCount();
  }

  @Override
  public long getNextSequenceNumber(PartitionId partition) {
    PartitionCounters counters = totals.find(partition.toOrdinal());
    return counters == null ? 0 : counters.getNextSequenceNumber();
  }

  @Override
  public void advanceSequenceNumber(PartitionId partition, long sequenceNumber) {
    totals.getOrCreate(partition.toOrdinal()).advanceSequenceNumber(sequenceNumber);
  }

  @Override
  public void close() {
    context.closed().set(true);
    List.copyOf(leaves.getLeaves()).forEach(leaves::remove);
    meter.measure();
    meter.close();
    context.liveCounts().close();
    mergeScheduler.close();
    preparedImports.forEach(LoadedContent::discard);
  }

  /**
   * Keeps the undo log from {@code version} on while {@code references} is open, and frees the
   * rest.
   */
  private void keepVersion(long version, ReferenceCount references) {
    openVersions.addLast(new OpenVersion(version, references));
    truncateUndoLog();
  }

  private void truncateUndoLog() {
    while (!openVersions.isEmpty() && openVersions.getFirst().references.isClosed()) {
      openVersions.removeFirst();
    }
    context
        .undoLog()
        .truncate(
            openVersions.isEmpty()
                ? context.undoLog().getPosition()
                : openVersions.getFirst().version);
  }

  /** The leader's refusals cannot bound the buffer of a replica that replays or catches up. */
  private boolean isFlushRequired() {
    return mergeScheduler.hasUnfinishedFlush() && context.memory().isFlushRequired();
  }

  /**
   * Without this, each of hundreds of replaying shards would keep its entry's tokens until its next
   * tick.
   */
  private void finishEntry() {
    HeapAccounts.getCurrent().trimCache();
    context.tokenPipeline().finishTasks();
    leaves.recordFinishedTokens();
    if (leaves.freezeIfFull()) {
      onLayoutChange();
    }
    flushExcess();
  }

  /** Runs after each write, so it computes the limit only if the node's backlog has changed. */
  private boolean hasGrowthRequiredFlush() {
    long backlogBytes = context.memory().getBacklogBytes();
    if (backlogBytes == checkedBacklogBytes) {
      return false;
    }
    checkedBacklogBytes = backlogBytes;
    return isFlushRequired();
  }

  private void flushExcess() {
    while (isFlushRequired()) {
      mergeScheduler.finishOldestFlush();
    }
  }

  private void onLayoutChange() {
    leaves.freezeIfFull();
    mergeScheduler.startDueTasks();
    meter.measure();
  }

  private void addContent(LoadedContent content) {
    // A leaf is added before those that rank equal, so this keeps the order of buffer chunks.
    content.leaves().reversed().forEach(leaves::add);
    reencodeColumns(content.leaves(), content.widenedOrdinals());
    content.partitions().forEach(totals::add);
    meter.measure();
    content.markAttached();
  }

  /**
   * Re-encodes the fields on whose widening the mapping and {@code widenedOrdinals} disagree, and
   * returns whether there are any.
   */
  private boolean reencodeColumns(List<OpenLeaf> candidates, List<Integer> widenedOrdinals) {
    Mapping mapping = store.getMapping();
    List<FieldMapping> fields =
        mapping.getFields().stream()
            .filter(
                field -> LongWidening.isWidened(field) != widenedOrdinals.contains(field.ordinal()))
            .toList();
    leaves.reencodeColumns(candidates, mapping, fields);
    return !fields.isEmpty();
  }

  private void removePartitions(Set<PartitionId> partitions) {
    context.tokenPipeline().finishTasks();
    context
        .liveCounts()
        .removePartitions(
            partitions, partition -> getPartitionStatistics(partition).documentCount() > 0);
    IntSet ordinals = new IntOpenHashSet();
    IntSet occupiedOrdinals = new IntOpenHashSet();
    for (PartitionId partition : partitions) {
      PartitionStatistics statistics = getPartitionStatistics(partition);
      ordinals.add(partition.toOrdinal());
      if (statistics.documentCount() + statistics.tombstoneCount() > 0) {
        occupiedOrdinals.add(partition.toOrdinal());
      }
    }
    for (OpenLeaf leaf : List.copyOf(leaves.getLeaves())) {
      if (leaf.hasOnlyPartitions(ordinals)) {
        leaves.remove(leaf);
      } else {
        leaf.markPartitionsDead(occupiedOrdinals);
        leaf.forgetPartitions(ordinals);
      }
    }
    ordinals.forEach(totals::remove);
  }

  private CompletableFuture<Void> write(SnapshotWriter writer, LeafSnapshot snapshot) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            writer.writeSnapshot(snapshot);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        context.backgroundExecutor());
  }
}
