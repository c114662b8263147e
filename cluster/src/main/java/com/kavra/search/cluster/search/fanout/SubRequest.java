package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.model.NodeId;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One message of a read to one node, from its sending until the node holds nothing for it.
 *
 * <pre>
 * IN_FLIGHT -- reply with pinned snapshots --&gt; PINNED
 * IN_FLIGHT, PINNED -- other reply, failure or release --&gt; ENDED
 * </pre>
 *
 * <p>Thread-safe.
 */
public final class SubRequest {
  enum State {
    IN_FLIGHT,
    PINNED,
    ENDED
  }

  private final PeerState peer;
  private final long requestId;
  private final long startNanos;
  private final boolean isFollowUp;
  private final Runnable stallListener;
  private final AtomicReference<State> state = new AtomicReference<>(State.IN_FLIGHT);
  private volatile boolean stalled;
  private volatile boolean lost;
  private volatile boolean straggling;
  private volatile boolean blocked;
  private volatile boolean hasRun;
  private volatile boolean isHeld;
  private volatile @Nullable ReplyReservation replyReservation;

  /** The watchdog's notes, confined to its executor. */
  final Watchdog.Watch watch = new Watchdog.Watch();

  final StragglerDetector.Progress progress = new StragglerDetector.Progress();

  SubRequest(
      PeerState peer, long requestId, long startNanos, boolean isFollowUp, Runnable stallListener) {
    this.startNanos = startNanos;
    this.isFollowUp = isFollowUp;
    this.peer = peer;
    this.requestId = requestId;
    this.stallListener = stallListener;
  }

  public NodeId getNodeId() {
    return peer.getNodeId();
  }

  public long getRequestId() {
    return requestId;
  }

  /**
   * Returns the request through which follow-ups reach one item of this frame. No scope owns it.
   */
  SubRequest createItemReference(int itemIndex) {
    return new SubRequest(
        peer,
        Frame.computeItemRequestId(requestId, itemIndex),
        startNanos,
        /* isFollowUp= */ false,
        stallListener);
  }

  boolean hasEnded() {
    return state.get() == State.ENDED;
  }

  long getStartNanos() {
    return startNanos;
  }

  PeerState getPeer() {
    return peer;
  }

  /** Returns whether only this node can answer, so that a hedge repeats its first request. */
  boolean isFollowUp() {
    return isFollowUp;
  }

  boolean isInFlight() {
    return state.get() == State.IN_FLIGHT;
  }

  /** Records the arrival of the outcome. Returns false if the request was released before. */
  boolean tryFinish(boolean pinned) {
    return state.compareAndSet(State.IN_FLIGHT, pinned ? State.PINNED : State.ENDED);
  }

  /** Returns the reservation of the reply, which {@link #markEnded} cancels. */
  ReplyReservation createReplyReservation(MemoryBudget budget, long searchId) {
    ReplyReservation reservation = new ReplyReservation(this, budget, searchId);
    replyReservation = reservation;
    return reservation;
  }

  /** Ends the request and returns the state that it was in. */
  State markEnded() {
    State previousState = state.getAndSet(State.ENDED);
    ReplyReservation reservation = replyReservation;
    if (previousState == State.IN_FLIGHT && reservation != null) {
      reservation.cancelIfAbandoned();
    }
    return previousState;
  }

  /** Returns whether the node is believed to make no progress. Its reply is still welcome. */
  boolean isStalled() {
    return stalled;
  }

  /**
   * Returns whether the node answers, but has not worked on the request for so long that it should
   * be asked anew.
   */
  boolean isLost() {
    return lost;
  }

  /**
   * Returns whether the other requests of the read finished long ago, although this node may work.
   */
  boolean isStraggling() {
    return straggling;
  }

  /** Notifies the listener. */
  void markStraggling() {
    straggling = true;
    stallListener.run();
  }

  /** Returns whether the node has reported that its workers take no task. */
  boolean isBlocked() {
    return blocked;
  }

  /** Notifies the listener. */
  void markBlocked() {
    blocked = true;
    stallListener.run();
  }

  /** Returns whether the node has reported that the request is past its barrier. */
  boolean hasRun() {
    return hasRun;
  }

  /** Returns whether the message still waits in the {@link MessageCoalescer}. */
  boolean isHeld() {
    return isHeld;
  }

  void setHeld(boolean newHeld) {
    isHeld = newHeld;
  }

  void markRunning() {
    hasRun = true;
  }

  void markLost() {
    lost = true;
  }

  /** Called by the watchdog. Notifies the listener when a stall begins. */
  void setStalled(boolean newStalled) {
    boolean stallBegins = newStalled && !stalled;
    stalled = newStalled;
    if (stallBegins) {
      stallListener.run();
    }
  }
}
