package com.kavra.search.cluster;

import com.google.common.collect.Maps;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.AliasOptions;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexDefinition;
import com.kavra.search.model.cluster.IndexTemplate;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.cluster.StoredPipeline;
import com.kavra.search.model.cluster.StoredRankingFile;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Operations that need the controller, callable on any node and thread. A future completes once the
 * change is in this node's map, and in the map of every node that answers promptly. It fails with a
 * {@link KavraException}: 503 if no controller finished the change in time, in which case it may
 * still take effect, but not on an index that is created after the failure.
 */
public interface ClusterAdmin {
  /**
   * Returns a view whose operations fail, and send nothing more, once {@code timeout} has passed
   * since this call. Zero adds no limit.
   */
  ClusterAdmin withTimeout(Duration timeout);

  /**
   * Creates an index whose shards accept writes, from the matching templates and {@code
   * definition}.
   */
  CompletableFuture<Void> createIndex(String name, IndexDefinition definition);

  /** Like the above, with aliases that have no options. Absent JSON parts are empty objects. */
  default CompletableFuture<Void> createIndex(
      String name, JsonNode settings, JsonNode mappings, List<String> aliases) {
    return CompletableFuture.completedFuture(settings)
        .thenApply(IndexSettings::parseForNewIndex)
        .thenCompose(
            parsed ->
                createIndex(
                    name,
                    new IndexDefinition(
                        parsed, mappings, Maps.toMap(aliases, _ -> AliasOptions.NONE))));
  }

  /** Creates an index without the aliases of {@code definition} and of the matching templates. */
  CompletableFuture<Void> createIndexWithoutAliases(String name, IndexDefinition definition);

  /** Stores a template. With {@code mustBeNew}, fails instead of replacing one. */
  CompletableFuture<Void> putTemplate(IndexTemplate template, boolean mustBeNew);

  CompletableFuture<Void> deleteTemplates(IndexTemplate.Kind kind, String namePattern);

  /** Stores or replaces a search pipeline. */
  CompletableFuture<Void> putSearchPipeline(StoredPipeline pipeline);

  CompletableFuture<Void> deleteSearchPipelines(String namePattern);

  /**
   * Names a feature set or model whose file the nodes have stored. Fails with a 409 unless it has
   * the next version.
   */
  CompletableFuture<Void> putRankingFile(StoredRankingFile file);

  /** Deletes the feature set or model with {@code key}, or all of them if that is null. */
  CompletableFuture<Void> deleteRankingFiles(@Nullable String key);

  /** Creates an index from the matching templates, unless an index or alias has that name. */
  CompletableFuture<Void> autoCreateIndex(String name);

  /** Deletes the indices that {@code expression} names. Aliases and patterns are refused. */
  CompletableFuture<Void> deleteIndices(String expression);

  /** Merges {@code mappings} into the mapping of each index that {@code expression} names. */
  CompletableFuture<Void> putMapping(String expression, JsonNode mappings);

  /**
   * Adds the fields that were inferred under {@code schemaEpoch}. It adds nothing if a later change
   * affects the inference, the write block or an alias, so the caller validates its writes again.
   *
   * @param extended the mapping of {@code schemaEpoch} with those fields
   */
  CompletableFuture<Void> addDynamicFields(IndexId indexId, long schemaEpoch, Mapping extended);

  CompletableFuture<Void> updateSettings(String expression, JsonNode settings);

  /** Applies all {@code actions}, in order, as one atomic change. */
  CompletableFuture<Void> updateAliases(List<AliasAction> actions);

  /** Opens the next generation, and returns its number once the previous one is sealed. */
  CompletableFuture<Integer> rollOverIndex(String name);

  /** Starts a move and returns its id. The index is not balanced again until the nodes change. */
  CompletableFuture<Long> startMove(String indexName, PartitionId partition, ShardId target);

  /** Asks for a move to be aborted. It still completes if its target has already activated. */
  CompletableFuture<Void> abortMove(long moveId);

  /**
   * Starts moving every replica off the named nodes. {@link ClusterMap#hostsAnyReplica} tells when
   * it is done.
   */
  CompletableFuture<Void> drainNodes(List<String> nodeNames);

  /** Makes draining nodes eligible for replicas again. Other nodes are left as they are. */
  CompletableFuture<Void> cancelDrain(List<String> nodeNames);

  /** Registers or replaces a snapshot repository. */
  CompletableFuture<Void> putRepository(RepositoryInfo repository);

  /** Unregisters a repository, and leaves its files. */
  CompletableFuture<Void> deleteRepository(String name);

  /**
   * Adds {@code job} to the map. {@link ClusterMap#isSnapshotJobActive} tells when it has ended.
   */
  CompletableFuture<Void> startSnapshotJob(SnapshotJob job);

  /** Records a step of a recovery from a lost majority in the map. */
  CompletableFuture<Void> recordRecovery(
      List<NodeId> expelledNodes, @Nullable RecoveredGroup group);

  /** Records that a recovery has no step left. */
  CompletableFuture<Void> finishRecovery();

  /** Opens the indices of a restore, or else fails it, in a recovery. */
  CompletableFuture<Void> endRestore(String jobId, boolean opensIndices);

  /** Corrects the map from the shards of an index, in a recovery. */
  CompletableFuture<Void> repairIndex(IndexRepair repair);

  /** Returns health, sizes and move progress from the controller, and brings the map up to date. */
  CompletableFuture<ClusterStatus> fetchStatus();

  /** Asks each member for its release. It needs no controller. */
  CompletableFuture<UpgradeStatus> fetchUpgradeStatus();

  /**
   * Raises the cluster and every index to the latest feature version. Fails with a 409 while a
   * member is down or runs an earlier release. Once accepted, it continues even if this call fails.
   */
  CompletableFuture<Void> finalizeUpgrade();

  /** Applies {@code change}. An attempt that is not the current one gets {@code JOB_SUPERSEDED}. */
  CompletableFuture<Void> changeJob(JobChange change);

  /**
   * Adds {@code job} to the cluster map. Repeated calls add it at most once, even if its result has
   * been removed in between.
   *
   * @param minOperationId the next operation id of a map from before the first call
   */
  CompletableFuture<Void> registerJob(Job job, long minOperationId);
}
