package com.kavra.search.simulation.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.primitives.Bytes;
import com.kavra.search.engine.ContentDigest;
import com.kavra.search.engine.DataSize;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.EngineStatistics;
import com.kavra.search.engine.IdCursor;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.PartitionStatistics;
import com.kavra.search.engine.PreparedImport;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.TombstoneTimes;
import com.kavra.search.engine.UnindexedFieldState;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.script.ScriptJson;
import com.kavra.search.model.script.UpdateScript;
import com.kavra.search.model.script.WorkMeter;
import com.kavra.search.simulation.engine.MemoryEngineFactory.Content;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ShardEngine} for a few dozen {@link Listing}s, with the real engine's versions, sequence
 * numbers and tombstones. A patch replaces the whole document.
 */
public final class MemoryEngine implements ShardEngine {
  /** Validates the results of scripts. Null until the schema changes after this engine opened. */
  private @Nullable Mapping changedMapping;

  private record MemoryImport(List<MemoryPartition> partitions, Path directory)
      implements PreparedImport {
    @Override
    public void discard() {}

    @Override
    public Set<PartitionId> listPartitions() {
      return partitions.stream().map(MemoryPartition::id).collect(Collectors.toSet());
    }
  }

  /** An id of this length gives its document a size on disk, and counts in its statistics. */
  public static final int MIN_PADDED_ID_LENGTH = 200;

  private final ShardId shard;
  private final PartitionFiles files;
  private final MemoryEngineFactory.NodeColumns columns;
  private final Executor fileExecutor;
  private final EngineObserver observer;
  private final Map<PartitionId, MemoryPartition> partitions = new TreeMap<>();

  /** For each top-level field that was added since this engine opened. */
  private final Table<PartitionId, String, Long> firstIndexedSequenceNumbers =
      TreeBasedTable.create();

  private byte[] sourcePadding = {};
  private Predicate<String> isPadded = _ -> true;
  private long metadataShareBytes = Long.MAX_VALUE;
  private boolean isBufferFull;
  private boolean isTombstoneLimitReached;
  private long maxDocumentCount = Long.MAX_VALUE;
  private long refusalInterval = Long.MAX_VALUE;
  private boolean defersWrites = true;

  MemoryEngine(
      ShardId shard,
      List<MemoryPartition> content,
      PartitionFiles files,
      MemoryEngineFactory.NodeColumns columns,
      Executor fileExecutor,
      EngineObserver observer) {
    this.shard = shard;
    this.files = files;
    this.columns = columns;
    columns.openEngines.add(this);
    this.fileExecutor = fileExecutor;
    this.observer = observer;
    content.forEach(this::putPartition);
  }

  @Override
  public void setSchema(IndexSchema schema) {
    if (changedMapping != null) {
      schema.mapping().getFields().stream()
          .skip(changedMapping.getFields().size())
          .forEach(
              field ->
                  partitions.forEach(
                      (id, partition) ->
                          firstIndexedSequenceNumbers.put(
                              id, field.name(), partition.nextSequenceNumber())));
    }
    changedMapping = schema.mapping();
  }

  @Override
  public WriteSequence startWrites(
      List<WriteOperation> operations, long timestampMillis, WriteBudget budget) {
    return new WriteSequence() {
      private final Set<String> deferredIds = new HashSet<>();
      private int admittedCount;

      // Defers writes in some entries, as the real engine does when they have large documents.
      @Override
      public boolean tryAdmit(int index, PartitionId partition) {
        return !deferredIds.contains(operations.get(index).id())
            && (!defersWrites || timestampMillis % 4 != 0 || admittedCount++ == 0);
      }

      @Override
      public PartitionId findPartition(int index, Predicate<PartitionId> isSelected) {
        return findHolder(operations.get(index).id(), isSelected);
      }

      @Override
      public OperationOutcome apply(int index, PartitionId partition, boolean hasPreviousEpoch) {
        if ((timestampMillis + index + 1) % refusalInterval == 0) {
          return new OperationOutcome.Failure(new KavraException(ErrorType.BUSY, "at a limit"));
        }
        WriteOperation operation = operations.get(index);
        if (columns.isEnforced
            && budget.heapState().reachedColumnLimitBytes() > 0
            && findHolder(operation.id(), partition::equals) == null) {
          return new OperationOutcome.Failure(
              new KavraException(ErrorType.BUSY, "a voter is at its column limit"));
        }
        OperationOutcome outcome = applyWrite(partition, operation, timestampMillis);
        if (operation.action().defersLaterWrites() && outcome instanceof OperationOutcome.Success) {
          deferredIds.add(operation.id());
        }
        return outcome;
      }

      @Override
      public void close() {}
    };
  }

