package com.kavra.search.replication;

/** An operation reached the log and was not confirmed. It may still take effect, once. */
public final class OutcomeUnknownException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public OutcomeUnknownException(String message) {
    super(message, null, false, false);
  }
}
