package com.kavra.search.acceptance.faults.check;

import com.kavra.search.acceptance.faults.history.History;
import com.kavra.search.acceptance.faults.history.Read;
import com.kavra.search.acceptance.faults.history.Read.Hit;
import com.kavra.search.acceptance.faults.history.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** A history, with the look-ups that the checkers share. */
final class IndexedHistory {
  /** An acknowledgement's or a read's statement that {@code write} produced {@code version}. */
  record VersionClaim(Write write, long version) {}

  private static final KeyTimeline EMPTY_TIMELINE = new KeyTimeline(new TreeMap<>(), List.of());

  private final History history;
  private final Map<Long, Write> writesById = new HashMap<>();
  private final Set<VersionClaim> claims = new LinkedHashSet<>();
  private final Map<Integer, KeyTimeline> timelinesByKey = new HashMap<>();

  IndexedHistory(History history) {
    this.history = history;
    for (Write write : history.writes()) {
      writesById.put(write.command().id(), write);
      if (write.hasVersion()) {
        claims.add(new VersionClaim(write, write.version()));
      }
    }
    for (Read read : history.reads()) {
      for (Hit hit : read.hits()) {
        if (hasKnownWriter(hit)) {
          claims.add(new VersionClaim(writesById.get(hit.listing().writeId()), hit.version()));
        }
      }
    }
    buildTimelines();
  }

  List<Write> getWrites() {
    return history.writes();
  }

  List<Read> getReads() {
    return history.reads();
  }

  /** Returns the distinct claims, those of acknowledgements first. */
  Collection<VersionClaim> getClaims() {
    return claims;
  }

  Collection<KeyTimeline> getTimelines() {
    return timelinesByKey.values();
  }

  KeyTimeline getTimeline(int key) {
    return timelinesByKey.getOrDefault(key, EMPTY_TIMELINE);
  }

  /** Returns whether the write that {@code hit} names was sent for that key. */
  boolean hasKnownWriter(Hit hit) {
    Write write = writesById.get(hit.listing().writeId());
    return write != null && write.command().key() == hit.key();
  }

  private void buildTimelines() {
    Map<Integer, NavigableMap<Long, Write>> versionsByKey = new HashMap<>();
    Map<Integer, List<Write>> unresolvedWritesByKey = new HashMap<>();
    Set<Write> resolvedWrites = new HashSet<>();
    for (Write write : history.writes()) {
      versionsByKey.putIfAbsent(write.command().key(), new TreeMap<>());
      unresolvedWritesByKey.putIfAbsent(write.command().key(), new ArrayList<>());
    }
    for (VersionClaim claim : claims) {
      versionsByKey.get(claim.write().command().key()).putIfAbsent(claim.version(), claim.write());
      resolvedWrites.add(claim.write());
    }
    for (Write write : history.writes()) {
      if (write.outcome() == Write.Outcome.UNKNOWN && !resolvedWrites.contains(write)) {
        unresolvedWritesByKey.get(write.command().key()).add(write);
      }
    }
    versionsByKey.forEach(
        (key, versions) ->
            timelinesByKey.put(key, new KeyTimeline(versions, unresolvedWritesByKey.get(key))));
  }
}
