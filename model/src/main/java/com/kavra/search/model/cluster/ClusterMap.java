package com.kavra.search.model.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.MapChange.PutReleasedNames;
import com.kavra.search.model.job.Job;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Nodes, indices, generations, partition owners and shard replicas at one version. Immutable.
 *
 * <p>Routing in the map is a hint: the shards' logs decide ownership, so a stale map costs a retry
 * (I1). Lookups by id or name take constant time. Collections iterate in insertion order, which is
 * the same on every node.
 */
public final class ClusterMap {
  /** The map of a node that has not joined a cluster. */
  public static final ClusterMap EMPTY = new ClusterMapBuilder().build(0);

  private static final int LINEAGE_SHARD_ID_GAP = 100_000;
  private static final long LINEAGE_OPERATION_ID_GAP = 1_000_000_000;

  final long version;
  final long clusterId;
  final int nextShardId;
  final long nextOperationId;
  final FeatureVersion featureVersion;
  final FeatureVersion requiredFeatureVersion;
  final GroupMembership metadataGroup;
  final List<NodeId> expelledNodes;
  final List<ShardId> abandonedShards;
  final OptionalLong recoveryOperationId;
  final List<NodeId> departedDrainedNodes;
  final List<String> releasedNames;
  final List<RetainedSource> retainedSources;
  final Map<NodeId, NodeInfo> nodes;
  final Map<IndexId, IndexMetadata> indices;
  final Map<IndexId, IndexRouting> routings;
  final Map<IndexId, IndexPlacement> placements;
  final Map<ShardId, ShardInfo> shards;
  final Map<Long, MoveInfo> moves;
  final Map<Long, SchemaChange> schemaChanges;
  final Map<String, RepositoryInfo> repositories;
  final Map<IndexTemplate.Key, IndexTemplate> templates;
  final Map<String, StoredPipeline> searchPipelines;
  final Map<String, StoredRankingFile> rankingFiles;
  final Map<String, SnapshotJob> snapshotJobs;
  final Map<Long, Job> jobs;
  final Map<Long, AppliedRequest> appliedRequests;
  private final List<IndexId> fencedIndices;
  private final List<IndexId> reservedIndices;
  private final IndexNameResolver nameResolver;

  ClusterMap(long version, ClusterMapBuilder builder) {
    this.version = version;
    clusterId = builder.clusterId;
    nextShardId = builder.nextShardId;
    nextOperationId = builder.nextOperationId;
    featureVersion = builder.featureVersion;
    requiredFeatureVersion = builder.requiredFeatureVersion;
    metadataGroup = builder.metadataGroup;
    expelledNodes = builder.expelledNodes;
    departedDrainedNodes = builder.departedDrainedNodes;
    releasedNames = builder.releasedNames;
    nodes = builder.nodes.freeze();
    indices = builder.indices.freeze();
    routings = builder.routings.freeze();
    placements = builder.placements.freeze();
    shards = builder.shards.freeze();
    abandonedShards = builder.abandonedShards.stream().filter(shards::containsKey).toList();
    recoveryOperationId = builder.recoveryOperationId;
    moves = builder.moves.freeze();
    schemaChanges = builder.schemaChanges.freeze();
    repositories = builder.repositories.freeze();
    templates = builder.templates.freeze();
    searchPipelines = builder.searchPipelines.freeze();
    rankingFiles = builder.rankingFiles.freeze();
    snapshotJobs = builder.snapshotJobs.freeze();
    jobs = builder.jobs.freeze();
    fencedIndices = jobs.values().stream().flatMap(job -> job.findFencedIndex().stream()).toList();
    reservedIndices =
        jobs.values().stream().flatMap(job -> job.findReservedIndex().stream()).toList();
    appliedRequests = builder.appliedRequests.freeze();
    retainedSources = builder.retainedSources.stream().filter(this::isRetained).toList();
    nameResolver =
        new IndexNameResolver(
            indices.values(), retainedSources.stream().map(RetainedSource::name).toList());
  }

