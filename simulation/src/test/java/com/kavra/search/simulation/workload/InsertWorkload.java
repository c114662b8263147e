package com.kavra.search.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.engine.Listing;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes that each create a new id, for runs that check which documents an index holds. */
public final class InsertWorkload {
  private static final ParsedSearch COUNT =
      ParsedSearch.parse("{\"size\": 0, \"track_total_hits\": true}".getBytes(UTF_8));

  private final List<String> sentIds = new ArrayList<>();
  private final List<String> acknowledgedIds = new ArrayList<>();

  public List<String> getSentIds() {
    return List.copyOf(sentIds);
  }

  public List<String> getAcknowledgedIds() {
    return List.copyOf(acknowledgedIds);
  }

  /** Adds an id that the next {@link #writeAllAndCheckCount} creates. */
  public void addId() {
    sentIds.add("id-" + sentIds.size());
  }

  public void insertDocument(ClusterNode node, String indexName) {
    addId();
    writeDocuments(node, indexName, List.of(sentIds.getLast())).thenAccept(acknowledgedIds::addAll);
  }

  /** Writes every id again. One that a write does not find in its generation would count twice. */
  public void writeAllAndCheckCount(Simulator simulator, ClusterNode node, String indexName) {
    assertThat(simulator.waitFor(writeDocuments(node, indexName, sentIds)))
        .as("acknowledged ids")
        .hasSameSizeAs(sentIds);
    assertThat(simulator.waitFor(countDocuments(node, indexName)))
        .as("documents in %s", indexName)
        .isEqualTo(sentIds.size());
  }

  public static CompletableFuture<Long> countDocuments(ClusterNode node, String indexName) {
    return node.getSearchService()
        .search(indexName, COUNT)
        .thenApply(response -> response.totalHits().value());
  }

  /** Returns the ids whose write was acknowledged. */
  private static CompletableFuture<List<String>> writeDocuments(
      ClusterNode node, String indexName, List<String> ids) {
    WriteAction action = new WriteAction.Index(Listing.createSource(0, null));
    return node.getWriteCoordinator()
        .write(
            ids.stream()
                .map(id -> new WriteRequest(indexName, id, action, WriteCondition.NONE))
                .toList(),
            WriteCoordinator.DEFAULT_TIMEOUT)
        .thenApply(
            outcomes ->
                outcomes.stream()
                    .filter(WriteOutcome.Success.class::isInstance)
                    .map(outcome -> ((WriteOutcome.Success) outcome).id())
                    .toList());
  }
}
