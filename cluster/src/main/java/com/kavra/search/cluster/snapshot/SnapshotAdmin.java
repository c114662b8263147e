package com.kavra.search.cluster.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.snapshot.repository.Repository;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent;
import com.kavra.search.cluster.snapshot.repository.SnapshotSummary;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.AliasState;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Creates, lists, deletes and restores snapshots, on any node. Thread-safe. */
public final class SnapshotAdmin {
  private static final Pattern NAME_SYNTAX = Pattern.compile("[a-z0-9][a-z0-9._:+@=-]{0,199}");

  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(2);

  /** How often a node that waits for a job checks that it can still hear of its end. */
  private static final Duration CONFIRMATION_INTERVAL = Duration.ofSeconds(30);

  private final SnapshotContext context;
  private final ReadSequencer<List<ShardProgress>> progressReads;
  private final ClusterAdmin admin;
  private final Set<String> failedJobIds;
  private final LongAccumulator lastFailureEpochMillis;

  public SnapshotAdmin(SnapshotContext context, ClusterAdmin admin) {
    this.context = context;
    this.admin = admin;
    progressReads = new ReadSequencer<>();
    failedJobIds = ConcurrentHashMap.newKeySet();
    lastFailureEpochMillis = new LongAccumulator(Math::max, 0);
    recordFailedJobs(context.getMap());
    context.mapSource().addListener(this::recordFailedJobs);
  }

  private SnapshotAdmin(SnapshotAdmin parent, Duration timeout) {
    context = parent.context;
    admin = parent.admin.withTimeout(timeout);
    progressReads = parent.progressReads;
    failedJobIds = parent.failedJobIds;
    lastFailureEpochMillis = parent.lastFailureEpochMillis;
  }

  /** Returns a view that reaches the controller through {@link ClusterAdmin#withTimeout}. */
  public SnapshotAdmin withTimeout(Duration timeout) {
    return new SnapshotAdmin(this, timeout);
  }

  /**
   * Returns the start of the newest operation that this node has seen fail, or 0. That may have
   * failed before it became a job, or have left the map since.
   */
  public long getLastFailureEpochMillis() {
    return lastFailureEpochMillis.get();
  }

  /** Starts a snapshot of {@code indices}. */
  public CompletableFuture<SnapshotJob> startSnapshot(
      RepositoryInfo repository,
      String name,
      List<IndexMetadata> indices,
      @Nullable String metadata) {
    if (!NAME_SYNTAX.matcher(name).matches()) {
      throw ErrorType.INVALID_SNAPSHOT_NAME.createException(
          "Invalid snapshot name [%s], must be lowercase and match %s", name, NAME_SYNTAX);
    }
    checkWritable(repository);
    SnapshotJob.Task task =
        new SnapshotJob.Create(
            indices.stream().map(IndexMetadata::id).toList(),
            indices.stream().map(IndexMetadata::name).toList(),
            metadata,
            indices.stream().map(AliasState::fromIndex).toList());
    return context
        .runOnRepository(repository, files -> files.checkNameUnused(name))
        .whenComplete((_, failure) -> recordRepositoryFailure(failure))
        .thenCompose(_ -> startJob(repository, name, () -> task));
  }

  /** Starts to delete {@code snapshots}, which aborts those that are running, and unused files. */
  public CompletableFuture<SnapshotJob> startDeletion(
      RepositoryInfo repository, String expression, List<SnapshotInfo> snapshots) {
    checkWritable(repository);
    return startJob(
        repository,
        expression,
        () ->
            new SnapshotJob.Delete(
                snapshots.stream().map(snapshot -> snapshot.summary().id()).toList()));
  }

