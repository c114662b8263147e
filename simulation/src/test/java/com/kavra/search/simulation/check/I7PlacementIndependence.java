package com.kavra.search.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.cluster.search.query.SearchResponse;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.Listing;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * I7: results do not depend on placement. On a quiet cluster, every node must return the same page
 * with the same scores; documents with the same text must score alike on whichever shard they are;
 * and ties must be in the order of the ids' hashes.
 */
final class I7PlacementIndependence extends Checker {
  private static final ParsedSearch SEARCH =
      ParsedSearch.parse(
          "{\"size\": 100, \"query\": {\"match\": {\"title\": \"red blue\"}}}".getBytes(UTF_8));

  private record ScoredId(String id, float score) {}

  private final History history;

  I7PlacementIndependence(SimulatedCluster cluster, History history) {
    super("I7", cluster);
    this.history = history;
  }

  @Override
  void checkSettledState() {
    List<ScoredId> firstPage = null;
    for (SimulatedNode node : cluster.getServingNodes()) {
      SearchResponse response =
          cluster
              .getSimulator()
              .waitFor(
                  node.getClusterNode()
                      .getSearchService()
                      .search(SimulatedCluster.INDEX_NAME, SEARCH));
      List<ScoredId> page =
          response.hits().stream()
              .map(hit -> new ScoredId(hit.document().id(), hit.rank().score()))
              .toList();
      checkPage(node, page);
      firstPage = firstPage == null ? page : firstPage;
      check(page.equals(firstPage), "%s returned %s, and another node %s", node, page, firstPage);
    }
  }

  private void checkPage(SimulatedNode node, List<ScoredId> page) {
    Map<String, Float> scoresByWord = new TreeMap<>();
    for (ScoredId hit : page) {
      String word = Listing.getTitleWord(history.findLastChange(hit.id).getValue());
      check(
          scoresByWord.computeIfAbsent(word, _ -> hit.score) == hit.score,
          "%s gave equal titles different scores: %s",
          node,
          page);
    }
    Comparator<ScoredId> order =
        Comparator.comparingDouble((ScoredId hit) -> -hit.score)
            .thenComparingLong(hit -> DocumentIds.computeHash(hit.id));
    check(page.equals(page.stream().sorted(order).toList()), "%s misordered %s", node, page);
  }
}
