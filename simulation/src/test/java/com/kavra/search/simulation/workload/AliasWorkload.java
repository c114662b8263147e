package com.kavra.search.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Writes, deletes and searches through one name on random nodes, whichever index has the name. It
 * checks that each search shows, for every id, the last acknowledged write or a later one.
 */
public final class AliasWorkload {
  private static final long DELETED = -1;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(15);
  private static final ParsedSearch SEARCH = ParsedSearch.parse("{\"size\":1000}".getBytes(UTF_8));

  /** A write that is not refused. Without an acknowledgement, it may apply at any later time. */
  private static final class Write {
    final long value;
    final long startNanos;
    long acknowledgementNanos = Long.MAX_VALUE;

    Write(long value, long startNanos) {
      this.value = value;
      this.startNanos = startNanos;
    }
  }

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final String name;
  private final List<String> ids;
  private final ListMultimap<String, Write> writesById = ArrayListMultimap.create();
  private final List<String> violations = new ArrayList<>();
  private final List<KavraException> errors = new ArrayList<>();
  private final Set<String> writtenIndices = new HashSet<>();
  private final Set<String> searchedIndices = new HashSet<>();
  private long lastValue;

  /** Starts the clients. Each of {@code ids} must have the value 0. */
  public AliasWorkload(SimulatedCluster cluster, String name, List<String> ids) {
    this.cluster = cluster;
    this.name = name;
    this.ids = new ArrayList<>(ids);
    simulator = cluster.getSimulator();
    random = simulator.getRandom().split();
    ids.forEach(id -> recordWrite(id, 0).acknowledgementNanos = Long.MIN_VALUE);
    simulator.schedule(REQUEST_INTERVAL, this::sendRequest);
  }

  public List<KavraException> getErrors() {
    return errors;
  }

  /**
   * Requires that no search was wrong, and that both kinds of request reached each of {@code
   * indices}.
   */
  public void checkHistory(String... indices) {
    assertThat(violations.stream().limit(5)).isEmpty();
    assertThat(writtenIndices).containsExactlyInAnyOrder(indices);
    assertThat(searchedIndices).containsExactlyInAnyOrder(indices);
  }

  private void sendRequest() {
    simulator.schedule(REQUEST_INTERVAL, this::sendRequest);
    List<SimulatedNode> nodes = cluster.getServingNodes();
    if (nodes.isEmpty()) {
      return;
    }
    ClusterNode node = nodes.get(random.nextInt(nodes.size())).getClusterNode();
    if (random.nextInt(100) == 0) {
      ids.add("new-" + ids.size());
      recordWrite(ids.getLast(), DELETED).acknowledgementNanos = Long.MIN_VALUE;
    }
    if (random.nextInt(8) == 0) {
      long startNanos = simulator.getNowNanos();
      var _ =
          node.getSearchService()
              .search(name, SEARCH)
              .whenComplete(
                  (response, failure) -> {
                    if (failure == null) {
                      checkSearch(response, startNanos);
                    } else {
                      errors.add(KavraException.from(failure));
                    }
                  });
    } else {
      sendWrite(
          node,
          ids.get(random.nextInt(ids.size())),
          random.nextInt(4) == 0 ? DELETED : ++lastValue);
    }
  }

  private void sendWrite(ClusterNode node, String id, long value) {
    Write write = recordWrite(id, value);
    WriteAction action =
        value == DELETED
            ? new WriteAction.Delete()
            : new WriteAction.Index(Listing.createSource(value, null));
    var _ =
        node.getWriteCoordinator()
            .write(
                List.of(new WriteRequest(name, id, action, WriteCondition.NONE)),
                WriteCoordinator.DEFAULT_TIMEOUT)
            .thenAccept(
                outcomes -> {
                  switch (outcomes.getFirst()) {
                    case WriteOutcome.Success success -> {
                      write.acknowledgementNanos = simulator.getNowNanos();
                      writtenIndices.add(success.index());
                    }
                    case WriteOutcome.Failure(KavraException error) -> {
                      errors.add(error);
                      if (error.getType() != ErrorType.WRITE_OUTCOME_UNKNOWN) {
                        writesById.remove(id, write);
                      }
                    }
                  }
                });
  }

  private Write recordWrite(String id, long value) {
    Write write = new Write(value, simulator.getNowNanos());
    writesById.put(id, write);
    return write;
  }

  private void checkSearch(SearchResponse response, long startNanos) {
    response.indices().forEach(index -> searchedIndices.add(index.name()));
    Map<String, Long> valuesById = new HashMap<>();
    for (SearchResponse.Hit hit : response.hits()) {
      if (valuesById.put(hit.document().id(), Listing.readValue(hit.document().source())) != null) {
        violations.add("a search has returned [%s] twice".formatted(hit.document().id()));
      }
    }
    for (String id : ids) {
      long value = valuesById.getOrDefault(id, DELETED);
      List<Write> writes = writesById.get(id);
      long requiredStartNanos =
          writes.stream()
              .filter(write -> write.acknowledgementNanos < startNanos)
              .mapToLong(write -> write.startNanos)
              .max()
              .orElseThrow();
      boolean hasOnlyInitialValue =
          writes.stream().filter(write -> write.acknowledgementNanos < startNanos).count() == 1;
      if (writes.stream()
          .noneMatch(
              write ->
                  write.value == value
                      && (hasOnlyInitialValue
                          || write.acknowledgementNanos >= requiredStartNanos))) {
        violations.add(
            "a search of [%s] at %d ns has returned the stale or refused value %d for [%s]"
                .formatted(response.indices().getFirst().name(), startNanos, value, id));
      }
    }
  }
}
