package com.kavra.search.replication;

import java.nio.file.Path;

/** A checkpoint is incomplete or fails a checksum. A peer's checkpoint must replace it (I11). */
public final class CorruptCheckpointException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptCheckpointException(Path checkpoint, Throwable cause) {
    super("cannot read checkpoint " + checkpoint + ": " + cause, cause);
  }
}
