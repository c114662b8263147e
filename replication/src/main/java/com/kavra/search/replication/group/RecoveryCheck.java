package com.kavra.search.replication.group;

import com.kavra.search.replication.group.state.AppliedLog;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.log.ReplicatedLog;
import java.time.Duration;

/**
 * Decides when a replica that was just opened may take part in read barriers: once it has applied a
 * read index that it requested after opening. That index is past everything that it could have
 * reported as applied before a restart.
 *
 * <p>Confined to the group's executor.
 */
final class RecoveryCheck {
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(10);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(500);
  private static final long UNKNOWN_INDEX = Long.MAX_VALUE;

  private final GroupContext context;
  private final ReplicatedLog log;
  private final Runnable readIndexListener;
  private long readIndex = UNKNOWN_INDEX;

  /** Identifies the newest series of attempts. Older ones stop retrying. */
  private long seriesId;

  RecoveryCheck(GroupContext context, ReplicatedLog log, Runnable readIndexListener) {
    this.context = context;
    this.log = log;
    this.readIndexListener = readIndexListener;
  }

  boolean isRecovered(AppliedLog appliedLog) {
    return appliedLog.getIndex() >= readIndex && appliedLog.getVoters().isKnown();
  }

  /** Returns whether the log has received what the group had committed when this replica opened. */
  boolean isReadIndexCommitted(AppliedLog appliedLog) {
    return appliedLog.getIndex() >= readIndex
        || (readIndex != UNKNOWN_INDEX && !log.readCommitted(readIndex, 1).isEmpty());
  }

  /** Asks the current leader until it answers, or until this or {@link #stop} is called again. */
  void start() {
    requestReadIndex(++seriesId, FIRST_RETRY_DELAY);
  }

  /** Forgets a read index that the lost end of the log held, and that may never be reached. */
  void discardReadIndexAfter(long lastIndex) {
    if (readIndex > lastIndex) {
      readIndex = UNKNOWN_INDEX;
    }
  }

  void stop() {
    seriesId++;
  }

  private void requestReadIndex(long series, Duration retryDelay) {
    if (series != seriesId || readIndex != UNKNOWN_INDEX) {
      return;
    }
    log.requestReadIndex()
        .whenCompleteAsync(
            (index, failure) -> {
              if (failure == null) {
                readIndex = Math.min(readIndex, index);
                readIndexListener.run();
              } else {
                Duration nextDelay =
                    retryDelay.compareTo(MAX_RETRY_DELAY) < 0
                        ? retryDelay.multipliedBy(2)
                        : retryDelay;
                context.executor().schedule(retryDelay, () -> requestReadIndex(series, nextDelay));
              }
            },
            context.executor());
  }
}
