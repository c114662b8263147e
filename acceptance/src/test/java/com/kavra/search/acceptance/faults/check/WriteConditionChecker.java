package com.kavra.search.acceptance.faults.check;

import com.kavra.search.acceptance.faults.history.Command;
import com.kavra.search.acceptance.faults.history.Listing;
import com.kavra.search.acceptance.faults.history.Write;
import java.util.List;
import java.util.function.Consumer;

/**
 * I9 and I10: created, updated, not found and conflict agree with one copy of the document. An id
 * that lived in two partitions, or a partition with two owners, would contradict them.
 */
final class WriteConditionChecker implements Checker {
  @Override
  public void check(IndexedHistory history, Consumer<String> violations) {
    for (Write write : history.getWrites()) {
      KeyTimeline timeline = history.getTimeline(write.command().key());
      List<Listing> previousListings =
          write.hasVersion()
              ? timeline.getPossibleListings(write.version() - 1, write.exchange())
              : timeline.getPossibleListings(write.exchange());
      if (!isExplained(write, previousListings, timeline)) {
        violations.accept(
            "%s contradicts the previous state %s".formatted(write, previousListings));
      }
    }
  }

  private static boolean isExplained(
      Write write, List<Listing> previousListings, KeyTimeline timeline) {
    Command command = write.command();
    boolean canBeAbsent = previousListings.contains(Listing.ABSENT);
    boolean canBePresent = previousListings.stream().anyMatch(Listing::isPresent);
    return switch (write.outcome()) {
      case REFUSED, UNKNOWN -> true;
      case CREATED, NOT_FOUND -> canBeAbsent;
      case DELETED -> canBePresent;
      case UPDATED ->
          switch (command.kind()) {
            case CREATE -> false;
            case CONDITIONAL_UPDATE -> write.version() == command.expectedVersion() + 1;
            default -> canBePresent;
          };
      case CONFLICT ->
          switch (command.kind()) {
            case CREATE -> canBePresent;
            case CONDITIONAL_UPDATE -> canHaveOtherVersion(write, timeline);
            default -> false;
          };
    };
  }

  private static boolean canHaveOtherVersion(Write write, KeyTimeline timeline) {
    long nextVersion = write.command().expectedVersion() + 1;
    return !timeline.getPossibleListings(nextVersion, write.exchange()).isEmpty();
  }
}
