package com.kavra.search.model.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.kavra.search.model.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * The part of a job that changes.
 *
 * @param attempt increases whenever a node takes the job; shards and controller refuse lower ones
 * @param requestsPerSecond documents a second, or {@link #UNTHROTTLED}
 * @param cancellationCause why the cluster has cancelled the job; null if a user has, and before
 *     feature version 5
 * @param result null until the job has ended
 */
public record JobState(
    NodeId owner,
    long attempt,
    double requestsPerSecond,
    boolean isCancelled,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CancellationCause cancellationCause,
    Cutover cutover,
    JobProgress progress,
    @Nullable JobResult result) {
  public static final double UNTHROTTLED = -1;

  /** The last steps of a live reindex. Except in the first, writes to its source wait. */
  public enum Cutover {
    NOT_STARTED,
    /** A checkpoint or a new attempt returns to {@link #NOT_STARTED}. */
    FENCED,
    /** The change of the aliases is recorded, and only a recovery can revert it. */
    SWAPPING
  }

  public JobState withNextAttempt(NodeId newOwner) {
    return new JobState(
        newOwner,
        attempt + 1,
        requestsPerSecond,
        isCancelled,
        cancellationCause,
        getUnfencedCutover(),
        progress,
        result);
  }

  public JobState withProgress(JobProgress newProgress, @Nullable JobResult newResult) {
    return new JobState(
        owner,
        attempt,
        requestsPerSecond,
        isCancelled,
        cancellationCause,
        getUnfencedCutover(),
        newProgress,
        newResult);
  }

  public JobState withRequestsPerSecond(double newRate) {
    return new JobState(
        owner, attempt, newRate, isCancelled, cancellationCause, cutover, progress, result);
  }

  public JobState withCutover(Cutover newCutover) {
    return new JobState(
        owner,
        attempt,
        requestsPerSecond,
        isCancelled,
        cancellationCause,
        newCutover,
        progress,
        result);
  }

  /** A repeated cancellation keeps the cause of the first. */
  public JobState withCancellation(@Nullable CancellationCause cause) {
    return isCancelled
        ? this
        : new JobState(owner, attempt, requestsPerSecond, true, cause, cutover, progress, result);
  }

  public JobState withoutCancellation() {
    return new JobState(owner, attempt, requestsPerSecond, false, null, cutover, progress, result);
  }

  private Cutover getUnfencedCutover() {
    return cutover == Cutover.FENCED ? Cutover.NOT_STARTED : cutover;
  }
}
