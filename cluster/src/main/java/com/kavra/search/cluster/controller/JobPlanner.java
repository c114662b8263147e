package com.kavra.search.cluster.controller;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.SchemaChange;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.model.job.JobIndex;
import com.kavra.search.model.job.JobLimits;
import com.kavra.search.model.job.JobPlan;
import com.kavra.search.model.job.JobResult;
import com.kavra.search.model.job.JobState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Validates each {@link JobChange} against a map. The controller stores jobs, and runs none. */
final class JobPlanner {
  private static final int MAX_ENDED_COUNT = 100;

  private JobPlanner() {}

  static List<MapChange> planRegistration(ClusterMap map, Job job) {
    if (map.findJob(job.id()) != null) {
      return List.of();
    }
    JobPlan plan = requireNonNull(job.plan());
    KavraException refusal = JobLimits.STORAGE.findRefusal(map.getJobs(), plan);
    if (refusal != null) {
      throw refusal;
    }
    for (Job other : map.getJobs()) {
      if (!Collections.disjoint(listLiveIndices(job), listLiveIndices(other))) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "task [%s] uses one of the indices: %s", other.getTaskId(), other.description());
      }
    }
    return List.of(new MapChange.PutJob(job));
  }

  /** A map with the new epoch of the destination also has the job, which reserves that index. */
  static void planLiveRegistration(SchemaChangePlanner planner, Job job) {
    ClusterMap map = planner.getMap();
    planner.getPreparations().addAll(planRegistration(map, job));
    IndexMetadata destination =
        resolveIndex(map, requireNonNull(requireNonNull(job.plan()).destination()));
    if (map.findJob(job.id()) == null) {
      JobAction.Replace.checkDestination(destination.name(), destination.aliases());
      planner.requireAgreeingCopies(listLiveIndices(job));
    }
    planner.advanceEpoch(destination);
  }

  /**
   * With {@code isMapRecovered}, the map may lack the job's progress or end, so the job must not
   * write before the recovery has cancelled it. A swap copies nothing, and the recovery awaits it.
   */
  static List<MapChange> planTakeOver(
      ClusterMap map, JobChange.TakeOver takeOver, boolean isMapRecovered) {
    Job job = resolveAttempt(map, takeOver.jobId(), takeOver.attempt());
    if (isMapRecovered
        && !job.state().isCancelled()
        && job.state().cutover() != JobState.Cutover.SWAPPING) {
      throw ErrorType.UNAVAILABLE.createException(
          "task [%s] must wait for the recovery of the metadata group", job.getTaskId());
    }
    return List.of(
        new MapChange.PutJobState(job.id(), job.state().withNextAttempt(takeOver.owner())));
  }

  static List<MapChange> planCheckpoint(ClusterMap map, JobChange.Checkpoint checkpoint) {
    Job stored = map.findJob(checkpoint.jobId());
    if (stored != null
        && stored.state().attempt() == checkpoint.attempt()
        && stored.state().progress().number() >= checkpoint.progress().number()) {
      return List.of();
    }
    Job job = resolveAttempt(map, checkpoint.jobId(), checkpoint.attempt());
    JobResult result = checkpoint.result();
    if (result != null && job.state().cutover() == JobState.Cutover.SWAPPING) {
      // The end of the job lifts the fence, which a shard that lacks the swap still needs.
      if (job.findFencedIndex().flatMap(map::findSchemaChange).isPresent()) {
        throw ErrorType.UNAVAILABLE.createException(
            "the swap of the aliases waits for unavailable shards");
      }
      result = new JobResult(result.endEpochMillis(), List.of(), null);
    }
    List<MapChange> changes = new ArrayList<>();
    changes.add(
        new MapChange.PutJobState(
            job.id(), job.state().withProgress(checkpoint.progress(), result)));
    if (result != null) {
      map.getJobs().stream()
          .filter(other -> !other.isActive())
          .sorted(
              Comparator.comparingLong(
                  other -> -requireNonNull(other.state().result()).endEpochMillis()))
          .skip(MAX_ENDED_COUNT - 1)
          .forEach(other -> changes.add(new MapChange.RemoveJob(other.id())));
    }
    return changes;
  }

  /** During a recovery, the cancellation of a pending swap is left to {@link SwapReversal}. */
  static List<MapChange> planCancellation(ClusterMap map, JobChange.Cancel cancel) {
    long jobId = cancel.jobId();
    Job job = resolveActiveJob(map, jobId);
    JobState state = job.state();
    if (state.cutover() == JobState.Cutover.SWAPPING) {
      if (map.hasUnfinishedRecovery()
          && map.findSchemaChange(getDestinationId(job))
              .flatMap(change -> findSwappingJob(map, change))
              .isPresent()) {
        return List.of(new MapChange.PutJobState(jobId, state.withCancellation(cancel.cause())));
      }
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "task [%d] is swapping the aliases, and can no longer be cancelled", jobId);
    }
    return List.of(
        new MapChange.PutJobState(
            jobId,
            state.withCancellation(cancel.cause()).withCutover(JobState.Cutover.NOT_STARTED)));
  }

  static List<MapChange> planRethrottle(ClusterMap map, JobChange.Rethrottle rethrottle) {
    Job job = resolveActiveJob(map, rethrottle.jobId());
    return List.of(
        new MapChange.PutJobState(
            job.id(), job.state().withRequestsPerSecond(rethrottle.requestsPerSecond())));
  }

  /** A map with the new epoch of the source also has the fence, under which no write is sent. */
  static void planFence(SchemaChangePlanner planner, JobChange.FenceSource fence) {
    Job job = resolveAttempt(planner.getMap(), fence.jobId(), fence.attempt());
    advanceCutover(planner, job, JobState.Cutover.NOT_STARTED, JobState.Cutover.FENCED);
    planner.advanceEpoch(
        resolveIndex(planner.getMap(), requireNonNull(job.plan()).sources().getFirst()));
  }

  static void planSwap(
      SchemaChangePlanner planner, JobChange.SwapAliases swap, boolean retainsSource) {
    ClusterMap map = planner.getMap();
    Job job = resolveAttempt(map, swap.jobId(), swap.attempt());
    advanceCutover(planner, job, JobState.Cutover.FENCED, JobState.Cutover.SWAPPING);
    JobPlan plan = requireNonNull(job.plan());
    IndexMetadata source = resolveIndex(map, plan.sources().getFirst());
    JobAction.Replace action = (JobAction.Replace) plan.request().action();
    action.checkSource(source.name(), source.aliases());
    planner.requireAgreeingCopies(listLiveIndices(job));
    planner.replaceIndex(
        source, resolveIndex(map, requireNonNull(plan.destination())), action.deletesSource());
    if (retainsSource) {
      planner.retainSource(
          SourceRetention.createRetainedDefinition(source, job), getDestinationId(job));
    }
  }

  /**
   * Returns the live reindex whose swap is {@code change}. Its destination has no alias until the
   * swap is published, after which the job may still be active during another change.
   */
  static Optional<Job> findSwappingJob(ClusterMap map, SchemaChange change) {
    return map.getJobs().stream()
        .filter(job -> job.isActive() && job.state().cutover() == JobState.Cutover.SWAPPING)
        .filter(job -> change.getIndexIds().containsAll(listLiveIndices(job)))
        .filter(job -> map.getIndex(getDestinationId(job)).aliases().isEmpty())
        .findFirst();
  }

  static IndexId getDestinationId(Job job) {
    return requireNonNull(requireNonNull(job.plan()).destination()).id();
  }

  private static void advanceCutover(
      SchemaChangePlanner planner, Job job, JobState.Cutover expected, JobState.Cutover next) {
    if (job.state().cutover() != expected || job.state().isCancelled()) {
      throw ErrorType.JOB_SUPERSEDED.createException(
          "the cutover of task [%d] was interrupted", job.id());
    }
    planner
        .getPreparations()
        .add(new MapChange.PutJobState(job.id(), job.state().withCutover(next)));
  }

  static List<IndexId> listLiveIndices(Job job) {
    JobPlan plan = job.plan();
    return plan != null && plan.request().action() instanceof JobAction.Replace
        ? List.of(plan.sources().getFirst().id(), requireNonNull(plan.destination()).id())
        : List.of();
  }

  private static IndexMetadata resolveIndex(ClusterMap map, JobIndex index) {
    return map.resolveIndex(index.id(), index.name());
  }

  private static Job resolveActiveJob(ClusterMap map, long jobId) {
    Job job = map.resolveJob(jobId);
    if (!job.isActive()) {
      throw ErrorType.NOT_FOUND.createException("task [%s] has completed", job.getTaskId());
    }
    return job;
  }

  private static Job resolveAttempt(ClusterMap map, long jobId, long attempt) {
    Job job = map.findJob(jobId);
    if (job == null || !job.isActive() || job.state().attempt() != attempt) {
      throw ErrorType.JOB_SUPERSEDED.createException(
          "attempt %d of task [%d] has ended", attempt, jobId);
    }
    return job;
  }
}
