package com.kavra.search.server.rest.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.job.CancellationCause;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobCounter;
import com.kavra.search.model.job.JobPlan;
import com.kavra.search.model.job.JobProgress;
import com.kavra.search.model.job.JobResult;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.job.LiveStage;
import com.kavra.search.server.http.RestResponse;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Renders jobs in the forms of OpenSearch's by-query responses and tasks. */
final class JobRenderer {
  private static final List<JobCounter> PLAIN_COUNTERS =
      List.of(
          JobCounter.UPDATED,
          JobCounter.CREATED,
          JobCounter.DELETED,
          JobCounter.BATCHES,
          JobCounter.VERSION_CONFLICTS,
          JobCounter.NOOPS,
          JobCounter.THROTTLED_MILLIS);

  private JobRenderer() {}

  /** Returns the answer to the request that has started {@code job}, or throws its error. */
  static RestResponse renderAnswer(Job job) {
    JobResult result = job.state().result();
    if (result == null) {
      return RestResponse.ofValue(Map.of("task", job.getTaskId()));
    }
    long changedCount = countChanges(job.state().progress());
    if (result.error() != null) {
      throw changedCount == 0
          ? result.error().toException()
          : ErrorType.WRITE_OUTCOME_UNKNOWN.createException(
              "the request failed after %d documents were changed: %s",
              changedCount, result.error().reason());
    }
    ObjectNode response = renderResponse(job, result);
    if (job.actionName().endsWith("byquery")) {
      response.remove("created");
    }
    return RestResponse.ofJson(
        computeStatus(result, changedCount), json -> Json.MAPPER.writeTree(json, response));
  }

  /** Returns the body of {@code GET /_tasks/{id}}. */
  static ObjectNode renderTaskResult(Job job) {
    ObjectNode json = Json.MAPPER.createObjectNode().put("completed", !job.isActive());
    json.set("task", renderTask(job));
    JobResult result = job.state().result();
    if (result == null) {
      return json;
    }
    return result.error() == null
        ? json.set("response", renderResponse(job, result))
        : json.set("error", renderCause(result.error()));
  }

  /**
   * Returns a list of tasks. With {@code groupBy} of {@code nodes}, each is under its current
   * owner.
   */
  static ObjectNode renderTaskList(ClusterMap map, List<Job> jobs, String groupBy) {
    ObjectNode json = Json.MAPPER.createObjectNode();
    switch (groupBy) {
      case "none" -> json.putArray("tasks").addAll(Lists.transform(jobs, JobRenderer::renderTask));
      case "parents" -> {
        ObjectNode tasks = json.putObject("tasks");
        jobs.forEach(job -> tasks.set(job.getTaskId(), renderTask(job)));
      }
      default -> {
        ObjectNode nodes = json.putObject("nodes");
        for (Job job : jobs) {
          NodeId owner = job.state().owner();
          nodes
              .withObjectProperty(owner.toString())
              .put("name", map.getNodeName(owner))
              .withObjectProperty("tasks")
              .set(job.getTaskId(), renderTask(job));
        }
      }
    }
    return json;
  }

  private static ObjectNode renderTask(Job job) {
    JobState state = job.state();
    long endMillis =
        state.result() == null ? System.currentTimeMillis() : state.result().endEpochMillis();
    ObjectNode task =
        Json.MAPPER
            .createObjectNode()
            .put("node", job.originNode().toString())
            .put("id", job.id())
            .put("type", "transport")
            .put("action", job.actionName())
            .put("description", job.description())
            .put("start_time_in_millis", job.startEpochMillis())
            .put(
                "running_time_in_nanos",
                TimeUnit.MILLISECONDS.toNanos(Math.max(0, endMillis - job.startEpochMillis())))
            .put("cancellable", true)
            .put("cancelled", state.isCancelled());
    task.putObject("headers");
    ObjectNode status = putStatus(task.putObject("status"), state);
    JobPlan plan = job.plan();
    if (plan != null && plan.request().action() instanceof JobAction.Replace replace) {
      status
          .put("source", plan.sources().getFirst().name())
          .put("destination", requireNonNull(plan.destination()).name())
          .put("delete_source", replace.deletesSource());
      status.put(
          "phase",
          formatName(
              state.cutover() == JobState.Cutover.NOT_STARTED
                  ? LiveStage.fromCursor(state.progress().cursor())
                  : state.cutover()));
    }
    return task;
  }

  private static ObjectNode renderResponse(Job job, JobResult result) {
    ObjectNode response =
        Json.MAPPER
            .createObjectNode()
            .put("took", Math.max(0, result.endEpochMillis() - job.startEpochMillis()))
            .put("timed_out", false);
    ArrayNode failures = putStatus(response, job.state()).putArray("failures");
    for (JobResult.Failure failure : result.failures()) {
      failures
          .addObject()
          .put("index", failure.index())
          .put("id", failure.id())
          .put("status", failure.cause().type().getHttpStatus())
          .set("cause", renderCause(failure.cause()));
    }
    return response;
  }

  private static ObjectNode putStatus(ObjectNode json, JobState state) {
    JobProgress progress = state.progress();
    json.put(
        "total",
        Math.max(
            progress.getCount(JobCounter.TOTAL),
            countChanges(progress)
                + progress.getCount(JobCounter.NOOPS)
                + progress.getCount(JobCounter.VERSION_CONFLICTS)));
    PLAIN_COUNTERS.forEach(counter -> json.put(formatName(counter), progress.getCount(counter)));
    json.putObject("retries")
        .put("bulk", progress.getCount(JobCounter.BULK_RETRIES))
        .put("search", progress.getCount(JobCounter.SEARCH_RETRIES));
    json.put("requests_per_second", state.requestsPerSecond()).put("throttled_until_millis", 0);
    CancellationCause cause = state.cancellationCause();
    return state.isCancelled()
        ? json.put("canceled", cause == null ? "by user request" : cause.getDescription())
        : json;
  }

  private static ObjectNode renderCause(JobResult.Cause cause) {
    return Json.MAPPER
        .createObjectNode()
        .put("type", cause.type().getTypeName())
        .put("reason", cause.reason());
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static long countChanges(JobProgress progress) {
    return progress.getCount(JobCounter.CREATED)
        + progress.getCount(JobCounter.UPDATED)
        + progress.getCount(JobCounter.DELETED);
  }

  /**
   * Any status but 409 and 500 promises that nothing was or will be changed. After a 429 or 503, a
   * client would also repeat the request, and so run a script twice or exceed {@code max_docs}.
   */
  private static int computeStatus(JobResult result, long changedCount) {
    List<ErrorType> types = Lists.transform(result.failures(), failure -> failure.cause().type());
    boolean mayHaveChanged = changedCount > 0 || types.contains(ErrorType.WRITE_OUTCOME_UNKNOWN);
    return types.stream()
        .map(
            type ->
                mayHaveChanged && type != ErrorType.VERSION_CONFLICT
                    ? ErrorType.WRITE_OUTCOME_UNKNOWN
                    : type)
        .mapToInt(ErrorType::getHttpStatus)
        .max()
        .orElse(200);
  }
}
