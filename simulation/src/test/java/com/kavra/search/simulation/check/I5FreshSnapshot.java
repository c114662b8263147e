package com.kavra.search.simulation.check;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.engine.Listing;
import java.util.List;

/**
 * I5: a read returns, for each id, the last change acknowledged before it began or a later one, and
 * a hit's sort value and source belong to one version.
 */
final class I5FreshSnapshot extends Checker {
  private final History history;

  I5FreshSnapshot(SimulatedCluster cluster, History history) {
    super("I5", cluster);
    this.history = history;
  }

  @Override
  public void onRead(Read read) {
    for (String id : read.ids()) {
      SeenDocument seen = read.documents().get(id);
      List<Change> readableChanges = history.getReadableChanges(id, read.startNanos());
      check(
          seen == null
              ? history.mayBeAbsent(id, read.startNanos())
                  || readableChanges.stream()
                      .anyMatch(change -> change.getValue() > read.maxValue())
              : readableChanges.stream().anyMatch(change -> isSeenAs(change, seen)),
          "a read that began at %d ns found %s for %s, expected one of %s",
          read.startNanos(),
          seen,
          id,
          readableChanges);
    }
  }

  @Override
  public void onSearch(int pageSize, SearchResponse response) {
    for (SearchResponse.Hit hit : response.hits()) {
      long value = Listing.readValue(hit.document().source());
      check(
          hit.rank().sortValues().equals(List.of(new SortValue.OfLong(value))),
          "hit %s has value %d and sort values %s",
          hit.document().id(),
          value,
          hit.rank().sortValues());
    }
  }

  private static boolean isSeenAs(Change change, SeenDocument seen) {
    return change.state().sequenceNumber() == seen.sequenceNumber()
        && change.state().version() == seen.version()
        && change.getValue() == seen.value();
  }
}