  public long getVersion() {
    return version;
  }

  /** Returns the random id chosen at bootstrap, or 0 for {@link #EMPTY}. */
  public long getClusterId() {
    return clusterId;
  }

  /** Throws a 503 if this is {@link #EMPTY}, whose feature version says nothing of the cluster. */
  public void checkJoined() {
    if (version == 0) {
      throw ErrorType.UNAVAILABLE.createException("this node has not joined a cluster yet");
    }
  }

  /** Throws a 400 if the cluster lacks {@code requiredVersion}, or a 503 if that is unknown. */
  public void checkSupports(FeatureVersion requiredVersion, String feature) {
    checkJoined();
    getFeatureVersion().checkSupports(requiredVersion, feature);
  }

  /**
   * Returns the version whose messages, map changes and node files may be used. Every member
   * supports it and can no longer be rolled back. An index follows a moment later.
   */
  public FeatureVersion getFeatureVersion() {
    return featureVersion;
  }

  /**
   * Returns the version that a node must support to be a member. It exceeds {@link
   * #getFeatureVersion} while a finalization waits for the members to store it.
   */
  public FeatureVersion getRequiredFeatureVersion() {
    return requiredFeatureVersion;
  }

  /** Returns whether the cluster and every index use the latest version of this release. */
  public boolean isUpgradeFinalized() {
    return isFinalizedAt(FeatureVersion.LATEST);
  }

  /** Returns whether the cluster and every index use at least {@code version}. */
  public boolean isFinalizedAt(FeatureVersion version) {
    return featureVersion.isAtLeast(version)
        && getIndices().stream()
            .allMatch(index -> index.schema().featureVersion().isAtLeast(version));
  }

  /** Returns whether {@code index} has an older feature version than the cluster. */
  public boolean needsUpgrade(IndexMetadata index) {
    return !index.schema().featureVersion().isAtLeast(featureVersion);
  }

  public ShardId getNextShardId() {
    return new ShardId(nextShardId);
  }

  /** Returns the id for the next move, schema change or request, which is at least 1. */
  public long getNextOperationId() {
    return nextOperationId;
  }

  public GroupMembership getMetadataGroup() {
    return metadataGroup;
  }

  /** Returns the nodes in the order in which they joined. */
  public Collection<NodeInfo> getNodes() {
    return nodes.values();
  }

  /** Returns the nodes that are not superseded, whether or not they are reachable. */
  public List<NodeInfo> getMembers() {
    return getNodes().stream().filter(node -> node.state() != NodeState.SUPERSEDED).toList();
  }

  /** Returns the ids that a recovery from a lost majority has banned. */
  public List<NodeId> getExpelledNodes() {
    return expelledNodes;
  }

  /** Returns the former members that are still drained if they return, oldest first. */
  public List<NodeId> getDepartedDrainedNodes() {
    return departedDrainedNodes;
  }

  public @Nullable NodeInfo findNode(NodeId nodeId) {
    return nodes.get(nodeId);
  }

  /** Returns a node that must be in this map, as every host of a group is. */
  public NodeInfo getNode(NodeId nodeId) {
    return getRequired(nodes, nodeId);
  }

  /** Returns the node that currently has {@code name}. */
  public Optional<NodeInfo> findNodeByName(String name) {
    return getNodes().stream()
        .filter(node -> node.name().equals(name) && node.state() != NodeState.SUPERSEDED)
        .findFirst();
  }

  /** Returns whether the controller had recently heard from {@code nodeId}. Only a hint. */
  public boolean isReachable(NodeId nodeId) {
    NodeInfo node = nodes.get(nodeId);
    return node != null && node.reachable();
  }

  /** Returns whether both nodes are members, and advertise the same host. */
  public boolean isSameHost(NodeId firstId, NodeId secondId) {
    NodeInfo first = nodes.get(firstId);
    NodeInfo second = nodes.get(secondId);
    return first != null && second != null && first.host().equals(second.host());
  }