  private OperationOutcome applyWrite(
      PartitionId partition, WriteOperation operation, long timestampMillis) {
    DocumentState previous = getPartition(partition).states().get(operation.id());
    boolean isLive = previous != null && !previous.isTombstone();
    if (!isLive
        && operation.condition() instanceof WriteCondition.IfSeqNo
        && operation.action() instanceof WriteAction.ScriptedUpdate) {
      return new OperationOutcome.Failure(
          new KavraException(ErrorType.DOCUMENT_MISSING, "missing"));
    }
    boolean isConditionMet =
        !(operation.condition() instanceof WriteCondition.IfSeqNo condition)
            || (isLive && previous.sequenceNumber() == condition.seqNo());
    if (!isConditionMet || (isLive && operation.action() instanceof WriteAction.Create)) {
      return new OperationOutcome.Failure(
          new KavraException(ErrorType.VERSION_CONFLICT, "conflict"));
    }
    byte[] source =
        switch (operation.action()) {
          case WriteAction.Index index -> index.source();
          case WriteAction.Create create -> create.source();
          case WriteAction.Update update ->
              isLive ? Listing.applyPatch(previous.source(), update.patch()) : update.upsert();
          case WriteAction.ScriptedUpdate update -> executeScript(update, previous);
          case WriteAction.Delete _ -> null;
        };
    if (source == null && operation.action() instanceof WriteAction.Update) {
      return new OperationOutcome.Failure(
          new KavraException(ErrorType.DOCUMENT_MISSING, "missing"));
    }
    if ((source == null && operation.action() instanceof WriteAction.ScriptedUpdate)
        || (isLive
            && operation.action() instanceof WriteAction.Update update
            && update.detectNoop()
            && new String(source, UTF_8).equals("{}"))) {
      return new OperationOutcome.Success(
          WriteResult.NOOP, previous.version(), previous.sequenceNumber());
    }
    if (changedMapping != null && operation.action() instanceof WriteAction.ScriptedUpdate) {
      try {
        var _ = DocumentParser.parse(changedMapping, source);
      } catch (KavraException e) {
        return new OperationOutcome.Failure(e);
      }
    }
    DocumentState state =
        new DocumentState(
            operation.id(),
            previous == null ? 1 : previous.version() + 1,
            getNextSequenceNumber(partition),
            source,
            source == null ? timestampMillis : 0);
    putDocumentState(partition, state, FeatureVersion.LATEST);
    observer.onWrite(shard, partition, previous, state);
    WriteResult result =
        source == null
            ? (isLive ? WriteResult.DELETED : WriteResult.NOT_FOUND)
            : (isLive ? WriteResult.UPDATED : WriteResult.CREATED);
    return new OperationOutcome.Success(result, state.version(), state.sequenceNumber());
  }

  /** Returns null for a no-op. The document must exist, and the script must not delete it. */
  private static byte[] executeScript(WriteAction.ScriptedUpdate update, DocumentState document) {
    WorkMeter meter = new WorkMeter(document.source().length);
    UpdateScript.Result result =
        UpdateScript.decodeProgram(update.program())
            .execute(
                ScriptJson.parseObject(document.source()),
                document.id(),
                document.version(),
                update.params(),
                meter);
    return result.effect() == UpdateScript.Effect.NOOP
        ? null
        : ScriptJson.encodeObject(result.source(), meter);
  }

