package com.kavra.search.cluster.search.fanout;

import static com.google.common.base.Preconditions.checkState;

import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.ownership.PartitionTable;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.EmptiedShard;
import com.kavra.search.cluster.shard.state.ServingState;
import com.kavra.search.cluster.shard.state.ShardSnapshot;
import com.kavra.search.engine.DocumentAddress;
import com.kavra.search.engine.DocumentRevision;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.FieldStatistics;
import com.kavra.search.engine.Leaf;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The state that all replicas of a shard have after a read barrier. A partition's only content is
 * the number of writes that this shard has for it.
 */
final class FakeShard {
  final ShardLocation location;
  final Map<PartitionId, Long> writeCounts = new TreeMap<>();
  PartitionTable table = PartitionTable.EMPTY;
  IndexSchema schema;
  int openSnapshotCount;
  boolean hasSourceReadBacklog;

  /** The size that snapshots report, whatever they hold. */
  long documentCount;

  long textChangeCount;
  final List<EmptiedShard> emptiedShards = new ArrayList<>();

  /** The size of all values that have been overwritten. */
  long overwrittenBytes;

  final List<EngineSnapshot.RemovedLeaf> removedLeaves = new ArrayList<>();
  long retentionLimitBytes = Long.MAX_VALUE;
  long flushedChunkLimitBytes = Long.MAX_VALUE;
  long frozenChunkBytes;
  long freeDiskBytes = Long.MAX_VALUE;
  boolean isEngineClosed;

  FakeShard(ShardLocation location, IndexSchema schema) {
    this.location = location;
    this.schema = schema;
  }

  void updateState(PartitionId partition, UnaryOperator<PartitionState> change) {
    table = table.withStates(Map.of(partition, change.apply(table.getState(partition))));
  }

  ShardSnapshot acquireSnapshot() {
    openSnapshotCount++;
    return new ShardSnapshot(
        0, schema, ServingState.SERVING, table, List.copyOf(emptiedShards), new Content());
  }

  /**
   * Stands in for the engine's snapshot, and checks that it is released once and not used after.
   */
  final class Content implements EngineSnapshot {
    private final Map<PartitionId, Long> frozenWriteCounts = new TreeMap<>(writeCounts);
    private final long startOverwrittenBytes = overwrittenBytes;
    private final int startRemovedLeafCount = removedLeaves.size();
    private int referenceCount = 1;

    @Override
    public boolean hasSourceReadBacklog() {
      return hasSourceReadBacklog;
    }

    @Override
    public List<EngineSnapshot.RemovedLeaf> listRemovedLeaves() {
      return removedLeaves.subList(startRemovedLeafCount, removedLeaves.size());
    }

    @Override
    public long getRetentionLimitBytes() {
      return retentionLimitBytes;
    }

    @Override
    public long getFlushedChunkLimitBytes() {
      return flushedChunkLimitBytes;
    }

    @Override
    public long getFrozenChunkBytes() {
      return frozenChunkBytes;
    }

    @Override
    public long readFreeDiskBytes() {
      return freeDiskBytes;
    }

    @Override
    public boolean isEngineClosed() {
      return isEngineClosed;
    }

    @Override
    public long getUndoBytes() {
      return overwrittenBytes - startOverwrittenBytes;
    }

    Set<PartitionId> getPartitions() {
      return frozenWriteCounts.keySet();
    }

    long getWriteCount(PartitionId partition) {
      checkState(referenceCount > 0, "the snapshot was read after its release");
      return frozenWriteCounts.getOrDefault(partition, 0L);
    }

    @Override
    public void release() {
      checkState(referenceCount > 0, "the snapshot was released twice");
      referenceCount--;
      openSnapshotCount -= referenceCount == 0 ? 1 : 0;
    }

    @Override
    public boolean tryRetain() {
      checkState(referenceCount++ > 0, "the snapshot was retained after its release");
      return true;
    }

    @Override
    public List<Leaf> getLeaves() {
      throw new UnsupportedOperationException();
    }

    @Override
    public DocumentAddress find(String id, Predicate<PartitionId> partitions) {
      throw new UnsupportedOperationException();
    }

    @Override
    public DocumentState getDocument(String id, Predicate<PartitionId> partitions) {
      throw new UnsupportedOperationException();
    }

    @Override
    public DocumentRevision.Scan startRevisionScan() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getLiveDocumentCount() {
      return documentCount;
    }

    @Override
    public long getTextChangeCount() {
      return textChangeCount;
    }

    @Override
    public FieldStatistics getFieldStatistics(String fieldName) {
      throw new UnsupportedOperationException();
    }
  }
}
