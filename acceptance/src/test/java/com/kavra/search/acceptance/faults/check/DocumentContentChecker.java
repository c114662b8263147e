package com.kavra.search.acceptance.faults.check;

import com.kavra.search.acceptance.faults.history.Listing;
import com.kavra.search.acceptance.faults.history.Read;
import com.kavra.search.acceptance.faults.history.Read.Hit;
import java.util.List;
import java.util.function.Consumer;

/**
 * I5 and I8: a hit equals the replay of the writes up to its version, and matches the query. A lost
 * partial update or a mix of two versions fails this.
 */
final class DocumentContentChecker implements Checker {
  @Override
  public void check(IndexedHistory history, Consumer<String> violations) {
    for (Read read : history.getReads()) {
      for (Hit hit : read.hits()) {
        List<Listing> expected =
            history.getTimeline(hit.key()).getPossibleListings(hit.version(), read.exchange());
        if (!history.hasKnownWriter(hit)
            || expected.stream().noneMatch(listing -> listing.isCompatibleWith(hit.listing()))) {
          violations.accept("%s returned %s, expected %s".formatted(read, hit, expected));
        }
        boolean isInRange = hit.key() >= read.fromKey() && hit.key() < read.toKey();
        if (!isInRange || !read.filter().mustMatch(hit.listing())) {
          violations.accept("%s returned %s, which does not match".formatted(read, hit));
        }
      }
    }
  }
}