  private PartitionId findHolder(String id, Predicate<PartitionId> isSelected) {
    return partitions.values().stream()
        .filter(partition -> partition.states().containsKey(id) && isSelected.test(partition.id()))
        .map(MemoryPartition::id)
        .findFirst()
        .orElse(null);
  }

  @Override
  public void expireTombstones(Predicate<PartitionId> isSelected, long limitMillis) {
    partitions.replaceAll(
        (id, partition) ->
            isSelected.test(id)
                ? partition.withoutStates(
                    it -> it.isTombstone() && it.deletedAtMillis() < limitMillis)
                : partition);
  }

  @Override
  public void expireTombstonesBelow(
      Map<PartitionId, Long> sequenceNumberLimits, long retainedSinceMillis) {
    partitions.replaceAll(
        (id, partition) ->
            partition.withoutStates(
                it ->
                    it.isTombstone()
                        && !TombstoneTimes.isRetained(it.deletedAtMillis(), retainedSinceMillis)
                        && it.sequenceNumber() < sequenceNumberLimits.getOrDefault(id, 0L)));
  }

  @Override
  public CompletableFuture<ContentDigest> computeDigest() {
    ContentDigest.Builder builder = new ContentDigest.Builder();
    partitions.forEach(
        (id, partition) -> {
          builder.addCounter(id.toOrdinal(), getNextSequenceNumber(id));
          partition.states().values().forEach(state -> builder.addDocument(id.toOrdinal(), state));
        });
    return CompletableFuture.supplyAsync(builder::build, fileExecutor);
  }

  @Override
  public EngineSnapshot createSnapshot() {
    return new MemorySnapshot(List.copyOf(partitions.values()));
  }

  @Override
  public PartitionStatistics getPartitionStatistics(PartitionId partition) {
    var states = getPartition(partition).states().values();
    long tombstoneCount = states.stream().filter(DocumentState::isTombstone).count();
    long documentCount = states.size() - tombstoneCount;
    long paddingBytes =
        states.stream()
            .filter(state -> !state.isTombstone() && state.id().length() >= MIN_PADDED_ID_LENGTH)
            .mapToLong(state -> state.id().length())
            .sum();
    return new PartitionStatistics(
        documentCount, tombstoneCount, documentCount * 16 + paddingBytes);
  }

  @Override
  public EngineStatistics getStatistics() {
    int bufferedCount = isBufferFull ? 1 : 0;
    return new EngineStatistics(
        bufferedCount,
        bufferedCount,
        0,
        0,
        0,
        countDocuments(),
        0,
        new DataSize(countDocuments(), 0, 0));
  }

  @Override
  public boolean isBufferFull() {
    return isBufferFull;
  }

  public void setBufferFull(boolean isFull) {
    isBufferFull = isFull;
  }

  /** Makes the columns overrun their limit while more documents than this are live. */
  public void setMaxDocumentCount(long documentCount) {
    maxDocumentCount = documentCount;
    columns.limitBytes = documentCount;
  }

  /** Makes one in {@code interval} writes get 429, depending only on its log entry. */
  public void setRefusalInterval(long interval) {
    refusalInterval = interval;
  }

  /** For a test that counts messages. Call it on every replica, before the first write. */
  public void disableDeferrals() {
    defersWrites = false;
  }

  public void setMetadataShareBytes(long byteCount) {
    metadataShareBytes = byteCount;
  }

  @Override
  public long getMetadataShareBytes() {
    return metadataShareBytes;
  }

  @Override
  public CompletableFuture<PreparedImport> prepareNewImport(Path directory) {
    return isColumnLimitOverrun()
        ? CompletableFuture.failedFuture(
            new KavraException(ErrorType.TOO_LARGE, "the columns exceed their limit"))
        : prepareImport(directory);
  }

  @Override
  public long getReachedColumnLimitBytes() {
    return isColumnLimitOverrun()
            || (columns.isEnforced && columns.getUsedBytes() >= columns.limitBytes)
        ? 1
        : 0;
  }

  long countUnflushedStates() {
    return partitions.values().stream().mapToLong(files::countUnflushedStates).sum();
  }

