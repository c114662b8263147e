package com.kavra.search.cluster.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobLimits;
import com.kavra.search.model.job.JobPlan;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a running job a task, by adding it to the cluster map. Confined to the job executor.
 *
 * <p>The request is sent only after a controller has answered, so a job needs none. It may then
 * take effect at any time, so the job stores no later checkpoint, and does not end, without it.
 */
final class JobRegistration {
  /** The age at which a job becomes a task. */
  static final Duration DELAY = Duration.ofSeconds(1);

  private final JobAttempt attempt;
  private final JobContext context;

  /** Null until the request is sent. */
  private @Nullable CompletableFuture<Void> request;

  private boolean isClosed;

  JobRegistration(JobAttempt attempt, boolean isRegistered) {
    this.attempt = attempt;
    context = attempt.context;
    request = isRegistered ? completedFuture(null) : null;
  }

  /** Returns why {@code map} cannot take a job with {@code plan} now, or null if it can. */
  static @Nullable KavraException findRefusal(ClusterMap map, JobPlan plan) {
    String feature = "a task that runs in the background";
    try {
      map.checkSupports(FeatureVersion.V4, feature);
      Stream.concat(plan.sources().stream(), Stream.ofNullable(plan.destination()))
          .map(index -> map.resolveIndex(index.id(), index.name()).schema().featureVersion())
          .forEach(version -> version.checkSupports(FeatureVersion.V4, feature));
    } catch (KavraException e) {
      return e;
    }
    return JobLimits.ADMISSION.findRefusal(map.getJobs(), plan);
  }

  /** Returns whether the cluster map has the job, or may get it. */
  boolean isSent() {
    return request != null;
  }

  /** Returns whether this node's map has had the job. */
  boolean isAcknowledged() {
    return request != null && request.state() == Future.State.SUCCESS;
  }

  /** Completes at once if no request was sent. */
  CompletableFuture<Void> awaitAcknowledgement() {
    return request == null ? completedFuture(null) : request;
  }

  /** Prevents a request that has not been sent. */
  void close() {
    isClosed = true;
  }

  /** Calls {@link #trySend} after {@code delay}, and again until it has sent the request. */
  void scheduleSend(Duration delay) {
    if (!isSent() && !isClosed) {
      var _ =
          context.awaitDelay(delay).thenCompose(_ -> trySend()).thenRun(() -> scheduleSend(DELAY));
    }
  }

  /**
   * Sends the request, with the last checkpoint, if a controller answers and the map has room. Each
   * write since that checkpoint must have had a tag, or the next attempt would repeat it.
   */
  CompletableFuture<Void> trySend() {
    if (!canSend(context.mapSource().getMap())) {
      return completedFuture(null);
    }
    return context
        .mapSource()
        .confirmLatestMap()
        .handleAsync(
            (map, failure) -> {
              if (failure == null && canSend(map)) {
                Job job = attempt.getCheckpointedJob();
                request =
                    attempt.callWithRetries(
                        () -> context.admin().registerJob(job, map.getNextOperationId()));
              }
              return null;
            },
            context.executor());
  }

  private boolean canSend(ClusterMap map) {
    return !isSent()
        && !isClosed
        && !attempt.hasMissedRecovery()
        && findRefusal(map, attempt.plan) == null;
  }
}
