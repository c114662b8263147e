package com.kavra.search.cluster.shard.state;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.ownership.PartitionTable;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.EntryResult;
import com.kavra.search.cluster.shard.protocol.ItemResult;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Applies client writes to the partition that owns each id (I9): the one that holds the id or its
 * tombstone, else the oldest unsealed one of the slot. Confined to the writer thread.
 */
final class WriteApplier {
  private final ShardMetadata metadata;
  private final ShardEngine engine;
  private final Predicate<PartitionId> isOwned;

  WriteApplier(ShardMetadata metadata, ShardEngine engine) {
    this.metadata = metadata;
    this.engine = engine;
    this.isOwned = partition -> metadata.getPartitions().getState(partition).phase().isOwned();
  }

  EntryResult.Writes applyEntry(long logIndex, ShardEntry.Writes entry) {
    List<BatchResult> results = new ArrayList<>(entry.batches().size());
    for (WriteBatch batch : entry.batches()) {
      results.add(
          metadata.getSessions().applyOnce(logIndex, batch, () -> applyBatch(entry, batch)));
    }
    return new EntryResult.Writes(results);
  }

  private BatchResult applyBatch(ShardEntry.Writes entry, WriteBatch batch) {
    if (metadata.isIndexDeleted() || batch.schemaEpoch() != metadata.getSchema().epoch()) {
      return BatchResult.of(BatchResult.Status.SCHEMA_MISMATCH);
    }
    BinaryReader writes = new BinaryReader(batch.encodedWrites());
    BinaryWriter results = new BinaryWriter(batch.writeCount() * 12);
    for (int start = 0; start < batch.writeCount(); start += ShardEngine.PREFETCH_COUNT) {
      int count = Math.min(ShardEngine.PREFETCH_COUNT, batch.writeCount() - start);
      List<PartitionId> firstPartitions = new ArrayList<>(count);
      List<WriteOperation> operations = new ArrayList<>(count);
      for (int i = 0; i < count; i++) {
        firstPartitions.add(PartitionId.fromOrdinal(writes.readVarInt()));
        operations.add(WriteOperation.CODEC.read(writes));
      }
      engine.prefetch(operations);
      for (int i = 0; i < count; i++) {
        ItemResult.CODEC.write(
            results, routeWrite(entry, firstPartitions.get(i), operations.get(i)));
      }
    }
    return new BatchResult(BatchResult.Status.APPLIED, results.toByteArray());
  }

  private ItemResult routeWrite(
      ShardEntry.Writes entry, PartitionId firstPartition, WriteOperation operation) {
    PartitionTable table = metadata.getPartitions();
    PartitionId partition = firstPartition;
    PartitionState state = table.getState(partition);
    if (state.isSealed()) {
      // An id lives in one partition, so one lookup replaces a probe of each generation.
      PartitionId holder = engine.findPartition(operation.id(), isOwned);
      if (holder != null) {
        return applyWrite(entry, holder, table.getState(holder), operation);
      }
    }
    ShardLocation nextGeneration = null;
    while (state.isSealed()
        && (state.phase().isOwned() || state.phase() == PartitionPhase.RETIRED)) {
      nextGeneration = state.nextGeneration();
      partition = partition.getSuccessor();
      state = table.getState(partition);
    }
    if (state.phase().isOwned()) {
      return applyWrite(entry, partition, state, operation);
    }
    return new ItemResult.Redirected(
        partition.generation(), state.successor() != null ? state.successor() : nextGeneration);
  }

  private ItemResult applyWrite(
      ShardEntry.Writes entry,
      PartitionId partition,
      PartitionState state,
      WriteOperation operation) {
    if (entry.isBufferFull() && !operation.isColumnUpdate()) {
      return new ItemResult.Finished(
          new OperationOutcome.Failure(
              new KavraException(ErrorType.BUSY, ShardEntry.Writes.BUFFER_FULL_MESSAGE)));
    }
    if (state.phase() == PartitionPhase.ACTIVE) {
      return new ItemResult.Finished(engine.apply(partition, operation, entry.timestampMillis()));
    }
    long sequenceNumber = engine.getNextSequenceNumber(partition);
    OperationOutcome outcome = engine.apply(partition, operation, entry.timestampMillis());
    if (engine.getNextSequenceNumber(partition) != sequenceNumber) {
      requireNonNull(metadata.findOutgoingMove(partition))
          .recordChange(operation.id(), sequenceNumber);
    }
    return new ItemResult.Finished(outcome);
  }
}