  /** Returns every index, including those that are being created. */
  public Collection<IndexMetadata> getIndices() {
    return indices.values();
  }

  public @Nullable IndexMetadata findIndex(IndexId indexId) {
    return indices.get(indexId);
  }

  /** Returns an index that must be in this map, as the index of every shard is. */
  public IndexMetadata getIndex(IndexId indexId) {
    return getRequired(indices, indexId);
  }

  /** Returns the open index that has both {@code indexId} and {@code name}, or throws a 404. */
  public IndexMetadata resolveIndex(IndexId indexId, String name) {
    IndexMetadata index = indices.get(indexId);
    if (index == null || !index.open() || !index.name().equals(name)) {
      throw IndexNameResolver.createNotFoundException(name);
    }
    return index;
  }

  /** Returns the lookups by name, alias and wildcard, which see open indices only. */
  public IndexNameResolver getNameResolver() {
    return nameResolver;
  }

  /**
   * Returns whether {@code name} may have left an index, as its name or as an alias. The answer is
   * exact while the map knows every such name: it has the last {@value
   * ClusterMapBuilder#MAX_RELEASED_NAME_COUNT}, since its finalization at feature version 5 and its
   * last recovery. An unfinalized map has none.
   */
  public boolean wasNameReleased(String name) {
    return releasedNames.contains(name)
        || releasedNames.contains(PutReleasedNames.ANY_NAME)
        || wasAliasReleased(name);
  }

  /** Like {@link #wasNameReleased}, but only if {@code name} was an alias when it last left. */
  public boolean wasAliasReleased(String name) {
    return releasedNames.contains(PutReleasedNames.ALIAS_PREFIX + name)
        || (releasedNames.contains(PutReleasedNames.ALIAS_PREFIX + PutReleasedNames.ANY_NAME)
            && !releasedNames.contains(name));
  }

  /**
   * Returns the sources whose deletion is deferred, from the time when their swap is recorded. No
   * pattern matches them. One becomes an ordinary index at a recovery, if a client changes it, or
   * if its destination is deleted.
   */
  public List<RetainedSource> getRetainedSources() {
    return retainedSources;
  }

  private boolean isRetained(RetainedSource source) {
    return indices.containsKey(source.indexId())
        && indices.containsKey(source.destinationId())
        && source.matchesDefinition(getNewestDefinition(source.indexId()));
  }

  /** Returns the partition map of an index, which is empty if the index is unknown. */
  public IndexRouting getRouting(IndexId indexId) {
    return routings.getOrDefault(indexId, IndexRouting.EMPTY);
  }

  public IndexPlacement getPlacement(IndexId indexId) {
    return placements.getOrDefault(indexId, IndexPlacement.UNPLANNED);
  }

  public Collection<ShardInfo> getShards() {
    return shards.values();
  }

  /** Returns the shards of an index, by scanning all shards. */
  public List<ShardInfo> getShards(IndexId indexId) {
    return getShards().stream().filter(shard -> shard.indexId().equals(indexId)).toList();
  }

  public @Nullable ShardInfo findShard(ShardId shardId) {
    return shards.get(shardId);
  }

  /** Returns a shard that must be in this map, as the owner of every partition is. */
  public ShardInfo getShard(ShardId shardId) {
    return getRequired(shards, shardId);
  }

  /** Returns whether a recovery is running or was interrupted. */
  public boolean hasUnfinishedRecovery() {
    return recoveryOperationId.isPresent();
  }

  /**
   * Returns whether the map from which an unfinished recovery started lacked {@code operationId}.
   */
  public boolean isUnknownToRecovery(long operationId) {
    return operationId >= recoveryOperationId.orElse(Long.MAX_VALUE);
  }

