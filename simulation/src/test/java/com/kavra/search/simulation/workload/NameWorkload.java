package com.kavra.search.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.replication.simulated.SimulatedProcess;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Gives one name to a series of indices, by deleting and creating them or by swapping an alias,
 * while clients read and update the marker document of each through any node (I1).
 *
 * <p>Index number N holds the document {@code marker-N}. A request must find it from the
 * acknowledgement of its write until the operator starts to replace the index, and must not find it
 * once that is acknowledged.
 */
public final class NameWorkload {
  private static final Duration CLIENT_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);
  private static final Duration INDEX_LIFETIME = Duration.ofSeconds(2);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(2);
  private static final ParsedSearch SEARCH = ParsedSearch.parse("{\"size\": 100}".getBytes(UTF_8));

  /** How the name passes from one index to the next. */
  public enum Replacement {
    DELETE_AND_CREATE,
    SWAP_ALIAS,
    SWAP_ALIAS_AND_REMOVE_INDEX
  }

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final Replacement replacement;
  private final String name;
  private int lastWrittenNumber = -1;
  private int lastReplacingNumber = -1;
  private int lastReplacedNumber = -1;

  /** Starts the operator and the clients. */
  public NameWorkload(SimulatedCluster cluster, Replacement replacement) {
    this.cluster = cluster;
    this.replacement = replacement;
    simulator = cluster.getSimulator();
    random = simulator.getRandom().split();
    name = "name-" + replacement.ordinal();
    replaceIndex(0);
    sendRequests();
  }

  /** Returns the number of the newest index that has its marker. */
  public int getLastWrittenNumber() {
    return lastWrittenNumber;
  }

  private void replaceIndex(int number) {
    Runnable writeMarker =
        () -> {
          lastReplacedNumber = number - 1;
          retryUntilDone(
              node ->
                  writeMarker(node, number, new WriteAction.Index(Listing.createSource(0, null))),
              () -> {
                lastWrittenNumber = number;
                simulator.schedule(INDEX_LIFETIME, () -> replaceIndex(number + 1));
              });
        };
    if (replacement == Replacement.DELETE_AND_CREATE) {
      lastReplacingNumber = number - 1;
      retryUntilDone(
          node -> getAdmin(node).deleteIndices(name),
          () -> retryUntilDone(node -> createIndex(node, name), writeMarker));
    } else {
      retryUntilDone(
          node -> createIndex(node, getIndexName(number)),
          () -> {
            lastReplacingNumber = number - 1;
            retryUntilDone(node -> swapAlias(node, number), writeMarker);
          });
    }
  }

  private CompletableFuture<Void> swapAlias(SimulatedNode node, int number) {
    List<AliasAction> actions = new ArrayList<>();
    if (number > 0) {
      AliasAction.Type type =
          replacement == Replacement.SWAP_ALIAS
              ? AliasAction.Type.REMOVE
              : AliasAction.Type.REMOVE_INDEX;
      actions.add(new AliasAction(type, getIndexName(number - 1), name));
      actions.add(new AliasAction(AliasAction.Type.ADD, getIndexName(number), name));
    }
    return getAdmin(node).updateAliases(actions);
  }

  private CompletableFuture<Void> createIndex(SimulatedNode node, String indexName) {
    return getAdmin(node)
        .createIndex(
            indexName,
            Json.MAPPER.readTree("{\"partitions_per_generation\": 2}"),
            Json.MAPPER.readTree(Listing.MAPPING),
            indexName.equals(getIndexName(0)) ? List.of(name) : List.of());
  }

  /** An error that only an earlier attempt's success explains counts as success. */
  private void retryUntilDone(
      Function<SimulatedNode, CompletableFuture<?>> operation, Runnable nextStep) {
    SimulatedNode node = selectNode();
    SimulatedProcess process = node.getProcess();
    CompletableFuture<Boolean> isDone =
        operation
            .apply(node)
            .handle(
                (_, failure) ->
                    failure == null
                        || EnumSet.of(
                                ErrorType.INDEX_NOT_FOUND,
                                ErrorType.NOT_FOUND,
                                ErrorType.ALREADY_EXISTS)
                            .contains(KavraException.from(failure).getType()));
    runWhen(
        () -> isDone.isDone() || process.isCrashed(),
        () -> {
          if (isDone.getNow(false)) {
            nextStep.run();
          } else {
            retryUntilDone(operation, nextStep);
          }
        });
  }

  private void runWhen(BooleanSupplier condition, Runnable task) {
    simulator.schedule(
        RETRY_DELAY,
        () -> {
          if (condition.getAsBoolean()) {
            task.run();
          } else {
            runWhen(condition, task);
          }
        });
  }

  private void sendRequests() {
    simulator.schedule(CLIENT_INTERVAL, this::sendRequests);
    SimulatedNode node = selectNode();
    int number = lastWrittenNumber - random.nextInt(2);
    if (number < 0 || !node.isRunning()) {
      return;
    }
    boolean wasReplaced = number <= lastReplacedNumber;
    CompletableFuture<Boolean> answer =
        switch (random.nextInt(4)) {
          case 0 -> searchMarker(node, name, number);
          case 1 -> searchMarker(node, name + "*", number);
          case 2 -> getMarker(node, number);
          default ->
              writeMarker(
                  node,
                  number,
                  new WriteAction.Update(
                      Listing.createSource(random.nextInt(), null), null, false));
        };
    answer.whenComplete(
        (isFound, failure) -> {
          if (failure == null || KavraException.from(failure).getType().getHttpStatus() == 404) {
            // As an event of its own, so that no future can swallow a violation.
            simulator.schedule(
                Duration.ZERO,
                () -> checkAnswer(node, number, wasReplaced, failure == null && isFound));
          }
        });
  }

  private void checkAnswer(SimulatedNode node, int number, boolean wasReplaced, boolean isFound) {
    if (isFound ? wasReplaced : number > lastReplacingNumber) {
      throw new AssertionError(
          "%s: %s %s index %d of [%s]"
              .formatted(
                  replacement,
                  node,
                  isFound ? "served the replaced" : "missed the current",
                  number,
                  name));
    }
  }

  private CompletableFuture<Boolean> writeMarker(
      SimulatedNode node, int number, WriteAction action) {
    return node.getClusterNode()
        .getWriteCoordinator()
        .write(
            List.of(new WriteRequest(name, getMarkerId(number), action, WriteCondition.NONE)),
            WRITE_TIMEOUT)
        .thenApply(
            outcomes ->
                switch (outcomes.getFirst()) {
                  case WriteOutcome.Success _ -> true;
                  case WriteOutcome.Failure(KavraException error) -> throw error;
                });
  }

  private CompletableFuture<Boolean> getMarker(SimulatedNode node, int number) {
    return node.getClusterNode()
        .getSearchService()
        .getDocuments(List.of(new GetRequest(name, getMarkerId(number))))
        .thenApply(
            results ->
                switch (results.getFirst()) {
                  case GetResult.Found _ -> true;
                  case GetResult.Missing _ -> false;
                  case GetResult.Failed failed -> throw failed.error();
                });
  }

  private static CompletableFuture<Boolean> searchMarker(
      SimulatedNode node, String expression, int number) {
    return node.getClusterNode()
        .getSearchService()
        .search(expression, SEARCH)
        .thenApply(
            response ->
                response.hits().stream()
                    .anyMatch(hit -> hit.document().id().equals(getMarkerId(number))));
  }

  private SimulatedNode selectNode() {
    return cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
  }

  private String getIndexName(int number) {
    return "index-%d-of-%s".formatted(number, name);
  }

  private static String getMarkerId(int number) {
    return "marker-" + number;
  }

  private static ClusterAdmin getAdmin(SimulatedNode node) {
    return node.getClusterNode().getAdmin();
  }
}
