package com.kavra.search.model.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.job.Job;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies changes to a copy of a map, sharing whatever they leave untouched. Used once. */
final class ClusterMapBuilder {
  static final int MAX_RELEASED_NAME_COUNT = 1000;

  long clusterId;
  int nextShardId;
  long nextOperationId = 1;
  FeatureVersion featureVersion = FeatureVersion.IMPLICIT;
  FeatureVersion requiredFeatureVersion = FeatureVersion.IMPLICIT;
  GroupMembership metadataGroup = GroupMembership.create(List.of());
  List<NodeId> expelledNodes = List.of();
  List<ShardId> abandonedShards = List.of();
  OptionalLong recoveryOperationId = OptionalLong.empty();
  List<NodeId> departedDrainedNodes = List.of();
  List<String> releasedNames = List.of();
  List<RetainedSource> retainedSources = List.of();
  CopyOnWriteTable<NodeId, NodeInfo> nodes = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<IndexId, IndexMetadata> indices = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<IndexId, IndexRouting> routings = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<IndexId, IndexPlacement> placements = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<ShardId, ShardInfo> shards = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<Long, MoveInfo> moves = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<Long, SchemaChange> schemaChanges = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<String, RepositoryInfo> repositories = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<IndexTemplate.Key, IndexTemplate> templates = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<String, StoredPipeline> searchPipelines = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<String, StoredRankingFile> rankingFiles = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<String, SnapshotJob> snapshotJobs = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<Long, Job> jobs = new CopyOnWriteTable<>(Map.of());
  CopyOnWriteTable<Long, AppliedRequest> appliedRequests = new CopyOnWriteTable<>(Map.of());

  ClusterMapBuilder() {}

  ClusterMapBuilder(ClusterMap base) {
    clusterId = base.clusterId;
    nextShardId = base.nextShardId;
    nextOperationId = base.nextOperationId;
    featureVersion = base.featureVersion;
    requiredFeatureVersion = base.requiredFeatureVersion;
    metadataGroup = base.metadataGroup;
    expelledNodes = base.expelledNodes;
    abandonedShards = base.abandonedShards;
    recoveryOperationId = base.recoveryOperationId;
    departedDrainedNodes = base.departedDrainedNodes;
    releasedNames = base.releasedNames;
    retainedSources = base.retainedSources;
    nodes = new CopyOnWriteTable<>(base.nodes);
    indices = new CopyOnWriteTable<>(base.indices);
    routings = new CopyOnWriteTable<>(base.routings);
    placements = new CopyOnWriteTable<>(base.placements);
    shards = new CopyOnWriteTable<>(base.shards);
    moves = new CopyOnWriteTable<>(base.moves);
    schemaChanges = new CopyOnWriteTable<>(base.schemaChanges);
    repositories = new CopyOnWriteTable<>(base.repositories);
    templates = new CopyOnWriteTable<>(base.templates);
    searchPipelines = new CopyOnWriteTable<>(base.searchPipelines);
    rankingFiles = new CopyOnWriteTable<>(base.rankingFiles);
    snapshotJobs = new CopyOnWriteTable<>(base.snapshotJobs);
    jobs = new CopyOnWriteTable<>(base.jobs);
    appliedRequests = new CopyOnWriteTable<>(base.appliedRequests);
  }

