package com.kavra.search.replication.group;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.replication.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Bounds the log entries that the replicas of a node apply at the same time. Each replica has a
 * thread, and an entry takes about ten times its size while it is decoded and indexed. Replicas get
 * their reservations in order of arrival. Thread-safe.
 */
final class ApplyBudget {
  /** Smaller runs never wait, so that the metadata group and single writes are not delayed. */
  private static final long MIN_RESERVED_BYTES = 16 << 10;

  private static final int HEAP_BYTES_PER_ENTRY_BYTE = 10;

  private record Request(long runBytes, Runnable grantAction) {}

  private final long limitBytes;

  @GuardedBy("this")
  private final Map<GroupId, Long> reservedBytesByGroup = new HashMap<>();

  @GuardedBy("this")
  private final SequencedMap<GroupId, Request> waitingRequests = new LinkedHashMap<>();

  @GuardedBy("this")
  private long reservedBytes;

  ApplyBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Reserves {@code runBytes}, of any size, unless the limit is reached. In that case it returns
   * false, and a later {@link #release} makes the reservation and runs {@code grantAction}.
   */
  synchronized boolean tryReserve(GroupId groupId, long runBytes, Runnable grantAction) {
    if (runBytes < MIN_RESERVED_BYTES || reservedBytesByGroup.containsKey(groupId)) {
      return true;
    }
    if (reservedBytes >= limitBytes) {
      waitingRequests.put(groupId, new Request(runBytes, grantAction));
      return false;
    }
    addReservation(groupId, runBytes);
    return true;
  }

  /** Returns the heap of the entries that are being applied. A large document reserves its own. */
  synchronized long estimateHeapBytes() {
    return HEAP_BYTES_PER_ENTRY_BYTE * Math.min(reservedBytes, limitBytes);
  }

  /** Ends the group's reservation, if it has one. */
  void release(GroupId groupId) {
    List<Runnable> grantActions = new ArrayList<>();
    synchronized (this) {
      reservedBytes -= Objects.requireNonNullElse(reservedBytesByGroup.remove(groupId), 0L);
      while (reservedBytes < limitBytes && !waitingRequests.isEmpty()) {
        Map.Entry<GroupId, Request> oldest = waitingRequests.pollFirstEntry();
        addReservation(oldest.getKey(), oldest.getValue().runBytes);
        grantActions.add(oldest.getValue().grantAction);
      }
    }
    grantActions.forEach(Runnable::run);
  }

  /** Ends the wait or the reservation of a replica that has stopped. */
  void cancel(GroupId groupId) {
    synchronized (this) {
      waitingRequests.remove(groupId);
    }
    release(groupId);
  }

  @GuardedBy("this")
  private void addReservation(GroupId groupId, long runBytes) {
    reservedBytesByGroup.put(groupId, runBytes);
    reservedBytes += runBytes;
  }
}
