package com.kavra.search.model.cluster;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobState;
import java.util.List;

/** One edit of the cluster map. {@link ClusterMapBuilder#apply} defines the effect of each. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface MapChange {
  /** Sets the cluster's id and the next ids to allocate. The first change of every map. */
  record Initialize(long clusterId, int nextShardId, long nextOperationId) implements MapChange {}

  /**
   * A step of the finalization of an upgrade.
   *
   * @param version see {@link ClusterMap#getFeatureVersion}
   * @param requiredVersion see {@link ClusterMap#getRequiredFeatureVersion}
   */
  record SetFeatureVersion(FeatureVersion version, FeatureVersion requiredVersion)
      implements MapChange {}

  record PutNode(NodeInfo node) implements MapChange {}

  record RemoveNode(NodeId nodeId) implements MapChange {}

  /**
   * Permanently excludes node ids. Those in the map stay, as superseded, until they host nothing.
   */
  record ExpelNodes(List<NodeId> nodeIds) implements MapChange {}

  /** Sets the ids that left the map, or were superseded, while they were draining. */
  record PutDepartedDrainedNodes(List<NodeId> nodeIds) implements MapChange {}

  record PutMetadataGroup(GroupMembership membership) implements MapChange {}

  record PutIndex(IndexMetadata index) implements MapChange {}

  /** Removes an index together with its generations, shards and moves. */
  record RemoveIndex(IndexId indexId) implements MapChange {}

  /**
   * Sets the names of {@link ClusterMap#wasNameReleased}, oldest first. Needs feature version 5.
   */
  record PutReleasedNames(List<String> names) implements MapChange {
    /** Precedes each of {@code names} that was an alias. No valid name contains it. */
    static final String ALIAS_PREFIX = "#";

    /** Stands for the names that the list may lack. No valid name contains it. */
    static final String ANY_NAME = "*";

    /** The list of a map that knows none of the released names. */
    public static final PutReleasedNames UNKNOWN =
        new PutReleasedNames(List.of(ANY_NAME, ALIAS_PREFIX + ANY_NAME));
  }

  /** Adds one of {@link ClusterMap#getRetainedSources}. Needs feature version 5. */
  record AddRetainedSource(RetainedSource source) implements MapChange {}

  record PutPlacement(IndexId indexId, IndexPlacement placement) implements MapChange {}

  record PutGeneration(IndexId indexId, Generation generation) implements MapChange {}

  record RemoveGeneration(IndexId indexId, int number) implements MapChange {}

  record AssignPartition(IndexId indexId, PartitionId partition, ShardId shardId)
      implements MapChange {}

  record PutShard(ShardInfo shard) implements MapChange {}

  record RemoveShard(ShardId shardId) implements MapChange {}

  /** Closes the replicas of a shard that a recovery could not continue. */
  record AbandonShard(ShardId shardId) implements MapChange {}

  /** Reverts {@link AbandonShard}. */
  record ReopenShard(ShardId shardId) implements MapChange {}

  /** Marks a recovery as unfinished, unless one already is. */
  record StartRecovery(long firstOperationId) implements MapChange {}

  /** Reverts {@link StartRecovery}. */
  record FinishRecovery() implements MapChange {}

  record PutMove(MoveInfo move) implements MapChange {}

  record RemoveMove(long moveId) implements MapChange {}

  /**
   * Assigns the partition of each move to its target, and removes the move. Needs feature version
   * 6.
   */
  record CompleteMoves(List<Long> moveIds) implements MapChange {}

  record PutSchemaChange(SchemaChange change) implements MapChange {}

  record RemoveSchemaChange(long changeId) implements MapChange {}

  record PutRepository(RepositoryInfo repository) implements MapChange {}

  record RemoveRepository(String name) implements MapChange {}

  record PutSnapshotJob(SnapshotJob job) implements MapChange {}

  record RemoveSnapshotJob(String jobId) implements MapChange {}

  /** Adds or replaces a record, and removes the oldest past the limit. */
  record PutAppliedRequest(AppliedRequest request) implements MapChange {}

  record PutTemplate(IndexTemplate template) implements MapChange {}

  record RemoveTemplate(IndexTemplate.Key key) implements MapChange {}

  /** Needs feature version 6. */
  record PutSearchPipeline(StoredPipeline pipeline) implements MapChange {}

  record RemoveSearchPipeline(String name) implements MapChange {}

  /** Needs feature version 6. */
  record PutRankingFile(StoredRankingFile file) implements MapChange {}

  record RemoveRankingFile(String key) implements MapChange {}

  record PutJob(Job job) implements MapChange {}

  record PutJobState(long jobId, JobState state) implements MapChange {}

  record RemoveJob(long jobId) implements MapChange {}
}
