package com.kavra.search.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  private static final Duration QUIET_PERIOD = Duration.ofSeconds(15);

  private record ScoredId(String id, String word, float score) {
    static ScoredId of(SearchResponse.Hit hit) {
      String word = Listing.getTitleWord(Listing.readValue(hit.document().source()));
      return new ScoredId(hit.document().id(), word, hit.rank().score());
    }
  }

  I7PlacementIndependence(SimulatedCluster cluster) {
    super("I7", cluster);
  }

  @Override
  void checkSettledState() {
    List<List<ScoredId>> pages = searchEveryNode();
    if (Set.copyOf(pages).size() > 1) {
      // A write with an unknown outcome may have just arrived.
      cluster.getSimulator().runFor(QUIET_PERIOD);
      pages = searchEveryNode();
    }
    check(Set.copyOf(pages).size() == 1, "the nodes returned different pages: %s", pages);
    checkPage(pages.getFirst());
  }

  private List<List<ScoredId>> searchEveryNode() {
    List<List<ScoredId>> pages = new ArrayList<>();
    for (SimulatedNode node : cluster.getServingNodes()) {
      var response =
          node.getClusterNode().getSearchService().search(SimulatedCluster.INDEX_NAME, SEARCH);
      pages.add(
          cluster.getSimulator().waitFor(response).hits().stream().map(ScoredId::of).toList());
    }
    return pages;
  }

  private void checkPage(List<ScoredId> page) {
    Map<String, Float> scoresByWord = new TreeMap<>();
    for (ScoredId hit : page) {

      check(
          scoresByWord.computeIfAbsent(hit.word, _ -> hit.score) == hit.score,
          "equal titles have different scores: %s",
          page);
    }
    Comparator<ScoredId> order =
        Comparator.comparingDouble((ScoredId hit) -> -hit.score)
            .thenComparingLong(hit -> DocumentIds.computeHash(hit.id));
    check(page.equals(page.stream().sorted(order).toList()), "the hits are out of order: %s", page);
  }
}
