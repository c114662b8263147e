package com.kavra.search.acceptance.faults.workload;

import com.kavra.search.acceptance.faults.history.Command;
import com.kavra.search.acceptance.faults.history.Exchange;
import com.kavra.search.acceptance.faults.history.Write;
import com.kavra.search.acceptance.faults.history.Write.Outcome;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Sends writes to one node, never retries them, and records the answers. Thread-safe. */
record WriteClient(int nodeIndex, RestClient client, String indexName, HistoryRecorder recorder) {
  /** Sends one command by its own endpoint, or several as a bulk request. */
  List<Write> send(List<Command> commands, Duration serverTimeout) {
    String parameters = "?timeout=" + serverTimeout.toMillis() + "ms";
    boolean isBulk = commands.size() > 1;
    long startNanos = recorder.getElapsedNanos();
    List<Write> writes = new ArrayList<>();
    try {
      RestResponse response =
          isBulk ? sendBulk(commands, parameters) : sendSingle(commands.getFirst(), parameters);
      var exchange = new Exchange(nodeIndex, startNanos, recorder.getElapsedNanos());
      JsonNode body = response.parseJson();
      for (int i = 0; i < commands.size(); i++) {
        Command command = commands.get(i);
        if (isBulk && response.isSuccess()) {
          JsonNode item = body.path("items").path(i).path(getAction(command));
          writes.add(parseAnswer(command, exchange, item.path("status").asInt(0), item));
        } else {
          writes.add(parseAnswer(command, exchange, response.status(), body));
        }
      }
    } catch (UncheckedIOException e) {
      var exchange = new Exchange(nodeIndex, startNanos, recorder.getElapsedNanos());
      Outcome outcome =
          e.getCause() instanceof ConnectException ? Outcome.REFUSED : Outcome.UNKNOWN;
      commands.forEach(command -> writes.add(new Write(command, exchange, outcome, 0)));
    }
    writes.forEach(recorder::recordWrite);
    return writes;
  }

  private RestResponse sendSingle(Command command, String parameters) {
    String endpoint =
        switch (command.kind()) {
          case INDEX, DELETE -> "_doc";
          default -> "_" + getAction(command);
        };
    String path = "/%s/%s/%d%s".formatted(indexName, endpoint, command.key(), parameters);
    return switch (command.kind()) {
      case DELETE -> client.delete(path);
      case INDEX, CREATE -> client.put(path, formatBody(command));
      case CONDITIONAL_UPDATE ->
          client.post(
              path + "&if_primary_term=1&if_seq_no=" + command.expectedSeqNo(),
              formatBody(command));
      default -> client.post(path, formatBody(command));
    };
  }

  private RestResponse sendBulk(List<Command> commands, String parameters) {
    StringBuilder body = new StringBuilder();
    for (Command command : commands) {
      String condition =
          command.kind() == Command.Kind.CONDITIONAL_UPDATE
              ? ",\"if_primary_term\":1,\"if_seq_no\":" + command.expectedSeqNo()
              : "";
      body.append(
          "{\"%s\":{\"_id\":\"%d\"%s}}\n".formatted(getAction(command), command.key(), condition));
      if (command.kind() != Command.Kind.DELETE) {
        body.append(formatBody(command)).append('\n');
      }
    }
    return client.post("/" + indexName + "/_bulk" + parameters, body.toString());
  }

  private static String getAction(Command command) {
    return switch (command.kind()) {
      case INDEX -> "index";
      case CREATE -> "create";
      case DELETE -> "delete";
      case UPSERT, UPDATE_NUMBERS, UPDATE_TEXT, CONDITIONAL_UPDATE -> "update";
    };
  }

  private Write parseAnswer(Command command, Exchange exchange, int status, JsonNode answer) {
    Optional<Outcome> outcome = parseOutcome(status, answer);
    if (outcome.isEmpty()) {
      recorder.recordInvalidResponse(command, exchange, status + " " + answer);
    }
    return new Write(
        command, exchange, outcome.orElse(Outcome.UNKNOWN), answer.path("_version").asLong(0));
  }

  private static Optional<Outcome> parseOutcome(int status, JsonNode answer) {
    if (RestResponse.isRetryable(status)) {
      return Optional.of(Outcome.REFUSED);
    }
    String result = answer.path("result").asString(answer.at("/error/type").asString(""));
    return switch (status + " " + result) {
      case "201 created" -> Optional.of(Outcome.CREATED);
      case "200 updated" -> Optional.of(Outcome.UPDATED);
      case "200 deleted" -> Optional.of(Outcome.DELETED);
      case "404 not_found", "404 document_missing_exception" -> Optional.of(Outcome.NOT_FOUND);
      case "409 version_conflict_engine_exception" -> Optional.of(Outcome.CONFLICT);
      case "500 write_outcome_unknown" -> Optional.of(Outcome.UNKNOWN);
      default -> Optional.empty();
    };
  }

  private String formatBody(Command command) {
    if (indexName.startsWith(RecordedWorkload.SCRIPTED_INDEX_PREFIX)
        && command.kind() == Command.Kind.UPDATE_NUMBERS
        && command.id() % 3 != 0) {
      return ListingJson.formatScriptBody(command);
    }
    return ListingJson.formatBody(command, ListingVectors.isUsedBy(indexName));
  }
}
