package com.kavra.search.replication;

import com.kavra.search.model.NodeId;
import org.jspecify.annotations.Nullable;

/** A replica cannot show that it is up to date. Another replica, or a later attempt, may. */
public final class ReadBarrierException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient @Nullable NodeId peerAhead;

  public ReadBarrierException(@Nullable NodeId peerAhead, String message) {
    super(message, null, false, false);
    this.peerAhead = peerAhead;
  }

  /** Returns a replica that has applied more than this one, if that is why the barrier failed. */
  public @Nullable NodeId getPeerAhead() {
    return peerAhead;
  }
}
