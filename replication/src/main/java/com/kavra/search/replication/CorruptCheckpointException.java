package com.kavra.search.replication;

import com.kavra.search.model.KavraException;
import java.nio.file.Path;

/** A checkpoint is incomplete or fails a checksum. A peer's checkpoint must replace it (I11). */
public final class CorruptCheckpointException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptCheckpointException(Path checkpoint, Throwable cause) {
    super("cannot read checkpoint " + checkpoint + ": " + cause, cause);
  }

  /** Returns {@code failure} of a repair, with this damage as its cause if no peer could help. */
  public Throwable attachTo(Throwable failure) {
    return KavraException.unwrap(failure) instanceof KavraException error
        ? new KavraException(error.getType(), error.getMessage(), this)
        : failure;
  }
}
