package com.kavra.search.replication.group;

import com.kavra.search.model.ErrorType;
import com.kavra.search.replication.group.state.AppliedLog;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.group.state.GroupRecord;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.ReplicatedLog;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Makes a replica the only voter of its group, and waits for that. Confined to the group's
 * executor.
 */
record ForcedVoterChange(
    GroupContext context, ReplicatedLog log, AppliedLog appliedLog, BooleanSupplier isRunning) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_READ_BYTES = 1 << 20;

  /** Returns whether {@code log} has committed a forced change after {@code index}. */
  static boolean isCommittedAfter(ReplicatedLog log, long index) {
    byte[] marker = new GroupRecord.ForcedRecovery().encode();
    for (List<LogEntry> entries = log.readCommitted(index + 1, MAX_READ_BYTES);
        !entries.isEmpty();
        entries = log.readCommitted(entries.getLast().index() + 1, MAX_READ_BYTES)) {
      if (entries.stream()
          .anyMatch(
              entry ->
                  entry instanceof LogEntry.Data data && Arrays.equals(data.payload(), marker))) {
        return true;
      }
    }
    return false;
  }

  CompletableFuture<Void> start(long changeNumber, List<byte[]> commands) {
    long lastIndex =
        log.forceSoleVoter(
            firstIndex ->
                Stream.<GroupRecord>concat(
                        Stream.of(
                            new GroupRecord.Voters(changeNumber, List.of(context.getLocalNode())),
                            new GroupRecord.VotersConfirmed(firstIndex),
                            new GroupRecord.ForcedRecovery()),
                        commands.stream().map(GroupRecord.Command::new))
                    .map(GroupRecord::encode)
                    .toList());
    CompletableFuture<Void> result = new CompletableFuture<>();
    completeWhenApplied(lastIndex, result);
    return result;
  }

  private void completeWhenApplied(long index, CompletableFuture<Void> result) {
    if (appliedLog.getIndex() >= index) {
      result.complete(null);
    } else if (isRunning.getAsBoolean()) {
      context.executor().schedule(POLL_INTERVAL, () -> completeWhenApplied(index, result));
    } else {
      result.completeExceptionally(
          ErrorType.UNAVAILABLE.createException("group %s has stopped", context.groupId()));
    }
  }
}