  /**
   * Returns whether an unfinished recovery has started a new lineage, so that the shards may have
   * applied changes which this map has lost.
   */
  public boolean mayLackChangesOfShards() {
    return isUnknownToRecovery(nextOperationId - LINEAGE_OPERATION_ID_GAP);
  }

  /** Throws a 503 that names {@code operation} if {@link #hasUnfinishedRecovery}. */
  public void checkNoUnfinishedRecovery(String operation) {
    if (hasUnfinishedRecovery()) {
      throw ErrorType.UNAVAILABLE.createException(
          "%s must wait for the end of a recovery; if that was interrupted, run [kavra recover] again",
          operation);
    }
  }

  /** See {@link MapChange.AbandonShard}. */
  public boolean isShardAbandoned(ShardId shardId) {
    return abandonedShards.contains(shardId);
  }

  /** Returns whether a shard existed and was removed, as opposed to being newer than this map. */
  public boolean isShardDeleted(ShardId shardId) {
    return shardId.value() < nextShardId && !shards.containsKey(shardId);
  }

  /** Returns whether {@code nodeId} hosts a replica of any shard or of the metadata group. */
  public boolean hostsAnyReplica(NodeId nodeId) {
    return metadataGroup.isHostedBy(nodeId)
        || getShards().stream().anyMatch(shard -> shard.membership().isHostedBy(nodeId));
  }

  /** Returns whether {@code shard} owns a partition, is to own one, or takes part in a move. */
  public boolean isInUse(ShardInfo shard) {
    IndexRouting routing = getRouting(shard.indexId());
    return routing.getPartitionsByShard().containsKey(shard.id())
        || getMoves().stream().anyMatch(move -> move.involvesShard(shard.id()))
        || routing.getAllGenerations().stream()
            .anyMatch(generation -> generation.shardsBySlot().contains(shard.id()));
  }

  /** Returns whether {@code nodeId} is draining and hosts nothing any more. */
  public boolean isDrained(NodeId nodeId) {
    NodeInfo node = nodes.get(nodeId);
    return node != null && node.state() == NodeState.DRAINING && !hostsAnyReplica(nodeId);
  }

  /** Returns the name of a node, or its id if it has left. */
  public String getNodeName(NodeId nodeId) {
    NodeInfo node = nodes.get(nodeId);
    return node == null ? nodeId.toString() : node.name();
  }

  public List<String> getSortedNodeNames(Collection<NodeId> nodeIds) {
    return nodeIds.stream().map(this::getNodeName).sorted().toList();
  }

  public Collection<MoveInfo> getMoves() {
    return moves.values();
  }

  public @Nullable MoveInfo findMove(long moveId) {
    return moves.get(moveId);
  }

  /** Returns the schema changes that are not yet visible. */
  public Collection<SchemaChange> getSchemaChanges() {
    return schemaChanges.values();
  }

  /** Returns the pending change that updates or deletes an index. */
  public Optional<SchemaChange> findSchemaChange(IndexId indexId) {
    return getSchemaChanges().stream()
        .filter(change -> change.getIndexIds().contains(indexId))
        .findFirst();
  }

  /** Returns the latest requests that changed the map, oldest first. */
  public Collection<AppliedRequest> getAppliedRequests() {
    return appliedRequests.values();
  }

  public @Nullable AppliedRequest findAppliedRequest(long requestId) {
    return appliedRequests.get(requestId);
  }

  public IndexTemplates getTemplates() {
    return new IndexTemplates(templates, getFeatureVersion());
  }

  /** Returns the feature sets and ranking models by {@link StoredRankingFile#formatKey}. */
  public Map<String, StoredRankingFile> getRankingFiles() {
    return Collections.unmodifiableMap(rankingFiles);
  }

  /** Returns the search pipelines by name. */
  public Map<String, StoredPipeline> getSearchPipelines() {
    return Collections.unmodifiableMap(searchPipelines);
  }

  public Collection<RepositoryInfo> getRepositories() {
    return repositories.values();
  }

