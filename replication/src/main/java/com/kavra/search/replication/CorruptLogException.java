package com.kavra.search.replication;

/** A stored log cannot be read or does not match its checkpoint. The replica must be replaced. */
public final class CorruptLogException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptLogException(String message) {
    super(message);
  }

  public CorruptLogException(String message, Throwable cause) {
    super(message, cause);
  }
}
