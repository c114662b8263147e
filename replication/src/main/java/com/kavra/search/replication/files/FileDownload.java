package com.kavra.search.replication.files;

import java.util.concurrent.CompletableFuture;

/** A running copy of a {@link FileSet} from another node. Thread-safe. */
public interface FileDownload {
  /**
   * Completes, on the file executor, when every file and the directory are durable. Fails if the
   * source does not share the set or stays unreachable for several seconds, on a local I/O error,
   * and after {@link #cancel}. The directory is no longer written once this has completed.
   */
  CompletableFuture<Void> getCompletion();

  /** Returns the bytes that are present so far, those found from an earlier attempt included. */
  long getCopiedBytes();

  /** Returns the size of the set, or 0 until the source has listed it. */
  long getTotalBytes();

  /** Stops the copy soon. What was copied stays for a later attempt. */
  void cancel();
}
