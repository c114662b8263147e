package com.kavra.search.replication;

/**
 * A log has committed entries that its group has lost. The replica must be replaced, and its files
 * kept.
 */
public final class LostEntriesException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LostEntriesException(String message) {
    super(message);
  }
}
