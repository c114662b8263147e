package com.kavra.search.cluster.job;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.model.job.JobCounter;
import com.kavra.search.model.job.JobCursor;
import com.kavra.search.model.job.JobLimits;
import com.kavra.search.model.job.JobPlan;
import com.kavra.search.model.job.JobProgress;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.job.JobState;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the jobs that this node receives, and takes over those that have lost their node. Public
 * methods are thread-safe; the state is confined to the job executor.
 */
public final class JobService {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobService.class);
  private static final Duration TAKE_OVER_RETRY_DELAY = Duration.ofMillis(200);

  /** Bounds the unregistered jobs, which outlast the connections of their clients. */
  private static final int MAX_LOCAL_JOB_COUNT = 1024;

  /**
   * For all nodes together. Beside the tasks, it fits a shard's table of jobs, which before feature
   * version 5 would otherwise evict the receipts of a running one.
   */
  private static final int MAX_UNREGISTERED_TAGGED_COUNT = 160;

  /** An id stays exact as a double, for JavaScript clients. */
  private static final long MAX_JOB_ID = 1L << 53;

  private final JobContext context;
  private final SerialExecutor executor;
  private final RandomGenerator random;

  /** The jobs that this node runs, or is taking over. */
  private final Set<Long> localJobIds = new HashSet<>();

  /** The attempt of each job that has last stopped here without a result. */
  private final Map<Long, Long> stoppedAttemptsByJobId = new HashMap<>();

  /**
   * The requests that wait for a job whose local attempt has been replaced. They get null if the
   * map lacks the job.
   */
  private final Map<Long, CompletableFuture<@Nullable Job>> waiters = new LinkedHashMap<>();

  /**
   * How a job is started.
   *
   * @param waitsForCompletion if false, the start completes once the cluster map has the job
   * @param isClientGone whether the client has closed its connection; thread-safe
   */
  public record Options(
      double requestsPerSecond, boolean waitsForCompletion, BooleanSupplier isClientGone) {
    public Options(double requestsPerSecond, boolean waitsForCompletion) {
      this(requestsPerSecond, waitsForCompletion, () -> false);
    }
  }

  public JobService(JobContext context, RandomGenerator random) {
    this.context = context;
    this.random = random;
    executor = context.executor();
  }

  /** Starts to watch the cluster map for jobs to take over. */
  public void start() {
    Consumer<ClusterMap> listener =
        map -> {
          if (!map.getJobs().isEmpty()) {
            executor.execute(this::reconcileJobs);
          }
        };
    context.mapSource().addListener(listener);
    listener.accept(context.mapSource().getMap());
  }

  public CompletableFuture<Job> startJob(JobRequest request, IndexTarget source, Options options) {
    return executor
        .submit(
            () -> new JobResolver(context, request, executor.getEpochMillis()).resolveLocal(source))
        .thenComposeAsync(resolution -> startResolved(resolution, options, null), executor);
  }

  /** Starts a {@link JobAction.Copy}, and closes {@code source} at its end. */
  public CompletableFuture<Job> startJob(JobRequest request, RemoteSource source, Options options) {
    return executor
        .submit(
            () ->
                new JobResolver(context, request, executor.getEpochMillis())
                    .resolveRemote(source, options.requestsPerSecond()))
        .thenComposeAsync(resolution -> startResolved(resolution, options, source), executor)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                source.close();
              }
            });
  }

  private CompletableFuture<Job> startResolved(
      JobResolver.Resolution resolution, Options options, @Nullable RemoteSource remote) {
    if (localJobIds.size() >= MAX_LOCAL_JOB_COUNT) {
      throw ErrorType.BUSY.createException(
          "the node already runs %d by-query and reindex requests", localJobIds.size());
    }
    // That client may have found no task, and repeated the request.
    if (options.isClientGone().getAsBoolean()
        && executor.getEpochMillis() - resolution.startEpochMillis()
            > JobRegistration.DELAY.toMillis()) {
      throw ErrorType.UNAVAILABLE.createException(
          "the client disconnected before the matches of the job were counted");
    }
    JobRequest request = resolution.plan().request();
    JobProgress progress =
        new JobProgress(
            0,
            JobCursor.START,
            Map.of(JobCounter.TOTAL, Math.min(resolution.matchCount(), request.maxDocumentCount())),
            null);
    Job job =
        new Job(
            random.nextLong(1, MAX_JOB_ID),
            context.nodeId(),
            resolution.startEpochMillis(),
            request.action().getApiName(),
            resolution.description(),
            resolution.plan(),
            new JobState(
                context.nodeId(),
                1,
                options.requestsPerSecond(),
                /* isCancelled= */ false,
                /* cancellationCause= */ null,
                JobState.Cutover.NOT_STARTED,
                progress,
                null));
    localJobIds.add(job.id());
    if (options.waitsForCompletion()) {
      return runAttempt(new JobAttempt(context, job, chooseStart(resolution.plan())), remote)
          .exceptionallyComposeAsync(failure -> awaitOtherAttempt(job, failure), executor);
    }
    return registerJob(job, resolution.plan())
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                var _ =
                    runAttempt(new JobAttempt(context, job, JobAttempt.Start.REGISTERED), remote);
              } else {
                releaseJob(job.id());
              }
            },
            executor)
        .thenApply(_ -> job);
  }

  private JobAttempt.Start chooseStart(JobPlan plan) {
    ClusterMap map = context.mapSource().getMap();
    if (localJobIds.size() > JobLimits.ADMISSION.maxActiveCount()
        || JobRegistration.findRefusal(map, plan) != null) {
      return JobAttempt.Start.UNTAGGED;
    }
    return localJobIds.size() * map.getMembers().size() <= MAX_UNREGISTERED_TAGGED_COUNT
        ? JobAttempt.Start.TAGGED
        : JobAttempt.Start.REGISTERING;
  }

  /** A client repeats a request after a 503, which would run the job twice if it was registered. */
  private CompletableFuture<Void> registerJob(Job job, JobPlan plan) {
    return context
        .mapSource()
        .confirmLatestMap()
        .thenComposeAsync(
            map -> {
              KavraException refusal = JobRegistration.findRefusal(map, plan);
              if (refusal != null) {
                throw refusal;
              }
              return context
                  .admin()
                  .changeJob(new JobChange.Register(job))
                  .exceptionally(
                      failure -> {
                        KavraException error = KavraException.from(failure);
                        throw error.getType() == ErrorType.UNAVAILABLE
                            ? createUnknownOutcome(job, error)
                            : error;
                      });
            },
            executor);
  }

  private CompletableFuture<Job> runAttempt(JobAttempt attempt, @Nullable RemoteSource remote) {
    Job job = attempt.getJob();
    return attempt
        .runToEnd(() -> startWork(attempt, remote))
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                stoppedAttemptsByJobId.put(job.id(), job.state().attempt());
                LOGGER.info(
                    "Attempt {} of task [{}] has stopped: {}",
                    job.state().attempt(),
                    job.getTaskId(),
                    KavraException.from(failure).getMessage());
              } else if (attempt.isRegistered()) {
                LOGGER.info("Task [{}] has ended: {}", job.getTaskId(), job.description());
                JobWriter.closeShards(context, job.id(), attempt.plan);
              } else if (attempt.hasOpenedShards) {
                JobWriter.closeShards(context, job.id(), attempt.plan);
              }
              if (remote != null) {
                remote.close();
              }
              releaseJob(job.id());
            },
            executor);
  }

  private static CompletableFuture<Void> startWork(
      JobAttempt attempt, @Nullable RemoteSource remote) {
    if (remote != null) {
      return new QueryJob(attempt).processRemote(remote);
    }
    if (attempt.plan.isRemote()) {
      return new JobWriter(attempt, requireNonNull(attempt.plan.destination()))
          .fenceEarlierAttempts()
          .thenRun(
              () -> {
                throw ErrorType.WRITE_OUTCOME_UNKNOWN.createException(
                    "the node that had the remote scroll and its credentials was lost; start the reindex again");
              });
    }
    return attempt.plan.request().action() instanceof JobAction.Replace
        ? new LiveReindex(attempt).replaceIndex()
        : new QueryJob(attempt).processSources();
  }

  private CompletableFuture<Job> awaitOtherAttempt(Job job, Throwable failure) {
    return context
        .mapSource()
        .refreshMap()
        .thenComposeAsync(
            _ -> {
              CompletableFuture<@Nullable Job> waiter = new CompletableFuture<>();
              waiters.put(job.id(), waiter);
              reconcileJobs();
              return waiter.thenApply(
                  endedJob -> {
                    if (endedJob == null) {
                      throw createUnknownOutcome(job, KavraException.from(failure));
                    }
                    return endedJob;
                  });
            },
            executor);
  }

  private static KavraException createUnknownOutcome(Job job, KavraException cause) {
    return ErrorType.WRITE_OUTCOME_UNKNOWN.createException(
        "task [%s] may or may not be running, which [GET /_tasks] shows: %s",
        job.getTaskId(), cause.getMessage());
  }

  private void releaseJob(long jobId) {
    localJobIds.remove(jobId);
    reconcileJobs();
  }

  private void reconcileJobs() {
    ClusterMap map = context.mapSource().getMap();
    stoppedAttemptsByJobId.keySet().removeIf(jobId -> map.findJob(jobId) == null);
    for (long jobId : List.copyOf(waiters.keySet())) {
      Job job = map.findJob(jobId);
      if (job == null || !job.isActive()) {
        requireNonNull(waiters.remove(jobId)).complete(job);
      }
    }
    for (Job job : map.getJobs()) {
      if (job.isActive()
          && chooseOwner(map, job).equals(context.nodeId())
          && localJobIds.add(job.id())) {
        takeOverJob(job);
      }
    }
  }

  /** Nodes with different maps may choose differently, and the controller accepts one of them. */
  private static NodeId chooseOwner(ClusterMap map, Job job) {
    List<NodeId> candidates =
        map.getMembers().stream().filter(NodeInfo::reachable).map(NodeInfo::id).toList();
    return candidates.isEmpty() || candidates.contains(job.state().owner())
        ? job.state().owner()
        : candidates.get(Math.floorMod(job.id(), candidates.size()));
  }

  private void takeOverJob(Job job) {
    long previousAttempt = job.state().attempt();
    var _ =
        context
            .admin()
            .changeJob(new JobChange.TakeOver(job.id(), previousAttempt, context.nodeId()))
            .whenCompleteAsync(
                (_, failure) -> {
                  Job current = context.mapSource().getMap().findJob(job.id());
                  if (failure == null
                      && current != null
                      && current.isActive()
                      && current.state().attempt() == previousAttempt + 1) {
                    LOGGER.info("Resuming task [{}]: {}", job.getTaskId(), job.description());
                    JobAttempt.Start start =
                        stoppedAttemptsByJobId.getOrDefault(job.id(), 0L) == previousAttempt
                            ? JobAttempt.Start.REGISTERED
                            : JobAttempt.Start.RESUMED;
                    var _ = runAttempt(new JobAttempt(context, current, start), null);
                  } else {
                    executor.schedule(TAKE_OVER_RETRY_DELAY, () -> releaseJob(job.id()));
                  }
                },
                executor);
  }
}
