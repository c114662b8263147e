package com.kavra.search.acceptance.faults.check;

import com.kavra.search.acceptance.faults.history.Exchange;
import com.kavra.search.acceptance.faults.history.Listing;
import com.kavra.search.acceptance.faults.history.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The versions of one document, reconstructed by replaying its writes in {@code _version} order.
 *
 * <p>A version is known from an acknowledgement or from a read that returned it. Any other version
 * is a gap, which only an unresolved write can fill: one whose outcome is unknown and that no read
 * saw.
 */
final class KeyTimeline {
  /** A version, the write that produced it, and the resulting document. */
  record Version(long number, Write write, Listing listing) {}

  private final NavigableMap<Long, Version> versions = new TreeMap<>();
  private final List<Write> unresolvedWrites;

  /** The highest version that was acknowledged up to each time. */
  private final NavigableMap<Long, Long> acknowledgedVersionsByNanos = new TreeMap<>();

  KeyTimeline(NavigableMap<Long, Write> writesByVersion, List<Write> unresolvedWrites) {
    this.unresolvedWrites = unresolvedWrites;
    writesByVersion.forEach(
        (number, write) -> {
          Version previous = versions.get(number - 1);
          Listing base = previous == null ? Listing.UNKNOWN : previous.listing();
          versions.put(number, new Version(number, write, write.command().applyTo(base)));
          if (write.hasVersion()) {
            acknowledgedVersionsByNanos.put(write.exchange().endNanos(), number);
          }
        });
    long highestVersion = 0;
    for (Map.Entry<Long, Long> entry : acknowledgedVersionsByNanos.entrySet()) {
      highestVersion = Math.max(highestVersion, entry.getValue());
      entry.setValue(highestVersion);
    }
  }

  /** Returns the known versions in ascending order. */
  Collection<Version> getVersions() {
    return versions.values();
  }

  Version getVersion(long number) {
    return versions.get(number);
  }

  /** Returns the highest version acknowledged before {@code exchange} began, or 0. */
  long getAcknowledgedVersion(Exchange exchange) {
    Map.Entry<Long, Long> entry = acknowledgedVersionsByNanos.lowerEntry(exchange.startNanos());
    return entry == null ? 0 : entry.getValue();
  }

  /** Returns the unresolved writes that were sent before {@code exchange} ended. */
  List<Write> getUnresolvedWrites(Exchange exchange) {
    return unresolvedWrites.stream()
        .filter(write -> write.exchange().startNanos() <= exchange.endNanos())
        .toList();
  }

  /** Returns what version {@code number} can have held by the end of {@code exchange}. */
  List<Listing> getPossibleListings(long number, Exchange exchange) {
    if (number == 0) {
      return List.of(Listing.ABSENT);
    }
    Version version = versions.get(number);
    if (version == null) {
      return getUnresolvedWrites(exchange).stream()
          .map(write -> write.command().applyTo(Listing.UNKNOWN))
          .toList();
    }
    boolean wasSent = version.write().exchange().startNanos() <= exchange.endNanos();
    return wasSent ? List.of(version.listing()) : List.of();
  }

  /** Returns every state that a fresh answer to {@code exchange} may reflect. */
  List<Listing> getPossibleListings(Exchange exchange) {
    long lastNumber = versions.isEmpty() ? 1 : versions.lastKey() + 1;
    List<Listing> listings = new ArrayList<>();
    for (long number = getAcknowledgedVersion(exchange); number <= lastNumber; number++) {
      List<Listing> candidates = getPossibleListings(number, exchange);
      if (candidates.isEmpty()) {
        break;
      }
      listings.addAll(candidates);
    }
    return listings;
  }
}
