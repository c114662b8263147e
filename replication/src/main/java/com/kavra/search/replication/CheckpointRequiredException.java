package com.kavra.search.replication;

/** Thrown by {@link StateMachine#apply} when a replica can only continue from a peer's state. */
public final class CheckpointRequiredException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CheckpointRequiredException(String message) {
    super(message);
  }
}
