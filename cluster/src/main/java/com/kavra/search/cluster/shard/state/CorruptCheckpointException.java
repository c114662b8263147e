package com.kavra.search.cluster.shard.state;

import java.io.IOException;
import java.nio.file.Path;

/** A replica's checkpoint is incomplete or fails a checksum. The replica must be replaced (I11). */
public final class CorruptCheckpointException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CorruptCheckpointException(Path checkpoint, IOException cause) {
    super("cannot read checkpoint " + checkpoint + ": " + cause, cause);
  }
}