  public CompletableFuture<SnapshotJob> startRestore(
      SnapshotInfo snapshot, RestoreOptions options) {
    SnapshotSummary summary = snapshot.summary();
    if (snapshot.state() != SnapshotInfo.State.SUCCESS && !summary.isDamaged()) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "snapshot [%s] cannot be restored in state %s", summary.name(), snapshot.state());
    }
    return readContent(snapshot)
        .exceptionallyCompose(
            failure ->
                translateRestoreFailure(
                    snapshot.repository(), summary.id(), summary.name(), failure))
        .whenComplete((_, failure) -> recordRepositoryFailure(failure))
        .thenCompose(
            content ->
                startJob(
                    snapshot.repository(),
                    summary.name(),
                    () ->
                        new SnapshotJob.Restore(
                            summary.id(),
                            options.planIndices(content, context.environment().random()))));
  }

  /**
   * Completes when a started job has ended, or fails with the job's failure. An abort is an end.
   */
  public CompletableFuture<Void> awaitJob(SnapshotJob job) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    followJob(job, context.mapSource().confirmLatestMap(), result);
    return result
        .thenCompose(_ -> verifyEffect(job))
        .exceptionallyCompose(
            failure ->
                job.task() instanceof SnapshotJob.Restore restore
                    ? translateRestoreFailure(
                        job.repository(), restore.snapshotId(), job.snapshot(), failure)
                    : failedFuture(failure));
  }

  /**
   * Returns the snapshots of a repository: the finished ones, oldest first, and then the others.
   */
  public CompletableFuture<List<SnapshotInfo>> listSnapshots(RepositoryInfo repository) {
    // Read first: a job leaves the map only after its snapshot is in the repository.
    List<SnapshotInfo> unfinished = SnapshotInfo.listUnfinished(context.getMap());
    return context
        .callRepository(repository, Repository::listSnapshots)
        .thenApply(
            summaries -> {
              Map<String, SnapshotInfo> snapshotsByName = new LinkedHashMap<>();
              summaries.forEach(
                  summary ->
                      snapshotsByName.put(
                          summary.name(), SnapshotInfo.ofStoredSummary(repository, summary)));
              unfinished.stream()
                  .filter(snapshot -> snapshot.repository().name().equals(repository.name()))
                  .forEach(
                      snapshot -> snapshotsByName.putIfAbsent(snapshot.summary().name(), snapshot));
              return List.copyOf(snapshotsByName.values());
            });
  }

  /**
   * Returns what each shard has stored: from the repository, or so far from the nodes that answer.
   */
  public CompletableFuture<List<ShardProgress>> fetchProgress(SnapshotInfo snapshot) {
    String snapshotId = snapshot.summary().id();
    if (snapshot.state() == SnapshotInfo.State.SUCCESS) {
      return progressReads.submitRead(
          snapshot.repository().name(), snapshotId, () -> readProgress(snapshot));
    }
    return context
        .environment()
        .askNodes(
            context.getMap().getNodes(),
            SnapshotMessages.GET_PROGRESS,
            snapshotId,
            PROGRESS_TIMEOUT)
        .thenApply(
            nodes -> nodes.values().stream().flatMap(node -> node.shards().stream()).toList());
  }

  private CompletableFuture<List<ShardProgress>> readProgress(SnapshotInfo snapshot) {
    String snapshotId = snapshot.summary().id();
    return readContent(snapshot)
        .thenApply(
            content ->
                content.indices().stream()
                    .flatMap(
                        index ->
                            index.shards().stream()
                                .map(
                                    shard ->
                                        ShardProgress.ofStoredFiles(
                                            index.definition().name(), snapshotId, shard.files())))
                    .toList());
  }

  private CompletableFuture<SnapshotContent> readContent(SnapshotInfo snapshot) {
    return context.callRepository(
        snapshot.repository(), repository -> repository.readContent(snapshot.summary().id()));
  }

  /** {@code createTask} runs on the control executor. */
  private CompletableFuture<SnapshotJob> startJob(
      RepositoryInfo repository, String name, Supplier<SnapshotJob.Task> createTask) {
    return context
        .getExecutor()
        .submit(
            () -> {
              SnapshotJob job =
                  new SnapshotJob(
                      context.generateId(),
                      repository,
                      name,
                      context.getExecutor().getEpochMillis(),
                      createTask.get(),
                      null,
                      /* resumeCount= */ 0);
              return admin.startSnapshotJob(job).thenApply(_ -> job);
            });
  }

  private void followJob(
      SnapshotJob job, CompletableFuture<ClusterMap> nextMap, CompletableFuture<Void> result) {
    ClusterMapSource mapSource = context.mapSource();
    nextMap.whenComplete(
        (map, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
            return;
          }
          SnapshotJob current = map.findSnapshotJob(job.id());
          if (current == null) {
            result.complete(null);
          } else if (!current.isActive()) {
            result.completeExceptionally(createFailure(job, requireNonNull(current.failure())));
          } else {
            followJob(
                job,
                mapSource
                    .awaitNewerMap(map.getVersion(), CONFIRMATION_INTERVAL)
                    .thenCompose(
                        newer ->
                            newer.getVersion() > map.getVersion()
                                ? completedFuture(newer)
                                : mapSource.confirmLatestMap()),
                result);
          }
        });
  }

  /** A failed job leaves the map too, and this node may have skipped the maps that listed it. */
  private CompletableFuture<Void> verifyEffect(SnapshotJob job) {
    if (job.task() instanceof SnapshotJob.Restore) {
      List<IndexId> indexIds = job.getRestoredIndexIds();
      return indexIds.isEmpty()
              || context.getMap().getIndices().stream()
                  .anyMatch(index -> index.open() && indexIds.contains(index.id()))
          ? completedFuture(null)
          : failedFuture(createFailure(job, "it has failed, or its indices were deleted since"));
    }

    Predicate<SnapshotSummary> contradictsJob =
        job.task() instanceof SnapshotJob.Delete delete
            ? summary -> delete.snapshotIds().contains(summary.id())
            : summary -> summary.name().equals(job.snapshot()) && !summary.id().equals(job.id());
    return listSnapshots(job.repository())
        .thenAccept(
            snapshots -> {
              if (snapshots.stream().map(SnapshotInfo::summary).anyMatch(contradictsJob)) {
                throw createFailure(
                    job, "a later request has replaced it; the controller's log has its outcome");
              }
            });
  }

  /** Fails with 404 if the snapshot has been deleted, and otherwise with {@code failure}. */
  private <T> CompletableFuture<T> translateRestoreFailure(
      RepositoryInfo repository, String snapshotId, String name, Throwable failure) {
    if (KavraException.from(failure).getType() != ErrorType.SNAPSHOT_FAILED) {
      return failedFuture(failure);
    }
    return context
        .callRepository(repository, Repository::listSnapshots)
        .thenApply(
            summaries -> summaries.stream().noneMatch(summary -> summary.id().equals(snapshotId)))
        .exceptionally(_ -> false)
        .thenCompose(
            isDeleted ->
                failedFuture(
                    isDeleted
                        ? ErrorType.SNAPSHOT_MISSING.createException(
                            "[%s:%s] is missing", repository.name(), name)
                        : failure));
  }

  private static KavraException createFailure(SnapshotJob job, String cause) {
    return ErrorType.SNAPSHOT_FAILED.createException(
        "cannot %s snapshot [%s:%s]: %s",
        job.getTaskName(), job.repository().name(), job.snapshot(), cause);
  }

  /** Each new failure raises the value, also that of a job which started before an earlier one. */
  private void recordFailedJobs(ClusterMap map) {
    failedJobIds.removeIf(jobId -> map.findSnapshotJob(jobId) == null);
    for (SnapshotJob job : map.getSnapshotJobs()) {
      if (!job.isActive() && failedJobIds.add(job.id())) {
        lastFailureEpochMillis.accumulate(
            Math.max(job.startEpochMillis(), lastFailureEpochMillis.get() + 1));
      }
    }
  }

  /** Counts {@code failure} as that of a job, if the repository has caused it. */
  public void recordRepositoryFailure(@Nullable Throwable failure) {
    if (failure != null && KavraException.from(failure).getType() == ErrorType.SNAPSHOT_FAILED) {
      LoggerFactory.getLogger(SnapshotAdmin.class)
          .error("Cannot start a snapshot job: {}", KavraException.from(failure).getMessage());
      lastFailureEpochMillis.accumulate(context.getExecutor().getEpochMillis());
    }
  }

  private static void checkWritable(RepositoryInfo repository) {
    if (repository.isReadOnly()) {
      throw ErrorType.INVALID_REPOSITORY.createException(
          "repository [%s] is readonly", repository.name());
    }
  }
}
