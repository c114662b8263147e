package com.kavra.search.model.job;

import com.kavra.search.model.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * The part of a job that changes.
 *
 * @param attempt increases whenever a node takes the job; shards and controller refuse lower ones
 * @param requestsPerSecond documents a second, or {@link #UNTHROTTLED}
 * @param result null until the job has ended
 */
public record JobState(
    NodeId owner,
    long attempt,
    double requestsPerSecond,
    boolean isCancelled,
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
        getUnfencedCutover(),
        newProgress,
        newResult);
  }

  public JobState withRequestsPerSecond(double newRate) {
    return new JobState(owner, attempt, newRate, isCancelled, cutover, progress, result);
  }

  public JobState withCutover(Cutover newCutover) {
    return new JobState(
        owner, attempt, requestsPerSecond, isCancelled, newCutover, progress, result);
  }

  public JobState withCancelled(boolean newIsCancelled) {
    return new JobState(
        owner, attempt, requestsPerSecond, newIsCancelled, cutover, progress, result);
  }

  private Cutover getUnfencedCutover() {
    return cutover == Cutover.FENCED ? Cutover.NOT_STARTED : cutover;
  }
}
