package com.kavra.search.replication.group.leader;

import com.kavra.search.model.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures how fast a replica applies its log, and on a leader finds the followers that are much
 * faster. Every acknowledgement needs the leader's writer thread, but only the faster follower's.
 * See journal/slow-followers.md.
 *
 * <p>Confined to the group's executor.
 */
final class WriterSpeeds {
  private static final long WINDOW_NANOS = Duration.ofSeconds(5).toNanos();

  /** A smaller window measures mostly the fixed costs of entries. */
  private static final long MIN_WINDOW_BYTES = 4 << 20;

  private static final double MIN_BUSY_SHARE = 0.6;

  /** A leader also coordinates writes, which alone can halve its writer's speed. */
  private static final double MIN_SPEED_RATIO = 2.5;

  private static final int MIN_SLOW_WINDOW_COUNT = 3;
  private static final long MIN_HANDOVER_INTERVAL_NANOS = Duration.ofMinutes(2).toNanos();

  /** The time that the writer thread took for {@code appliedBytes} of the log. */
  record Speed(long busyNanos, long appliedBytes) {
    double getNanosPerByte() {
      return (double) busyNanos / appliedBytes;
    }
  }

  private record Report(Speed speed, long receivedNanos) {}

  private final Map<NodeId, Report> reports = new TreeMap<>();
  private long windowStartNanos;
  private long busyNanos;
  private long appliedBytes;
  private int slowWindowCount;
  private List<NodeId> fasterFollowers = List.of();
  private long nextHandoverNanos;

  WriterSpeeds(long nowNanos) {
    windowStartNanos = nowNanos;
    nextHandoverNanos = nowNanos;
  }

  void recordAppliedBytes(long byteCount) {
    appliedBytes += byteCount;
  }

  void recordBusyNanos(long nanos) {
    busyNanos += nanos;
  }

  void recordReport(NodeId follower, Speed speed, long nowNanos) {
    reports.put(follower, new Report(speed, nowNanos));
  }

  /** Returns the speed in the window that has ended, or null if none has, or it was too small. */
  @Nullable Speed tryEndWindow(long nowNanos) {
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos < WINDOW_NANOS) {
      return null;
    }
    Speed speed = new Speed(busyNanos, appliedBytes);
    boolean isMeasured = appliedBytes >= MIN_WINDOW_BYTES;
    reports.values().removeIf(report -> nowNanos - report.receivedNanos > 2 * WINDOW_NANOS);
    fasterFollowers =
        isMeasured && busyNanos >= MIN_BUSY_SHARE * windowNanos
            ? reports.entrySet().stream()
                .filter(
                    entry ->
                        MIN_SPEED_RATIO * entry.getValue().speed.getNanosPerByte()
                            < speed.getNanosPerByte())
                .map(Map.Entry::getKey)
                .toList()
            : List.of();
    slowWindowCount = fasterFollowers.isEmpty() ? 0 : slowWindowCount + 1;
    windowStartNanos = nowNanos;
    busyNanos = 0;
    appliedBytes = 0;
    return isMeasured ? speed : null;
  }

  /** Returns the followers to which the leader should hand over now, if any. */
  List<NodeId> listSuccessors(long nowNanos) {
    return slowWindowCount >= MIN_SLOW_WINDOW_COUNT && nowNanos - nextHandoverNanos >= 0
        ? fasterFollowers
        : List.of();
  }

  void recordHandover(long nowNanos) {
    nextHandoverNanos = nowNanos + MIN_HANDOVER_INTERVAL_NANOS;
  }
}