  void apply(MapChange change) {
    switch (change) {
      case MapChange.Initialize initialize -> {
        clusterId = initialize.clusterId();
        nextShardId = initialize.nextShardId();
        nextOperationId = initialize.nextOperationId();
        if (featureVersion.isAtLeast(FeatureVersion.V5)) {
          // A new lineage may have lost indices and aliases.
          releasedNames = MapChange.PutReleasedNames.UNKNOWN.names();
        }
      }
      case MapChange.SetFeatureVersion set -> {
        featureVersion = set.version();
        requiredFeatureVersion = set.requiredVersion();
      }
      case MapChange.PutNode(NodeInfo node) -> nodes.edit().put(node.id(), node);
      case MapChange.RemoveNode(NodeId nodeId) -> nodes.edit().remove(nodeId);
      case MapChange.ExpelNodes(List<NodeId> nodeIds) -> expelNodes(nodeIds);
      case MapChange.PutDepartedDrainedNodes(List<NodeId> nodeIds) ->
          departedDrainedNodes = List.copyOf(nodeIds);
      case MapChange.PutMetadataGroup(GroupMembership membership) -> metadataGroup = membership;
      case MapChange.PutIndex(IndexMetadata index) ->
          releaseNames(indices.edit().put(index.id(), index), index.listNames());
      case MapChange.PutReleasedNames(List<String> names) -> releasedNames = List.copyOf(names);
      case MapChange.AddRetainedSource(RetainedSource source) ->
          retainedSources = Stream.concat(retainedSources.stream(), Stream.of(source)).toList();
      case MapChange.RemoveIndex(IndexId indexId) -> removeIndex(indexId);
      case MapChange.PutPlacement put -> placements.edit().put(put.indexId(), put.placement());
      case MapChange.PutGeneration put ->
          editRouting(put.indexId(), routing -> routing.withGeneration(put.generation()));
      case MapChange.RemoveGeneration remove ->
          editRouting(remove.indexId(), routing -> routing.withoutGeneration(remove.number()));
      case MapChange.AssignPartition assign -> assignPartitions(List.of(assign));
      case MapChange.PutShard(ShardInfo shard) -> {
        shards.edit().put(shard.id(), shard);
        nextShardId = Math.max(nextShardId, shard.id().value() + 1);
      }
      case MapChange.AbandonShard(ShardId shardId) ->
          abandonedShards =
              Stream.concat(abandonedShards.stream(), Stream.of(shardId)).distinct().toList();
      case MapChange.ReopenShard(ShardId shardId) ->
          abandonedShards =
              abandonedShards.stream().filter(other -> !other.equals(shardId)).toList();
      case MapChange.StartRecovery(long firstOperationId) -> {
        recoveryOperationId = OptionalLong.of(recoveryOperationId.orElse(firstOperationId));
        retainedSources = List.of();
      }
      case MapChange.FinishRecovery _ -> recoveryOperationId = OptionalLong.empty();
      case MapChange.RemoveShard(ShardId shardId) -> shards.edit().remove(shardId);
      case MapChange.PutMove(MoveInfo move) -> {
        moves.edit().put(move.id(), move);
        nextOperationId = Math.max(nextOperationId, move.id() + 1);
      }
      case MapChange.RemoveMove(long moveId) -> moves.edit().remove(moveId);
      case MapChange.CompleteMoves(List<Long> moveIds) -> completeMoves(moveIds);
      case MapChange.PutSchemaChange(SchemaChange schemaChange) -> {
        schemaChanges.edit().put(schemaChange.id(), schemaChange);
        nextOperationId = Math.max(nextOperationId, schemaChange.id() + 1);
      }
      case MapChange.RemoveSchemaChange(long changeId) -> schemaChanges.edit().remove(changeId);
      case MapChange.PutRepository(RepositoryInfo repository) ->
          repositories.edit().put(repository.name(), repository);
      case MapChange.RemoveRepository(String name) -> repositories.edit().remove(name);
      case MapChange.PutTemplate(IndexTemplate template) ->
          templates.edit().put(template.key(), template);
      case MapChange.RemoveTemplate(IndexTemplate.Key key) -> templates.edit().remove(key);
      case MapChange.PutSearchPipeline(StoredPipeline pipeline) ->
          searchPipelines.edit().put(pipeline.name(), pipeline);
      case MapChange.RemoveSearchPipeline(String name) -> searchPipelines.edit().remove(name);
      case MapChange.PutRankingFile(StoredRankingFile file) ->
          rankingFiles.edit().put(file.formatKey(), file);
      case MapChange.RemoveRankingFile(String key) -> rankingFiles.edit().remove(key);
      case MapChange.PutSnapshotJob(SnapshotJob job) -> snapshotJobs.edit().put(job.id(), job);
      case MapChange.RemoveSnapshotJob(String jobId) -> snapshotJobs.edit().remove(jobId);
      case MapChange.PutJob(Job job) -> jobs.edit().put(job.id(), job);
      case MapChange.PutJobState put ->
          jobs.edit().computeIfPresent(put.jobId(), (_, job) -> job.withState(put.state()));
      case MapChange.RemoveJob(long jobId) -> jobs.edit().remove(jobId);
      case MapChange.PutAppliedRequest(AppliedRequest request) -> putAppliedRequest(request);
    }
  }

  ClusterMap build(long version) {
    return new ClusterMap(version, this);
  }

