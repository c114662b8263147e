package com.kavra.search.cluster.snapshot.store;

import java.io.IOException;
import java.io.InputStream;

/** The bytes of an upload. A store reads them in order, and a retry reads a range again. */
public interface BlobSource {
  long getSizeBytes();

  /** Returns a stream that needs no closing. */
  InputStream openRange(long offset, long length);

  /** Returns the MD5 digest of a range, without counting it as uploaded. */
  byte[] computeMd5(long offset, long length) throws IOException;

  /** Reports that the store is still working on bytes that it has read. */
  void recordProgress();
}