  /** Returns the repository {@code name}, or throws a 404. */
  public RepositoryInfo resolveRepository(String name) {
    RepositoryInfo repository = repositories.get(name);
    if (repository == null) {
      throw ErrorType.REPOSITORY_MISSING.createException("[%s] missing", name);
    }
    return repository;
  }

  /** Returns the jobs that wait or run, and the latest that have failed, oldest first. */
  public Collection<SnapshotJob> getSnapshotJobs() {
    return snapshotJobs.values();
  }

  public @Nullable SnapshotJob findSnapshotJob(String jobId) {
    return snapshotJobs.get(jobId);
  }

  public boolean isSnapshotJobActive(String jobId) {
    SnapshotJob job = snapshotJobs.get(jobId);
    return job != null && job.isActive();
  }

  /** Returns the by-query and reindex jobs that run, and the latest that have ended. */
  public Collection<Job> getJobs() {
    return jobs.values();
  }

  public @Nullable Job findJob(long jobId) {
    return jobs.get(jobId);
  }

  /** Returns the job {@code jobId}, or throws a 404. */
  public Job resolveJob(long jobId) {
    Job job = jobs.get(jobId);
    if (job == null) {
      throw ErrorType.NOT_FOUND.createException(
          "task [%d] is not running and has no stored result", jobId);
    }
    return job;
  }

  /** Returns whether writes to an index must wait for the cutover of a live reindex. */
  public boolean isWriteFenced(IndexId indexId) {
    return fencedIndices.contains(indexId);
  }

  /**
   * Throws a 403 if a live reindex would overwrite or delete a client's writes to {@code index}.
   */
  public void checkNotReservedByJob(IndexMetadata index) {
    if (reservedIndices.contains(index.id())) {
      throw ErrorType.INDEX_BLOCKED.createException(
          "index [%s] is the destination of a live reindex, and accepts no write or alias until that task ends; [GET /_tasks] shows it",
          index.name());
    }
  }

  /** Returns the definition that a pending change gives an index, or else the published one. */
  public IndexMetadata getNewestDefinition(IndexId indexId) {
    return getSchemaChanges().stream()
        .flatMap(change -> change.updatedIndices().stream())
        .filter(index -> index.id().equals(indexId))
        .findFirst()
        .orElseGet(() -> getIndex(indexId));
  }

  /**
   * Returns whether an index that is being restored has {@code name} as its name or as an alias.
   */
  public boolean isReservedByRestore(String name) {
    return getIndices().stream()
        .filter(this::isBeingRestored)
        .anyMatch(index -> index.name().equals(name) || index.aliases().contains(name));
  }

  /** Returns whether an index is unopened because its restore has not finished. */
  public boolean isBeingRestored(IndexMetadata index) {
    return !index.open()
        && getSnapshotJobs().stream()
            .anyMatch(job -> job.getRestoredIndexIds().contains(index.id()));
  }

  public boolean isBeingDeleted(IndexId indexId) {
    return getSchemaChanges().stream()
        .anyMatch(change -> change.deletedIndices().contains(indexId));
  }

  /**
   * Returns the map after {@code update}, which must be based on this version or be a whole map.
   */
  public ClusterMap apply(MapUpdate update) {
    checkArgument(
        update.baseVersion() == version || update.baseVersion() == 0,
        "update is based on version %s, but the map has version %s",
        update.baseVersion(),
        version);
    ClusterMap base = update.baseVersion() == 0 ? EMPTY : this;
    return base.applyChanges(update.changes(), update.version());
  }

  /** Returns the map after {@code changes}, with the next version. */
  public ClusterMap applyChanges(List<? extends MapChange> changes) {
    return applyChanges(changes, computeNextVersion(changes));
  }

  /** Returns the version after {@code changes}, which skips ahead if they start a new lineage. */
  public long computeNextVersion(List<? extends MapChange> changes) {
    boolean startsLineage =
        version > 0 && changes.stream().anyMatch(MapChange.Initialize.class::isInstance);
    return startsLineage ? (getLineage(version) + 1) << Integer.SIZE : version + 1;
  }

