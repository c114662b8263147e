package com.kavra.search.cluster.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.snapshot.SnapshotMessages.JobReference;
import com.kavra.search.cluster.snapshot.repository.PendingSnapshot;
import com.kavra.search.cluster.snapshot.repository.SnapshotAttempt;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent.StoredIndex;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent.StoredShard;
import com.kavra.search.cluster.snapshot.repository.SnapshotSummary;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.AliasState;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the work of snapshot jobs on the controller's node. Every job can be run again after any
 * step. Confined to the control executor.
 */
public record BackupRunner(
    SnapshotContext context, ShardClient shardClient, Duration tombstoneRetention) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupRunner.class);

  /**
   * Runs {@code job}, and stops soon after {@code isActive} turns false. A restore leaves its
   * indices unopened.
   */
  public CompletableFuture<Void> runJob(SnapshotJob job, BooleanSupplier isActive) {
    JobRun run =
        new JobRun(
            context,
            new JobReference(job.id(), job.repository(), context.getMap().getVersion()),
            isActive);
    return switch (job.task()) {
      case SnapshotJob.Create create -> runCreation(run, job, create);
      case SnapshotJob.Delete delete -> deleteSnapshots(job.repository(), delete.snapshotIds());
      case SnapshotJob.Restore restore ->
          context
              .callRepository(
                  job.repository(), repository -> repository.readContent(restore.snapshotId()))
              .thenCompose(content -> restoreIndices(run, restore, content));
    };
  }

  /**
   * Deletes {@code snapshotIds}, the snapshots whose jobs ended unfinished, and unused files. A job
   * is in the map before it has files, so one that a later confirmed map lacks has ended.
   */
  public CompletableFuture<Void> deleteSnapshots(RepositoryInfo info, List<String> snapshotIds) {
    return fetchAbandonedIds(info)
        .thenCompose(
            abandonedIds ->
                context.runOnRepository(
                    info, repository -> repository.deleteSnapshots(snapshotIds, abandonedIds)));
  }

  /** See {@code Repository#abortUnlessFinished}. */
  public CompletableFuture<Boolean> abortUnlessFinished(SnapshotJob creation) {
    return context.callRepository(
        creation.repository(), repository -> repository.abortUnlessFinished(creation.id()));
  }

  /** A failed job may have left the map before its files could be deleted. */
  private CompletableFuture<Void> deleteAbandonedFiles(RepositoryInfo info) {
    return fetchAbandonedIds(info)
        .thenCompose(
            abandonedIds ->
                abandonedIds.isEmpty()
                    ? completedFuture(null)
                    : context.runOnRepository(
                        info, repository -> repository.deleteSnapshots(List.of(), abandonedIds)))
        .exceptionally(
            failure -> {
              LOGGER.warn(
                  "Cannot delete the files of failed snapshots in repository [{}]: {}",
                  info.name(),
                  KavraException.from(failure).getMessage());
              return null;
            });
  }

  private CompletableFuture<List<String>> fetchAbandonedIds(RepositoryInfo info) {
    long clusterId = context.getMap().getClusterId();
    return context
        .callRepository(info, repository -> repository.listPendingSnapshots(clusterId))
        .thenCompose(
            pending ->
                context
                    .mapSource()
                    .confirmLatestMap()
                    .thenApply(map -> selectAbandonedIds(pending, map)));
  }

  private List<String> selectAbandonedIds(List<PendingSnapshot> snapshots, ClusterMap map) {
    return snapshots.stream()
        .filter(snapshot -> snapshot.isAbandoned(map, context.getExecutor().getEpochMillis()))
        .map(PendingSnapshot::id)
        .toList();
  }

  /** Another controller's attempt may finish the snapshot before or during this one. */
  private CompletableFuture<Void> runCreation(
      JobRun run, SnapshotJob job, SnapshotJob.Create create) {
    long clusterId = context.getMap().getClusterId();
    return context
        .callRepository(
            job.repository(),
            repository -> repository.beginSnapshot(job.id(), job.snapshot(), clusterId))
        .thenCompose(
            attempt ->
                confirmJobActive(job)
                    .thenCompose(
                        _ ->
                            new RepositoryProbe(context, job.repository())
                                .checkAnyOtherNode(job.id()))
                    .thenCompose(_ -> deleteAbandonedFiles(job.repository()))
                    .thenComposeAsync(
                        _ -> createSnapshot(run, job, create, attempt), context.getExecutor()))
        .exceptionallyCompose(
            failure ->
                context
                    .callRepository(
                        job.repository(), repository -> repository.isDurablyFinished(job.id()))
                    .thenCompose(
                        isFinished -> isFinished ? completedFuture(null) : failedFuture(failure)));
  }

  /** A deletion that is requested after this check finds the attempt, and aborts it. */
  private CompletableFuture<Void> confirmJobActive(SnapshotJob job) {
    return context
        .mapSource()
        .confirmLatestMap()
        .thenAcceptAsync(
            map -> {
              if (!map.isSnapshotJobActive(job.id())) {
                throw ErrorType.SNAPSHOT_FAILED.createException("the job was aborted");
              }
            },
            context.getExecutor());
  }

  private CompletableFuture<Void> createSnapshot(
      JobRun run, SnapshotJob job, SnapshotJob.Create create, SnapshotAttempt attempt) {
    List<CompletableFuture<StoredIndex>> backups = new ArrayList<>();
    ClusterMap map = context.getMap();
    for (int i = 0; i < create.indexIds().size(); i++) {
      IndexMetadata index =
          JobRun.requireIndex(map, create.indexIds().get(i), create.indexNames().get(i));
      AliasState aliasState =
          create.aliasStates().isEmpty()
              ? AliasState.fromIndex(index)
              : create.aliasStates().get(i);
      backups.add(new IndexBackup(run, index, aliasState, tombstoneRetention).storeIndex());
    }
    return Futures.collectUntilFailure(backups)
        .thenCompose(
            indices -> {
              SnapshotSummary summary =
                  new SnapshotSummary(
                      job.snapshot(),
                      job.id(),
                      create.indexNames(),
                      indices.stream().mapToInt(index -> index.shards().size()).sum(),
                      job.startEpochMillis(),
                      context.getExecutor().getEpochMillis(),
                      create.metadata());
              return new SnapshotCommit(run, attempt, summary, new SnapshotContent(indices))
                  .commitSnapshot();
            });
  }

  private CompletableFuture<Void> restoreIndices(
      JobRun run, SnapshotJob.Restore restore, SnapshotContent content) {
    List<ShardRestore> restores = new ArrayList<>();
    for (SnapshotJob.RestoredIndex index : restore.indices()) {
      for (StoredShard shard : content.findIndex(index.sourceName()).orElseThrow().shards()) {
        restores.add(new ShardRestore(run, shardClient, index.definition(), shard));
      }
    }
    return Futures.collectUntilFailure(restores.stream().map(ShardRestore::restoreShard).toList())
        .thenComposeAsync(
            _ ->
                Futures.collectUntilFailure(
                    restores.stream().map(ShardRestore::removeDuplicates).toList()),
            context.getExecutor())
        .thenAccept(_ -> {});
  }
}