  @Override
  public boolean retainsObsoleteFiles() {
    return files.hasUnusedCheckpointFile();
  }

  @Override
  public long getNodeUnflushedBytes() {
    return columns.getCheckpointBytes();
  }

  @Override
  public boolean isTombstoneLimitReached() {
    return isTombstoneLimitReached;
  }

  public void setTombstoneLimitReached(boolean isReached) {
    isTombstoneLimitReached = isReached;
  }

  @Override
  public boolean isColumnLimitOverrun() {
    return maxDocumentCount != Long.MAX_VALUE && countDocuments() > maxDocumentCount;
  }

  @Override
  public CompletableFuture<Void> writeCheckpoint(Path directory, byte[] state) {
    Content content;
    try {
      content =
          new Content(
              state,
              columns.isEnforced
                  ? files.linkToCheckpoint(partitions.values(), directory)
                  : List.copyOf(partitions.values()));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(new UncheckedIOException(e));
    }
    return CompletableFuture.runAsync(() -> content.write(directory), fileExecutor);
  }

  @Override
  public CompletableFuture<Void> exportPartitions(Map<PartitionId, Path> directories) {
    return writeExports(directories, /* keepsWriteReserve= */ false);
  }

  @Override
  public CompletableFuture<Void> exportLeavingReserve(Map<PartitionId, Path> directories) {
    return writeExports(directories, /* keepsWriteReserve= */ true);
  }

  /** As in the real engine, a disk that lacks the write reserve already need not keep it. */
  private long computeMaxExportBytes(boolean keepsWriteReserve) {
    long measuredBytes = files.measureFreeBytes();
    long otherBytes = columns.exportBytes + columns.incomingBytesSupplier.getAsLong();
    long spareBytes = measuredBytes - columns.getRequiredFreeBytes();
    long maxBytes = (measuredBytes - otherBytes) / 2;
    return keepsWriteReserve && spareBytes >= 0
        ? Math.min(maxBytes, spareBytes - otherBytes)
        : maxBytes;
  }

  @Override
  public long getNodeReclaimingBytes() {
    return columns.exportBytes;
  }

  private CompletableFuture<Void> writeExports(
      Map<PartitionId, Path> directories, boolean keepsWriteReserve) {
    long sizeBytes =
        MemoryEngineFactory.PADDED_DOCUMENT_BYTES
            * directories.keySet().stream()
                .mapToLong(partition -> getPartitionStatistics(partition).documentCount())
                .sum();
    if (columns.isEnforced && sizeBytes > computeMaxExportBytes(keepsWriteReserve)) {
      return CompletableFuture.failedFuture(
          new IOException("the disk lacks the space for an export of " + sizeBytes + " bytes"));
    }
    long reservedBytes = columns.isEnforced ? sizeBytes : 0;
    columns.exportBytes += reservedBytes;
    columns.reserveExportCount += keepsWriteReserve ? 0 : 1;
    Map<Path, List<MemoryPartition>> contents = new LinkedHashMap<>();
    directories.forEach(
        (partition, directory) ->
            contents
                .computeIfAbsent(directory, _ -> new ArrayList<>())
                .add(getPartition(partition)));
    return CompletableFuture.runAsync(
            () ->
                contents.forEach(
                    (directory, exported) -> new Content(new byte[0], exported).write(directory)),
            fileExecutor)
        .whenComplete((_, _) -> columns.exportBytes -= reservedBytes);
  }

  @Override
  public CompletableFuture<Void> exportForReplay(
      Map<PartitionId, Long> nextSequenceNumbers, Path directory) {
    List<MemoryPartition> exported =
        nextSequenceNumbers.entrySet().stream()
            .map(
                entry ->
                    new MemoryPartition(
                        entry.getKey(), getPartition(entry.getKey()).states(), entry.getValue()))
            .toList();
    return CompletableFuture.runAsync(
        () -> new Content(new byte[0], exported).write(directory), fileExecutor);
  }