  private void expelNodes(List<NodeId> nodeIds) {
    expelledNodes = Stream.concat(expelledNodes.stream(), nodeIds.stream()).distinct().toList();
    for (NodeId nodeId : nodeIds) {
      nodes
          .edit()
          .computeIfPresent(nodeId, (_, node) -> node.withState(NodeState.SUPERSEDED, false));
    }
  }

  private void putAppliedRequest(AppliedRequest request) {
    Map<Long, AppliedRequest> table = appliedRequests.edit();
    table.put(request.requestId(), request);
    if (table.size() > AppliedRequest.MAX_RETAINED_COUNT) {
      table.remove(table.keySet().iterator().next());
    }
    nextOperationId = Math.max(nextOperationId, request.operationId() + 1);
  }

  private void releaseNames(@Nullable IndexMetadata previous, List<String> retainedNames) {
    if (previous == null || !previous.open() || !featureVersion.isAtLeast(FeatureVersion.V5)) {
      return;
    }
    Set<String> removedNames = new LinkedHashSet<>(previous.listNames());
    removedNames.removeAll(Set.copyOf(retainedNames));
    if (!removedNames.isEmpty()) {
      Set<String> names = new LinkedHashSet<>(releasedNames);
      for (String name : removedNames) {
        String aliasEntry = MapChange.PutReleasedNames.ALIAS_PREFIX + name;
        names.remove(name);
        names.remove(aliasEntry);
        names.add(name.equals(previous.name()) ? name : aliasEntry);
      }
      releasedNames = replaceOldestNames(names);
    }
  }

  /** Replaces the names past the limit by the wildcard of their kind. */
  private static List<String> replaceOldestNames(Set<String> names) {
    String anyName = MapChange.PutReleasedNames.ANY_NAME;
    String aliasPrefix = MapChange.PutReleasedNames.ALIAS_PREFIX;
    long excessCount =
        names.stream().filter(name -> !name.endsWith(anyName)).count() - MAX_RELEASED_NAME_COUNT;
    Set<String> retained = new LinkedHashSet<>();
    for (String name : names) {
      if (!name.endsWith(anyName) && excessCount-- > 0) {
        retained.add(name.startsWith(aliasPrefix) ? aliasPrefix + anyName : anyName);
      } else {
        retained.add(name);
      }
    }
    return List.copyOf(retained);
  }

  private void removeIndex(IndexId indexId) {
    releaseNames(indices.edit().remove(indexId), List.of());
    routings.edit().remove(indexId);
    placements.edit().remove(indexId);
    shards.edit().values().removeIf(shard -> shard.indexId().equals(indexId));
    moves.edit().values().removeIf(move -> move.indexId().equals(indexId));
  }

  private void editRouting(IndexId indexId, UnaryOperator<IndexRouting> edit) {
    Map<IndexId, IndexRouting> table = routings.edit();
    table.put(indexId, edit.apply(table.getOrDefault(indexId, IndexRouting.EMPTY)));
  }

  private void completeMoves(List<Long> moveIds) {
    List<MapChange.AssignPartition> assignments = new ArrayList<>();
    for (long moveId : moveIds) {
      MoveInfo move = moves.edit().remove(moveId);
      checkArgument(move != null, "no move has id %s", moveId);
      assignments.add(
          new MapChange.AssignPartition(move.indexId(), move.partition(), move.target()));
    }
    assignPartitions(assignments);
  }

  /** Copies each generation once. */
  private void assignPartitions(List<MapChange.AssignPartition> assignments) {
    Table<IndexId, Integer, List<ShardId>> owners = HashBasedTable.create();
    for (MapChange.AssignPartition assign : assignments) {
      owners
          .row(assign.indexId())
          .computeIfAbsent(
              assign.partition().generation(),
              number -> new ArrayList<>(getGeneration(assign.indexId(), number).shardsBySlot()))
          .set(assign.partition().slot(), assign.shardId());
    }
    owners
        .rowMap()
        .forEach(
            (indexId, ownersByGeneration) ->
                ownersByGeneration.forEach(
                    (number, shardsBySlot) -> {
                      Generation changed =
                          new Generation(
                              number, getGeneration(indexId, number).state(), shardsBySlot);
                      editRouting(indexId, routing -> routing.withGeneration(changed));
                    }));
  }

  private Generation getGeneration(IndexId indexId, int number) {
    Generation generation =
        routings.edit().getOrDefault(indexId, IndexRouting.EMPTY).findGeneration(number);
    checkArgument(generation != null, "index %s has no generation %s", indexId, number);
    return generation;
  }
}
