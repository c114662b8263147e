package com.kavra.search.replication.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A copy was not started because it would fill the disk. */
public final class InsufficientSpaceException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  /** Reports a copy that does not fit into the heap beside the state that it replaces. */
  public InsufficientSpaceException(RuntimeException heapFailure) {
    super(new IOException(heapFailure.getMessage(), heapFailure));
  }

  InsufficientSpaceException(Path directory, long requiredBytes, long freeBytes) {
    super(
        new IOException(
            "the copy to %s needs %d bytes, but %d are free"
                .formatted(directory, requiredBytes, freeBytes)));
  }
}
