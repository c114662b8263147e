package com.kavra.search.acceptance.faults.workload;

import com.kavra.search.acceptance.faults.history.Exchange;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Gives one name to a series of indices, and checks each answer about their marker documents.
 *
 * <p>Index number N holds the document {@code marker-N}. A request must find it from the
 * acknowledgement of its write until the operator starts to replace the index, and must not find it
 * once that is acknowledged. One thread is the operator; any may be a client.
 */
final class NameWorkload {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);
  private static final String DEFINITION =
      "{\"settings\":{\"partitions_per_generation\":2},\"aliases\":{%s}}";
  private static final String SWAP =
      "{\"actions\":[%s,{\"add\":{\"index\":\"%s\",\"alias\":\"%s\"}}]}";

  private final List<RestClient> clients;
  private final String name;
  private final boolean isAlias;
  private final HistoryRecorder recorder;
  private final Queue<Predicate<RestClient>> operatorSteps = new ArrayDeque<>();
  private volatile int lastWrittenNumber = -1;
  private volatile int lastReplacingNumber = -1;
  private volatile int lastReplacedNumber = -1;

  /** With {@code isAlias} the name is swapped; otherwise its index is deleted and created again. */
  NameWorkload(List<RestClient> clients, String name, boolean isAlias, HistoryRecorder recorder) {
    this.clients = clients;
    this.name = name;
    this.isAlias = isAlias;
    this.recorder = recorder;
  }

  /**
   * Tries the operator's next request, on a node that reaches the metadata group. Its timeout
   * exceeds every fault, because a deletion that was abandoned in the socket of a paused node would
   * hit a later index.
   */
  void runOperatorStep(RandomGenerator random) {
    if (operatorSteps.isEmpty()) {
      planReplacement(lastWrittenNumber + 1);
    }
    RestClient client = clients.get(random.nextInt(clients.size()));
    try {
      if (client.withTimeout(SHORT_TIMEOUT).get("/_alias").isSuccess()
          && operatorSteps.element().test(client.withTimeout(RestClient.DEFAULT_TIMEOUT))) {
        operatorSteps.remove();
      }
    } catch (UncheckedIOException _) {
      // The node is down; the next call repeats the request.
    }
  }

  /** Reads or updates the marker of the current index or of the previous one. */
  void sendRequest(int nodeIndex, RandomGenerator random) {
    int number = lastWrittenNumber - random.nextInt(2);
    if (number < 0) {
      return;
    }
    boolean wasReplaced = number <= lastReplacedNumber;
    long startNanos = recorder.getElapsedNanos();
    RestClient client = clients.get(nodeIndex).withTimeout(SHORT_TIMEOUT);
    RestResponse response;
    try {
      response =
          switch (random.nextInt(4)) {
            case 0 -> client.get("/%s/_search?size=100".formatted(name));
            case 1 -> client.get("/%s*/_search?size=100".formatted(name));
            case 2 -> client.get("/%s/_doc/marker-%d".formatted(name, number));
            default ->
                client.post(
                    "/%s/_update/marker-%d?timeout=1s".formatted(name, number),
                    "{\"doc\":{\"value\":%d}}".formatted(random.nextInt()));
          };
    } catch (UncheckedIOException _) {
      return;
    }
    boolean isFound = response.isSuccess() && response.body().contains("\"marker-" + number + "\"");
    boolean isAnswered = response.isSuccess() || response.status() == 404;
    if (isFound ? wasReplaced : isAnswered && number > lastReplacingNumber) {
      recorder.recordInvalidResponse(
          "%s index %d of [%s]"
              .formatted(isFound ? "served the replaced" : "missed the current", number, name),
          new Exchange(nodeIndex, startNanos, recorder.getElapsedNanos()),
          response);
    }
  }

  /**
   * Deletes the indices that may be left. Call it after the operator and the clients have stopped.
   */
  void deleteIndices(RestClient client) {
    for (int number = lastWrittenNumber - 1; number <= lastWrittenNumber + 1; number++) {
      client.delete("/" + getIndexName(number) + "?ignore_unavailable=true").requireSuccess();
    }
  }

  String summarize() {
    return (lastReplacedNumber + 1) + (isAlias ? " alias swaps" : " re-creations");
  }

  private void planReplacement(int number) {
    String aliases = isAlias && number == 0 ? "\"" + name + "\":{}" : "";
    Predicate<RestClient> create =
        client -> isDone(client.put("/" + getIndexName(number), DEFINITION.formatted(aliases)));
    Predicate<RestClient> deletePrevious =
        client -> isDone(client.delete("/" + getIndexName(number - 1)));
    Predicate<RestClient> replace =
        client -> {
          lastReplacingNumber = number - 1;
          if (isAlias ? swapAlias(client, number) : deletePrevious.test(client)) {
            lastReplacedNumber = number - 1;
          }
          return lastReplacedNumber == number - 1;
        };
    Predicate<RestClient> writeMarker =
        client -> {
          if (client
              .put("/%s/_doc/marker-%d?timeout=1s".formatted(name, number), "{\"value\":0}")
              .isSuccess()) {
            lastWrittenNumber = number;
          }
          return lastWrittenNumber == number;
        };
    if (number == 0) {
      operatorSteps.addAll(List.of(create, writeMarker));
    } else {
      operatorSteps.addAll(
          isAlias
              ? List.of(create, replace, writeMarker, deletePrevious)
              : List.of(replace, create, writeMarker));
    }
  }

  private boolean swapAlias(RestClient client, int number) {
    String removal =
        number % 2 == 0
            ? "{\"remove\":{\"index\":\"%s\",\"alias\":\"%s\"}}"
                .formatted(getIndexName(number - 1), name)
            : "{\"remove_index\":{\"index\":\"%s\"}}".formatted(getIndexName(number - 1));
    return isDone(client.post("/_aliases", SWAP.formatted(removal, getIndexName(number), name)));
  }

  private String getIndexName(int number) {
    return isAlias ? "index-%d-of-%s".formatted(number, name) : name;
  }

  /** An error that only an earlier attempt's success explains counts as success. */
  private static boolean isDone(RestResponse response) {
    return response.isSuccess()
        || response.status() == 404
        || response.body().contains("resource_already_exists_exception");
  }
}
