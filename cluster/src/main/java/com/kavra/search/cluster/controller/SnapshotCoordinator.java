package com.kavra.search.cluster.controller;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.snapshot.JobRunner;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.SnapshotJob;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Runs the first snapshot job of each repository, and records its outcome. A new controller starts
 * the job again. Confined to the control executor.
 */
record SnapshotCoordinator(
    ControllerContext context,
    JobRunner runner,
    SchemaCoordinator schemas,
    BooleanSupplier isStopped) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotCoordinator.class);

  void reconcile(ClusterMap map) {
    Set<String> busyLocations = new HashSet<>();
    for (SnapshotJob job : map.getSnapshotJobs()) {
      String location = job.repository().getLocation();
      if (job.isActive() && busyLocations.add(location)) {
        context.tasks().startTask("repository " + location, () -> runJob(job));
      }
    }
  }

  private CompletableFuture<ClusterMap> runJob(SnapshotJob job) {
    return runner
        .runJob(
            job, () -> !isStopped.getAsBoolean() && context.getMap().isSnapshotJobActive(job.id()))
        .thenCompose(
            _ ->
                schemas.changeSchema(
                    planner -> planner.openRestoredIndices(job.getRestoredIndexIds()),
                    context.getNanos() + Controller.REQUEST_TIMEOUT.toNanos()))
        .handle(
            (_, failure) ->
                recordOutcome(job, failure == null ? null : KavraException.from(failure)))
        .thenCompose(commit -> commit);
  }

  /** A 503 leaves the job in the map, to be run again. */
  private CompletableFuture<ClusterMap> recordOutcome(
      SnapshotJob job, @Nullable KavraException error) {
    if (error != null && (error.getType() == ErrorType.UNAVAILABLE || isStopped.getAsBoolean())) {
      return failedFuture(error);
    }
    LOGGER
        .atLevel(error == null ? Level.INFO : Level.ERROR)
        .log(
            "The job to {} snapshot [{}:{}] {}",
            job.getTaskName(),
            job.repository().name(),
            job.snapshot(),
            error == null ? "succeeded" : "failed: " + error.getMessage());
    return context
        .committer()
        .commitChanges(
            map -> {
              if (!map.isSnapshotJobActive(job.id())) {
                return List.of();
              }
              return error == null
                  ? List.of(new MapChange.RemoveSnapshotJob(job.id()))
                  : SnapshotPlanner.planFailure(map, job, error.getMessage());
            });
  }
}
