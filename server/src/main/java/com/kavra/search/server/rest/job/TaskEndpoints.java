package com.kavra.search.server.rest.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.kavra.search.cluster.AsyncSteps;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.Parameters;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code _tasks} and {@code _rethrottle}. Tasks are the jobs in the cluster map, so any node
 * answers.
 */
public final class TaskEndpoints {
  private static final Duration DEFAULT_WAIT_TIMEOUT = Duration.ofSeconds(30);

  /** Bounds how long a wait outlasts its connection. */
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);

  private final ClusterMapSource mapSource;
  private final ClusterAdmin admin;

  public TaskEndpoints(ClusterMapSource mapSource, ClusterAdmin admin) {
    this.mapSource = mapSource;
    this.admin = admin;
  }

  public void register(Router router) {
    router.register(
        Route.of(Role.WRITE, "GET", "/_tasks")
            .withParameters(
                "actions", "nodes", "detailed", "group_by", "wait_for_completion", "timeout"),
        this::listTasks);
    router.register(
        Route.of(Role.WRITE, "GET", "/_tasks/{task_id}")
            .withParameters("wait_for_completion", "timeout"),
        this::getTask);
    router.register(
        Route.of(Role.WRITE, "POST", "/_tasks/_cancel", "/_tasks/{task_id}/_cancel")
            .withParameters("task_id", "actions", "nodes", "wait_for_completion"),
        this::cancelTasks);
    router.register(
        Route.of(
                Role.WRITE,
                "POST",
                "/_update_by_query/{task_id}/_rethrottle",
                "/_delete_by_query/{task_id}/_rethrottle",
                "/_reindex/{task_id}/_rethrottle")
            .withParameters("requests_per_second", "group_by"),
        this::rethrottleTask);
  }

  private CompletableFuture<RestResponse> getTask(RestRequest request) {
    long jobId = parseJobId(request);
    return mapSource
        .confirmLatestMap()
        .thenCompose(map -> awaitJobs(request, map, List.of(map.resolveJob(jobId))))
        .thenApply(
            map -> RestResponse.ofValue(JobRenderer.renderTaskResult(map.resolveJob(jobId))));
  }

  private CompletableFuture<RestResponse> listTasks(RestRequest request) {
    checkGrouping(request);
    return mapSource
        .confirmLatestMap()
        .thenCompose(map -> answerWithList(request, selectJobs(request, map)));
  }

  private CompletableFuture<RestResponse> cancelTasks(RestRequest request) {
    var _ = request.getBoolean("wait_for_completion", false);
    if (findTaskId(request) != null) {
      return changeTask(request, JobChange.Cancel::new);
    }
    return mapSource
        .confirmLatestMap()
        .thenCompose(
            map -> {
              List<Job> jobs = selectJobs(request, map);
              return CompletableFuture.allOf(
                      jobs.stream().map(this::cancelUnlessEnding).toArray(CompletableFuture[]::new))
                  .thenCompose(_ -> answerWithList(request, jobs));
            });
  }

  private CompletableFuture<Void> cancelUnlessEnding(Job job) {
    return admin
        .changeJob(new JobChange.Cancel(job.id()))
        .exceptionallyCompose(
            failure ->
                switch (KavraException.from(failure).getType()) {
                  case NOT_FOUND, ILLEGAL_ARGUMENT -> completedFuture(null);
                  default -> failedFuture(failure);
                });
  }

  private CompletableFuture<RestResponse> rethrottleTask(RestRequest request) {
    checkGrouping(request);
    var _ =
        JsonCursor.require(
            request.findParameter("requests_per_second"), "rethrottle", "requests_per_second");
    double rate = JobRequestParser.parseRate(request);
    return changeTask(request, jobId -> new JobChange.Rethrottle(jobId, rate));
  }

  private CompletableFuture<RestResponse> changeTask(
      RestRequest request, LongFunction<JobChange> changeFactory) {
    long jobId = parseJobId(request);
    return mapSource
        .confirmLatestMap()
        .thenApply(map -> map.resolveJob(jobId))
        .thenCompose(
            job ->
                admin
                    .changeJob(changeFactory.apply(jobId))
                    .thenCompose(_ -> answerWithList(request, List.of(job))));
  }

  private CompletableFuture<RestResponse> answerWithList(RestRequest request, List<Job> jobs) {
    return awaitJobs(request, mapSource.getMap(), jobs)
        .thenApply(
            map ->
                RestResponse.ofValue(
                    JobRenderer.renderTaskList(
                        map,
                        Lists.transform(
                            jobs, job -> requireNonNullElse(map.findJob(job.id()), job)),
                        requireNonNullElse(request.findParameter("group_by"), "nodes"))));
  }

  /**
   * Returns {@code map}, or with {@code wait_for_completion} the first in which {@code jobs} have
   * ended.
   */
  private CompletableFuture<ClusterMap> awaitJobs(
      RestRequest request, ClusterMap map, List<Job> jobs) {
    if (!request.getBoolean("wait_for_completion", false)) {
      return completedFuture(map);
    }
    CompletableFuture<ClusterMap> result = request.cancelOnDisconnect(new CompletableFuture<>());
    pollJobs(
        map,
        jobs,
        Stopwatch.createStarted(),
        request.getDuration("timeout", DEFAULT_WAIT_TIMEOUT),
        result);
    return result;
  }

  private void pollJobs(
      ClusterMap map,
      List<Job> jobs,
      Stopwatch stopwatch,
      Duration timeout,
      CompletableFuture<ClusterMap> result) {
    Duration remainingTime = timeout.minus(stopwatch.elapsed());
    if (jobs.stream()
        .map(job -> map.findJob(job.id()))
        .noneMatch(job -> job != null && job.isActive())) {
      result.complete(map);
    } else if (!remainingTime.isPositive()) {
      result.completeExceptionally(
          ErrorType.REQUEST_TIMEOUT.createException(
              "tasks %s did not complete within the [timeout], and continue",
              Lists.transform(jobs, Job::getTaskId)));
    } else if (!result.isDone()) {
      AsyncSteps.propagateFailure(
          result,
          mapSource
              .awaitNewerMap(map.getVersion(), Comparators.min(remainingTime, MAX_POLL_INTERVAL))
              .thenAccept(newer -> pollJobs(newer, jobs, stopwatch, timeout, result)));
    }
  }

  private static void checkGrouping(RestRequest request) {
    Parameters.checkChoice(request, "group_by", "nodes", "parents", "none");
  }

  private static List<Job> selectJobs(RestRequest request, ClusterMap map) {
    return map.getJobs().stream()
        .filter(Job::isActive)
        .filter(job -> matchesAny(request.getList("actions"), job.actionName()))
        .filter(
            job ->
                matchesAny(
                    request.getList("nodes"),
                    job.state().owner().toString(),
                    map.getNodeName(job.state().owner()),
                    "_all"))
        .toList();
  }

  private static boolean matchesAny(List<String> patterns, String... names) {
    return patterns.isEmpty()
        || patterns.stream()
            .anyMatch(
                pattern -> Stream.of(names).anyMatch(name -> NamePatterns.matches(pattern, name)));
  }

  /** The Java high-level client names the task to cancel in a URL parameter. */
  private static @Nullable String findTaskId(RestRequest request) {
    String taskId = request.findPathVariable("task_id");
    return taskId != null ? taskId : request.findParameter("task_id");
  }

  private static long parseJobId(RestRequest request) {
    String taskId = requireNonNull(findTaskId(request));
    int colonIndex = taskId.indexOf(':');
    Long jobId = colonIndex < 0 ? null : Longs.tryParse(taskId.substring(colonIndex + 1));
    if (jobId == null) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException("malformed task id %s", taskId);
    }
    return jobId;
  }
}
