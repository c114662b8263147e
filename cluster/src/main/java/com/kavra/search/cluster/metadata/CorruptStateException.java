package com.kavra.search.cluster.metadata;

/** A file of the node's own state is missing, truncated, or fails its checksum. */
public final class CorruptStateException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptStateException(String message) {
    super(message);
  }
}
