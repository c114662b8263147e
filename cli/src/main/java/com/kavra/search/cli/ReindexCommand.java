package com.kavra.search.cli;

import com.google.common.base.Stopwatch;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** {@code kavra reindex}. The cluster does the work, so the command can be stopped and repeated. */
@Command(
    name = "reindex",
    description = "Copies an index that takes writes into a new one, and moves its aliases there.")
final class ReindexCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(300);
  private static final Duration MAX_OUTAGE = Duration.ofMinutes(2);

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Parameters(index = "0", paramLabel = "SOURCE", description = "An index, or its alias.")
  private String source = "";

  @Parameters(index = "1", paramLabel = "DESTINATION", description = "The new index.")
  private String destination = "";

  @Option(
      names = "--definition",
      paramLabel = "FILE",
      description =
          "JSON with the new settings and mappings. Without it, DESTINATION must exist and be empty.")
  private @Nullable Path definitionFile;

  @Option(
      names = "--delete-source",
      description = "Deletes the old index at the swap, and makes its name an alias.")
  private boolean deletesSource;

  @Option(
      names = "--requests-per-second",
      paramLabel = "N",
      description = "Limits the copy to N documents a second.")
  private double requestsPerSecond = -1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RestClient client = connection.createClient();
    JsonNode runningTask = findRunningTask(client);
    String taskId = runningTask != null ? joinTask(client, runningTask) : startTask(client);
    System.out.printf(
        "Task %s runs in the cluster. To stop it: POST /_tasks/%s/_cancel%n", taskId, taskId);
    JsonNode task = awaitTask(client, taskId);
    checkSuccess(task);
    System.out.printf(
        "The aliases have moved to [%s]. The old index %s.%n",
        destination,
        deletesSource
            ? describeDeletion(client, task)
            : "has a write block; delete it when you no longer need it");
    return ExitCode.OK;
  }

  private static String describeDeletion(RestClient client, JsonNode task) {
    String retainedName = "replaced-by-task-" + task.at("/task/id").asLong();
    return client.get("/" + retainedName + "/_alias").isSuccess()
        ? "is kept as [%s], because a replica of the new one is behind; a finalized cluster deletes it once that has caught up"
            .formatted(retainedName)
        : "is deleted";
  }

  /** A destination has one task at a time. */
  private @Nullable JsonNode findRunningTask(RestClient client) {
    return client
        .get("/_tasks?group_by=none")
        .requireSuccess()
        .get("tasks")
        .valueStream()
        .filter(task -> task.at("/status/destination").asString("").equals(destination))
        .findFirst()
        .orElse(null);
  }

  /** Returns the id of {@code task}, unless the command asks for something that it does not do. */
  private String joinTask(RestClient client, JsonNode task) {
    String taskId = task.get("node").asString() + ":" + task.get("id").asLong();
    JsonNode status = task.get("status");
    if (!status.has("source")) {
      throw new CommandException(
          "task %s is running, but this node's release does not report its options; see GET /_tasks/%1$s"
              .formatted(taskId));
    }
    String taskSource = status.get("source").asString();
    boolean taskDeletesSource = status.get("delete_source").asBoolean();
    if (taskDeletesSource != deletesSource || !isNameOfSource(client, taskSource)) {
      throw new CommandException(
          "task %s already copies [%s] to [%s] %s --delete-source; repeat the command that way, or stop the task with POST /_tasks/%1$s/_cancel"
              .formatted(taskId, taskSource, destination, taskDeletesSource ? "with" : "without"));
    }
    double taskRate = status.get("requests_per_second").asDouble();
    if (taskRate != requestsPerSecond) {
      System.out.printf(
          "The task keeps its rate of %s. To change it: POST /_reindex/%s/_rethrottle?requests_per_second=%s%n",
          taskRate, taskId, requestsPerSecond);
    }
    if (definitionFile != null) {
      System.out.printf("Index [%s] exists, so --definition is not applied again.%n", destination);
    }
    return taskId;
  }

  /** The swap may just have moved the name to the destination. */
  private boolean isNameOfSource(RestClient client, String indexName) {
    if (source.equals(indexName)) {
      return true;
    }
    JsonNode indices =
        client.get("/" + RestClient.escapePathSegment(source) + "/_alias").requireSuccess();
    return indices.size() == 1 && (indices.has(indexName) || indices.has(destination));
  }

  private String startTask(RestClient client) throws IOException {
    String destinationPath = "/" + RestClient.escapePathSegment(destination);
    if (definitionFile != null) {
      client
          .put(destinationPath + "?include_aliases=false", readDefinition(definitionFile))
          .requireSuccess();
    }
    RestResponse response =
        client.post(
            "/_kavra/%s/reindex%s?delete_source=%s&requests_per_second=%s"
                .formatted(
                    RestClient.escapePathSegment(source),
                    destinationPath,
                    deletesSource,
                    requestsPerSecond),
            "");
    if (!response.isSuccess() && definitionFile != null) {
      throw new CommandException(
          "%s; index [%s] was created, so repeat the command without --definition"
              .formatted(response.getErrorReason(), destination));
    }
    return response.requireSuccess().get("task").asString();
  }

  /** An alias of both indices would refuse writes, and return each copied document twice. */
  private static String readDefinition(Path file) throws IOException {
    String definition = Files.readString(file);
    try {
      if (Json.MAPPER.readTree(definition).path("aliases").isEmpty()) {
        return definition;
      }
    } catch (JacksonException e) {
      throw new CommandException(file + " is not JSON: " + e.getOriginalMessage(), e);
    }
    throw new CommandException(
        "remove [aliases] from " + file + ": the new index gets those of the source at the swap");
  }

  private static JsonNode awaitTask(RestClient client, String taskId) throws InterruptedException {
    try (ProgressBar progressBar = ProgressBars.createBuilder("Reindexing").build()) {
      while (true) {
        JsonNode task = fetchTask(client, taskId);
        JsonNode status = task.at("/task/status");
        String phase = status.path("phase").asString("");
        long totalCount = status.get("total").asLong();
        boolean isCopied =
            task.get("completed").asBoolean()
                ? findFailure(task) == null
                : !phase.equals("copying");
        progressBar
            .maxHint(totalCount)
            .stepTo(isCopied ? totalCount : Math.min(totalCount, status.get("created").asLong()))
            .setExtraMessage(phase);
        if (task.get("completed").asBoolean()) {
          return task;
        }
      }
    }
  }

  private static JsonNode fetchTask(RestClient client, String taskId) throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    String reason;
    do {
      Thread.sleep(POLL_INTERVAL);
      try {
        RestResponse response = client.get("/_tasks/" + taskId);
        if (!RestResponse.isRetryable(response.status())) {
          return response.requireSuccess();
        }
        reason = response.getErrorReason();
      } catch (UncheckedIOException e) {
        reason = e.toString();
      }
    } while (stopwatch.elapsed().compareTo(MAX_OUTAGE) < 0);
    throw new CommandException(
        "the task continues, but this node does not report it (%s); repeat the command with another --url"
            .formatted(reason));
  }

  private void checkSuccess(JsonNode task) {
    String failure = findFailure(task);
    if (failure != null) {
      throw new CommandException(
          "%s; [%s] is unchanged, and [%s] must be deleted before another attempt"
              .formatted(failure, source, destination));
    }
  }

  private static @Nullable String findFailure(JsonNode task) {
    JsonNode failure = task.at("/response/failures/0");
    if (failure.isObject()) {
      return "document [%s] was refused: %s"
          .formatted(failure.get("id").asString(), failure.at("/cause/reason").asString());
    }
    return task.at("/task/cancelled").asBoolean()
        ? "the task was cancelled"
        : task.at("/error/reason").asString(null);
  }
}
