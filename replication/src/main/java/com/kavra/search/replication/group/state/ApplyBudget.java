package com.kavra.search.replication.group.state;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.replication.GroupId;
import com.kavra.search.scheduler.memory.HeapAccount;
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
 * their reservations in order of arrival. Runs of over half of the limit are applied one at a time
 * and count as that half, so that one slow document does not stop the other replicas. Thread-safe.
 */
public final class ApplyBudget {
  /** Smaller runs never wait, so that the metadata group and single writes are not delayed. */
  private static final long MIN_RESERVED_BYTES = 16 << 10;

  private static final int HEAP_BYTES_PER_ENTRY_BYTE = 10;

  private record Request(long runBytes, Runnable grantAction) {}

  private final HeapAccount account;
  private final long limitBytes;
  private final long maxOrdinaryRunBytes;

  @GuardedBy("this")
  private final Map<GroupId, Long> reservedBytesByGroup = new HashMap<>();

  @GuardedBy("this")
  private final SequencedMap<GroupId, Request> waitingRequests = new LinkedHashMap<>();

  @GuardedBy("this")
  private long reservedBytes;

  @GuardedBy("this")
  private boolean hasLargeRun;

  public ApplyBudget(HeapAccount account) {
    this.account = account;
    limitBytes = account.getMaxBytes() / HEAP_BYTES_PER_ENTRY_BYTE;
    maxOrdinaryRunBytes = limitBytes / 2;
  }

  /**
   * Reserves {@code runBytes}, of any size, unless the limit is reached. In that case it returns
   * false, and a later {@link #release} makes the reservation and runs {@code grantAction}.
   */
  public synchronized boolean tryReserve(GroupId groupId, long runBytes, Runnable grantAction) {
    if (runBytes < MIN_RESERVED_BYTES || reservedBytesByGroup.containsKey(groupId)) {
      return true;
    }
    if (!hasRoomFor(runBytes)) {
      waitingRequests.put(groupId, new Request(runBytes, grantAction));
      return false;
    }
    // The limit may have grown since the group began to wait.
    waitingRequests.remove(groupId);
    addReservation(groupId, runBytes);
    return true;
  }

  /** Ends the group's reservation, if it has one. */
  public void release(GroupId groupId) {
    List<Runnable> grantActions = new ArrayList<>();
    synchronized (this) {
      long runBytes = Objects.requireNonNullElse(reservedBytesByGroup.remove(groupId), 0L);
      addReservedBytes(-Math.min(runBytes, maxOrdinaryRunBytes));
      hasLargeRun &= runBytes <= maxOrdinaryRunBytes;
      var iterator = waitingRequests.entrySet().iterator();
      while (reservedBytes < limitBytes && iterator.hasNext()) {
        Map.Entry<GroupId, Request> waiting = iterator.next();
        if (hasRoomFor(waiting.getValue().runBytes)) {
          addReservation(waiting.getKey(), waiting.getValue().runBytes);
          grantActions.add(waiting.getValue().grantAction);
          iterator.remove();
        }
      }
    }
    grantActions.forEach(Runnable::run);
  }

  /** Ends the wait or the reservation of a replica that has stopped. */
  public void cancel(GroupId groupId) {
    synchronized (this) {
      waitingRequests.remove(groupId);
    }
    release(groupId);
  }

  private synchronized void addReservation(GroupId groupId, long runBytes) {
    reservedBytesByGroup.put(groupId, runBytes);
    addReservedBytes(Math.min(runBytes, maxOrdinaryRunBytes));
    hasLargeRun |= runBytes > maxOrdinaryRunBytes;
  }

  /** A large document reserves its own heap, so the account counts at most the limit. */
  @GuardedBy("this")
  private void addReservedBytes(long byteCount) {
    reservedBytes += byteCount;
    account.setUsedBytes(HEAP_BYTES_PER_ENTRY_BYTE * Math.min(reservedBytes, limitBytes));
  }

  @GuardedBy("this")
  private boolean hasRoomFor(long runBytes) {

    return HEAP_BYTES_PER_ENTRY_BYTE * reservedBytes < account.getLimitBytes()
        && (runBytes <= maxOrdinaryRunBytes || !hasLargeRun);
  }
}
