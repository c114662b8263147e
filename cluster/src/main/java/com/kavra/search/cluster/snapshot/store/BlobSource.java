package com.kavra.search.cluster.snapshot.store;

import java.io.InputStream;

/** The bytes of an upload. A store reads them in order, and a retry reads a range again. */
public interface BlobSource {
  long getSizeBytes();

  /** Returns a stream that needs no closing. */
  InputStream openRange(long offset, long length);

  /** Reports that the store is still working on bytes that it has read. */
  void recordProgress();
}
