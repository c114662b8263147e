package com.kavra.search.replication.log;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Opens the logs of one node. A stored log takes no part in its group until it is opened. */
public interface LogFactory {
  /**
   * Opens or creates a log. Fails with {@link CorruptLogException} if the stored log is damaged.
   *
   * @param foundingVoters used until the log holds a configuration; the first of them starts an
   *     election at once. Empty for a member that waits to be added.
   * @param checkpoint where the state machine starts
   * @param minimumIndex a log and checkpoint that end before this index have lost entries, and
   *     count as damaged
   */
  CompletableFuture<ReplicatedLog> openLog(
      GroupId groupId,
      Path directory,
      List<NodeId> foundingVoters,
      LogCheckpoint checkpoint,
      long minimumIndex,
      LogListener listener);

  /** Returns the entry before the first stored one, which is committed. Blocks. */
  LogPosition readBasePosition(Path directory) throws IOException;

  /** Passes the stored entries, committed or not, to {@code consumer} in order. Blocks. */
  void forEachEntry(Path directory, Consumer<LogEntry> consumer) throws IOException;

  /**
   * Returns the position of the last stored entry that {@code filter} accepts, which may be
   * uncommitted.
   */
  default Optional<LogPosition> findLastPosition(Path directory, Predicate<LogEntry> filter)
      throws IOException {
    AtomicReference<LogPosition> position = new AtomicReference<>();
    forEachEntry(
        directory,
        entry -> {
          if (filter.test(entry)) {
            position.set(new LogPosition(entry.term(), entry.index()));
          }
        });
    return Optional.ofNullable(position.get());
  }

  /** Deletes what is stored outside the directory of a closed log that is deleted. Blocks. */
  default void forgetLog(GroupId groupId) throws IOException {}

  /**
   * Names every group of the cluster, as of a moment after this process started. Only the other
   * groups can be new, so that an empty log of theirs has lost nothing (I11). Blocks.
   */
  default void recordExistingGroups(List<GroupId> groupIds) {}

  /** Selects the messages of the logs that are opened later. */
  default void setFeatureVersion(FeatureVersion version) {}

  /** Returns the free disk space without which this node cannot join a group. */
  default long getDiskReserveBytes() {
    return 0;
  }
}
