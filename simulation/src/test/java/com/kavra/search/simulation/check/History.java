package com.kavra.search.simulation.check;

import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.simulation.workload.ClientObserver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Every committed change, in the order in which replicas first applied them, and when clients were
 * told of them. Checkers compare what clients see with this.
 */
final class History {
  private record Position(PartitionId partition, long sequenceNumber) {}

  private final Map<Position, Change> changesByPosition = new HashMap<>();
  private final Map<String, List<Change>> changesById = new TreeMap<>();

  /** For each id and time, how many of its changes a read that starts after that time must see. */
  private final Map<String, NavigableMap<Long, Integer>> acknowledgedCounts = new HashMap<>();

  /** Returns the change that some replica has applied with this sequence number, or null. */
  Change findChange(PartitionId partition, long sequenceNumber) {
    return changesByPosition.get(new Position(partition, sequenceNumber));
  }

  /** Returns the change that a successful write made, or null if no replica has applied it. */
  Change findChange(ClientObserver.Write write, WriteOutcome.Success success) {
    long value = write.isDelete() ? -1 : write.value();
    for (Change change : getChanges(write.id()).reversed()) {
      if (change.state().sequenceNumber() == success.seqNo()
          && change.state().version() == success.version()
          && change.getValue() == value) {
        return change;
      }
    }
    return null;
  }

  void addChange(Change change) {
    changesByPosition.put(
        new Position(change.partition(), change.state().sequenceNumber()), change);
    changesById.computeIfAbsent(change.getId(), _ -> new ArrayList<>()).add(change);
  }

  void addAcknowledgement(Change change, long nowNanos) {
    int count = getChanges(change.getId()).indexOf(change) + 1;
    NavigableMap<Long, Integer> counts =
        acknowledgedCounts.computeIfAbsent(change.getId(), _ -> new TreeMap<>(Map.of(0L, 0)));
    counts.put(nowNanos, Math.max(count, counts.lastEntry().getValue()));
  }

  SortedSet<String> getIds() {
    return new TreeSet<>(changesById.keySet());
  }

  List<Change> getChanges(String id) {
    return changesById.getOrDefault(id, List.of());
  }

  /** Returns the last change of {@code id}, or null. */
  Change findLastChange(String id) {
    return getChanges(id).isEmpty() ? null : getChanges(id).getLast();
  }

  /** Returns the last change acknowledged before {@code startNanos}, and every later one. */
  List<Change> getReadableChanges(String id, long startNanos) {
    List<Change> changes = getChanges(id);
    return changes.subList(Math.max(0, getAcknowledgedCount(id, startNanos) - 1), changes.size());
  }

  /** Returns whether a read that started at {@code startNanos} may find no document. */
  boolean mayBeAbsent(String id, long startNanos) {
    return getAcknowledgedCount(id, startNanos) == 0
        || getReadableChanges(id, startNanos).stream().anyMatch(Change::isDelete);
  }

  private int getAcknowledgedCount(String id, long startNanos) {
    NavigableMap<Long, Integer> counts = acknowledgedCounts.get(id);
    return counts == null ? 0 : counts.lowerEntry(startNanos).getValue();
  }
}
