package com.kavra.search.transport;

/** A request got no response from its handler. Carries no stack trace: it is routine. */
public final class TransportException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why there is no response. */
  public enum Reason {
    /** No address, no connection, another node at the address, or no handler. Not delivered. */
    UNREACHABLE,
    /** The send queue to the node is full, or the message is too large. Not delivered. */
    QUEUE_FULL,
    /** The request was written, and the connection closed before the response arrived. */
    CONNECTION_LOST,
    /**
     * The request was written, and the timeout elapsed or the peer dropped the response. The
     * handler may have run, or may still run.
     */
    TIMEOUT,
    /** The handler failed with something other than a {@code KavraException}. */
    HANDLER_FAILED
  }

  private final Reason reason;

  public TransportException(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns false only if the handler has not run and never will. */
  public boolean mayHaveBeenDelivered() {
    return reason != Reason.UNREACHABLE && reason != Reason.QUEUE_FULL;
  }
}