  @Override
  public CompletableFuture<PreparedImport> prepareImport(Path directory) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return new MemoryImport(Content.read(directory).partitions(), directory);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        fileExecutor);
  }

  @Override
  public void attachPartition(PreparedImport preparedImport) {
    MemoryImport imported = (MemoryImport) preparedImport;
    imported.partitions().forEach(this::putPartition);
    if (columns.isEnforced) {
      imported
          .partitions()
          .forEach(partition -> files.linkFile(partition, Content.getFile(imported.directory())));
    }
  }

  @Override
  public void dropPartitions(Set<PartitionId> dropped) {
    for (PartitionId partition : dropped) {
      partitions.remove(partition);
      firstIndexedSequenceNumbers.row(partition).clear();
      files.recordDrop(partition);
    }
  }

  @Override
  public void removeIds(PartitionId partition, List<String> ids) {
    putPartition(getPartition(partition).withoutStates(state -> ids.contains(state.id())));
  }

  @Override
  public IdCursor openIdCursor(PartitionId partition) {
    Iterator<String> ids = getPartition(partition).states().keySet().iterator();
    return new IdCursor() {
      @Override
      public List<String> readIds(int maxCount) {
        return ImmutableList.copyOf(Iterators.limit(ids, maxCount));
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public DocumentState getDocumentState(PartitionId partition, String id) {
    DocumentState state = getPartition(partition).states().get(id);
    if (sourcePadding.length == 0 || state == null || state.isTombstone() || !isPadded.test(id)) {
      return state;
    }
    return new DocumentState(
        id,
        state.version(),
        state.sequenceNumber(),
        Bytes.concat(sourcePadding, state.source()),
        0);
  }

  /** Makes the sources that a move reads longer, beyond what a simulated disk could store. */
  public void setSourcePadding(int byteCount) {
    sourcePadding = " ".repeat(byteCount).getBytes(UTF_8);
  }

  /** Like {@link #setSourcePadding(int)}, for the document {@code id} alone. */
  public void setSourcePadding(int byteCount, String id) {
    setSourcePadding(byteCount);
    isPadded = id::equals;
  }

  @Override
  public void putDocumentState(
      PartitionId partition, DocumentState state, FeatureVersion entryVersion) {
    putPartition(getPartition(partition).withState(state));
  }

  @Override
  public long getTextChangeCount() {
    EngineSnapshot snapshot = createSnapshot();
    try {
      return snapshot.getTextChangeCount();
    } finally {
      snapshot.release();
    }
  }

  @Override
  public long getNextSequenceNumber(PartitionId partition) {
    return getPartition(partition).nextSequenceNumber();
  }

  @Override
  public boolean hasUnindexedField(PartitionId partition, String id) {
    DocumentState state = getPartition(partition).states().get(id);
    return state != null
        && !state.isTombstone()
        && firstIndexedSequenceNumbers.row(partition).entrySet().stream()
            .anyMatch(
                field ->
                    state.sequenceNumber() < field.getValue()
                        && ScriptJson.parseObject(state.source()).containsKey(field.getKey()));
  }

  @Override
  public UnindexedFieldState getExportedUnindexedFieldState(PartitionId partition) {
    return UnindexedFieldState.NONE;
  }

  @Override
  public void setExportedUnindexedFieldState(
      PartitionId partition, UnindexedFieldState unindexedFieldState) {}

  @Override
  public void advanceSequenceNumber(PartitionId partition, long sequenceNumber) {
    if (sequenceNumber > getNextSequenceNumber(partition)) {
      putPartition(
          new MemoryPartition(partition, getPartition(partition).states(), sequenceNumber));
    }
  }

  @Override
  public void close() {
    columns.openEngines.remove(this);
  }

  private long countDocuments() {
    return partitions.keySet().stream()
        .mapToLong(id -> getPartitionStatistics(id).documentCount())
        .sum();
  }

  private MemoryPartition getPartition(PartitionId id) {
    MemoryPartition partition = partitions.get(id);
    return partition == null ? MemoryPartition.createEmpty(id) : partition;
  }

  private void putPartition(MemoryPartition partition) {
    partitions.put(partition.id(), partition);
  }
}
