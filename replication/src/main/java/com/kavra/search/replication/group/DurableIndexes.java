package com.kavra.search.replication.group;

import static java.util.Objects.requireNonNull;

import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.log.ReplicatedLog;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For each group, an index that this node's log is known to have stored and committed. The node
 * keeps them outside the replicas' directories, so they show that one of those was rolled back
 * (I11). Thread-safe.
 */
public final class DurableIndexes {
  private final Map<GroupId, Long> indexes = new ConcurrentHashMap<>();
  private final Map<GroupId, ReplicatedLog> openLogs = new ConcurrentHashMap<>();

  DurableIndexes() {}

  /** From now on, the log of {@code groupId} opens only if it reaches {@code index}. */
  public void recordIndex(GroupId groupId, long index) {
    indexes.merge(groupId, index, Math::max);
  }

  /**
   * Forgets a closed replica that is about to be deleted. Call it on the thread of {@link
   * #collectIndexes}.
   */
  public void removeIndex(GroupId groupId) {
    indexes.remove(groupId);
  }

  public SortedMap<GroupId, Long> collectIndexes() {
    openLogs.forEach((groupId, log) -> recordIndex(groupId, log.getDurableCommitIndex()));
    return new TreeMap<>(indexes);
  }

  long getIndex(GroupId groupId) {
    return indexes.getOrDefault(groupId, 0L);
  }

  void addLog(GroupId groupId, ReplicatedLog log) {
    openLogs.put(groupId, log);
  }

  void removeLog(GroupId groupId) {
    recordIndex(groupId, requireNonNull(openLogs.remove(groupId)).getDurableCommitIndex());
  }
}
