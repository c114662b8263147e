package com.kavra.search.acceptance.faults.check;

import com.kavra.search.acceptance.faults.history.Listing;
import com.kavra.search.acceptance.faults.history.Read;
import com.kavra.search.acceptance.faults.history.Read.Hit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** P2 and I5: a read returns, or omits, a document as of its last acknowledged write or later. */
final class FreshnessChecker implements Checker {
  @Override
  public void check(IndexedHistory history, Consumer<String> violations) {
    for (Read read : history.getReads()) {
      if (read.kind().returnsHits()) {
        checkHits(history, read, violations);
        checkOmittedKeys(history, read, violations);
      }
    }
  }

  private static void checkHits(IndexedHistory history, Read read, Consumer<String> violations) {
    for (Hit hit : read.hits()) {
      long acknowledgedVersion =
          history.getTimeline(hit.key()).getAcknowledgedVersion(read.exchange());
      if (hit.version() < acknowledgedVersion) {
        violations.accept(
            "%s returned %s after version %d was acknowledged"
                .formatted(read, hit, acknowledgedVersion));
      }
    }
  }

  private static boolean mustBeReturned(Read read, Listing listing) {
    boolean isPageFull =
        !read.kind().returnsAllMatches() && read.hits().size() == Read.TOP_SEARCH_SIZE;
    return read.filter().mustMatch(listing)
        && (!isPageFull
            || read.kind().getSortValue(listing)
                > read.kind().getSortValue(read.hits().getLast().listing()));
  }

  private static void checkOmittedKeys(
      IndexedHistory history, Read read, Consumer<String> violations) {
    Set<Integer> returnedKeys = new HashSet<>();
    read.hits().forEach(hit -> returnedKeys.add(hit.key()));
    for (int key = read.fromKey(); key < read.toKey(); key++) {
      if (returnedKeys.contains(key)) {
        continue;
      }
      List<Listing> listings = history.getTimeline(key).getPossibleListings(read.exchange());
      if (listings.stream().allMatch(listing -> mustBeReturned(read, listing))) {
        violations.accept("%s omitted key %d, which was one of %s".formatted(read, key, listings));
      }
    }
  }
}