  /** Returns how often the metadata group was recovered before the map of {@code mapVersion}. */
  public static long getLineage(long mapVersion) {
    return mapVersion >>> Integer.SIZE;
  }

  /**
   * Returns whether a node with the map of {@code mapVersion} was a member only before a recovery.
   */
  public boolean hasLostMember(NodeId nodeId, long mapVersion) {
    return mapVersion > 0
        && getLineage(mapVersion) < getLineage(version)
        && !nodes.containsKey(nodeId);
  }

  /** Returns the change after which versions and ids exceed any that lost changes have used. */
  public MapChange planNewLineage() {
    return new MapChange.Initialize(
        clusterId, nextShardId + LINEAGE_SHARD_ID_GAP, nextOperationId + LINEAGE_OPERATION_ID_GAP);
  }

  private ClusterMap applyChanges(List<? extends MapChange> changes, long newVersion) {
    ClusterMapBuilder builder = new ClusterMapBuilder(this);
    changes.forEach(builder::apply);
    return builder.build(newVersion);
  }

  /** Returns this whole map as an update that can be applied to any map. */
  public MapUpdate toUpdate() {
    List<MapChange> changes = new ArrayList<>();
    changes.add(new MapChange.Initialize(clusterId, nextShardId, nextOperationId));
    if (requiredFeatureVersion != FeatureVersion.IMPLICIT) {
      changes.add(new MapChange.SetFeatureVersion(featureVersion, requiredFeatureVersion));
    }
    changes.add(new MapChange.PutMetadataGroup(metadataGroup));
    changes.add(new MapChange.ExpelNodes(expelledNodes));
    changes.add(new MapChange.PutDepartedDrainedNodes(departedDrainedNodes));
    if (!releasedNames.isEmpty()) {
      changes.add(new PutReleasedNames(releasedNames));
    }
    getNodes().forEach(node -> changes.add(new MapChange.PutNode(node)));
    for (IndexMetadata index : getIndices()) {
      changes.add(new MapChange.PutIndex(index));
      changes.add(new MapChange.PutPlacement(index.id(), getPlacement(index.id())));
      for (Generation generation : getRouting(index.id()).getAllGenerations()) {
        changes.add(new MapChange.PutGeneration(index.id(), generation));
      }
    }
    getShards().forEach(shard -> changes.add(new MapChange.PutShard(shard)));
    abandonedShards.forEach(shardId -> changes.add(new MapChange.AbandonShard(shardId)));
    recoveryOperationId.ifPresent(id -> changes.add(new MapChange.StartRecovery(id)));
    retainedSources.forEach(source -> changes.add(new MapChange.AddRetainedSource(source)));
    getMoves().forEach(move -> changes.add(new MapChange.PutMove(move)));
    getSchemaChanges().forEach(change -> changes.add(new MapChange.PutSchemaChange(change)));
    getRepositories().forEach(repository -> changes.add(new MapChange.PutRepository(repository)));
    templates.values().forEach(template -> changes.add(new MapChange.PutTemplate(template)));
    searchPipelines.values().forEach(each -> changes.add(new MapChange.PutSearchPipeline(each)));
    rankingFiles.values().forEach(each -> changes.add(new MapChange.PutRankingFile(each)));
    getSnapshotJobs().forEach(job -> changes.add(new MapChange.PutSnapshotJob(job)));
    getJobs().forEach(job -> changes.add(new MapChange.PutJob(job)));
    getAppliedRequests().forEach(request -> changes.add(new MapChange.PutAppliedRequest(request)));
    return new MapUpdate(0, version, changes);
  }

  private <K, V> V getRequired(Map<K, V> entries, K key) {
    V value = entries.get(key);
    checkArgument(value != null, "%s is not in version %s of the cluster map", key, version);
    return value;
  }
}
