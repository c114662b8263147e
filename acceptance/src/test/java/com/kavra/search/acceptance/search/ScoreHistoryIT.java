package com.kavra.search.acceptance.search;

import com.kavra.search.acceptance.faults.inject.ProxiedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scores are a function of the documents, whatever writes and faults have led to them. */
final class ScoreHistoryIT {
  @Test
  void scoresEqualThoseOfAFreshIndexAfterAnyHistory(@TempDir Path directory) throws IOException {
    try (var cluster =
        new ProxiedCluster(directory, /* nodeCount= */ 4, /* dedicatedNodeCount= */ 0, List.of())) {
      cluster.start();
      SplittableRandom random = new SplittableRandom(Long.getLong("kavra.first.seed", 1));
      IndexHistory history = new IndexHistory(cluster, random);
      List<IndexHistory.Event> events = new ArrayList<>(List.of(IndexHistory.Event.values()));
      Collections.shuffle(events, random);
      history.assertEqualsFreshIndex("after the first load");

      for (IndexHistory.Event event : events) {
        history.applyEvent(event);
        history.assertEqualsFreshIndex("after " + event + " of " + events);
      }
    }
  }
}
