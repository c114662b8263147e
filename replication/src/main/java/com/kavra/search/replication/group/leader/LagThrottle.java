package com.kavra.search.replication.group.leader;

import com.kavra.search.model.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Holds a leader to the speed of a voter that is far behind, which a faster majority would
 * otherwise leave behind permanently.
 *
 * <p>Each byte that such a voter applies lets the leader append a little less than a byte. A voter
 * that has applied nothing for a second is ignored, so a dead, paused or hung one delays nothing.
 * Without searches, as in a bulk load, a voter that keeps storing the entries may apply them later.
 * See journal/slow-followers.md.
 *
 * <p>Confined to the group's executor.
 */
final class LagThrottle {
  private static final long PROGRESS_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final double CREDIT_PER_APPLIED_BYTE = 0.9;
  private static final int MARKS_PER_MAX_LAG = 512;
  private static final int MAX_MARK_COUNT = 32 * MARKS_PER_MAX_LAG;

  /** The limit while a follower still has to apply the oldest mark. */
  private static final int MAX_NEEDED_MARK_COUNT = 8 * MAX_MARK_COUNT;

  private static final class FollowerState {
    long appliedIndex;
    long storedIndex;
    long lastProgressNanos;
    long creditBytes;
  }

  private final long maxLagBytes;
  private final long maxCreditBytes;
  private final BooleanSupplier isServingSearches;
  private final Map<NodeId, FollowerState> followers = new TreeMap<>();

  /** For some applied indexes, the size of the log up to that entry. */
  private final NavigableMap<Long, Long> offsetsByIndex = new TreeMap<>();

  private long appliedBytes;
  private long nextMarkBytes;

  LagThrottle(long maxLagBytes, BooleanSupplier isServingSearches) {
    this.isServingSearches = isServingSearches;
    this.maxLagBytes = maxLagBytes;
    this.maxCreditBytes = maxLagBytes / 8;
  }

  void recordAppliedEntry(long index, int sizeBytes) {
    appliedBytes += sizeBytes;
    if (appliedBytes >= nextMarkBytes) {
      nextMarkBytes = appliedBytes + maxLagBytes / MARKS_PER_MAX_LAG;
      offsetsByIndex.put(index, appliedBytes);
      while (offsetsByIndex.size()
          > (isOldestMarkNeeded() ? MAX_NEEDED_MARK_COUNT : MAX_MARK_COUNT)) {
        offsetsByIndex.pollFirstEntry();
      }
    }
  }

  void recordAppend(int sizeBytes) {
    for (FollowerState follower : followers.values()) {
      if (follower.creditBytes > 0) {
        follower.creditBytes -= sizeBytes;
      }
    }
  }

  void recordProgress(NodeId node, long appliedIndex, long nowNanos) {
    FollowerState follower = followers.computeIfAbsent(node, _ -> new FollowerState());
    long progressBytes = getOffset(appliedIndex) - getOffset(follower.appliedIndex);
    follower.appliedIndex = appliedIndex;
    if (progressBytes > 0) {
      follower.lastProgressNanos = nowNanos;
      follower.creditBytes =
          isFarBehind(follower)
              ? Math.min(
                  maxCreditBytes,
                  follower.creditBytes + (long) (progressBytes * CREDIT_PER_APPLIED_BYTE))
              : maxCreditBytes;
    }
  }

  /** Records that {@code node} has stored the log up to {@code index}, and has space for more. */
  void recordStoredIndex(NodeId node, long index) {
    followers.computeIfAbsent(node, _ -> new FollowerState()).storedIndex = index;
  }

  /** Returns whether the next append should wait for one of {@code voters}. */
  boolean isThrottled(List<NodeId> voters, long nowNanos) {
    for (NodeId voter : voters) {
      FollowerState follower = followers.get(voter);
      if (follower != null
          && follower.creditBytes <= 0
          && getOffset(follower.appliedIndex) > 0
          && nowNanos - follower.lastProgressNanos < PROGRESS_TIMEOUT_NANOS
          && isFarBehind(follower)
          && !mayApplyLater(follower)) {
        return true;
      }
    }
    return false;
  }

  /** The failure of another voter would stop writes until this one has caught up. */
  private boolean mayApplyLater(FollowerState follower) {
    return appliedBytes - getOffset(follower.storedIndex) <= maxLagBytes
        && !isServingSearches.getAsBoolean();
  }

  private boolean isOldestMarkNeeded() {
    long oldestIndex = offsetsByIndex.firstKey();
    Long nextIndex = offsetsByIndex.higherKey(oldestIndex);
    return nextIndex != null
        && followers.values().stream()
            .anyMatch(
                follower ->
                    follower.appliedIndex >= oldestIndex && follower.appliedIndex < nextIndex);
  }

  private boolean isFarBehind(FollowerState follower) {
    return appliedBytes - getOffset(follower.appliedIndex) > maxLagBytes;
  }

  /** Returns 0 for an index before the oldest mark. */
  private long getOffset(long index) {
    Map.Entry<Long, Long> mark = offsetsByIndex.floorEntry(index);
    return mark == null ? 0 : mark.getValue();
  }
}
