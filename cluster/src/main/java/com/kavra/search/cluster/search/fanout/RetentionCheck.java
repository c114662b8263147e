package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.PartitionId;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Restarts a read that may have found one id twice (I6). An id can enter a later generation of its
 * slot once its tombstone has expired, so the snapshots of one slot must be closer together than
 * {@code tombstoneRetention}.
 */
public record RetentionCheck(Duration tombstoneRetention) {
  /** Makes the {@link ReadDispatcher} start the read again. */
  static final class RetentionExceededException extends KavraException {
    private RetentionExceededException(Duration retention) {
      super(
          ErrorType.UNAVAILABLE,
          "reading several generations took longer than shard.tombstone_retention of %d ms"
              .formatted(retention.toMillis()));
    }
  }

  /** Throws unless {@code replies}, which together are the read of one index, have each id once. */
  public void checkReplies(List<? extends NodeReply<?>> replies) {
    // Relative to the start of the first reply, since the origin of the clock is arbitrary.
    long earliestNanos = 0;
    long latestNanos = 0;
    for (NodeReply<?> reply : replies) {
      long originNanos = replies.getFirst().freshnessNanos();
      long arrivalNanos = reply.request().getStartNanos() + reply.roundTripNanos();
      earliestNanos = Math.min(earliestNanos, reply.freshnessNanos() - originNanos);
      latestNanos = Math.max(latestNanos, arrivalNanos - originNanos);
    }
    if (Duration.ofNanos(latestNanos - earliestNanos).compareTo(tombstoneRetention) >= 0
        && hasSlotInSeveralSnapshots(replies)) {
      throw new RetentionExceededException(tombstoneRetention);
    }
  }

  private static boolean hasSlotInSeveralSnapshots(List<? extends NodeReply<?>> replies) {
    List<Integer> slots =
        replies.stream()
            .flatMap(reply -> reply.routes().stream())
            .flatMap(
                route ->
                    route.target().partitions().toList().stream().map(PartitionId::slot).distinct())
            .toList();
    return Set.copyOf(slots).size() < slots.size();
  }
}
