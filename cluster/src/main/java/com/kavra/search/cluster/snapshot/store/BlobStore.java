package com.kavra.search.cluster.snapshot.store;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;

/**
 * Byte sequences under relative paths whose separator is a slash. Reads and listings see every
 * completed write. Thread-safe; every method blocks, and reading an absent blob throws {@link
 * java.nio.file.NoSuchFileException}.
 */
public interface BlobStore {
  /** Returns the absolute path or the URL of {@code path}, for messages. */
  String formatLocation(String path);

  /** Returns the blobs at any depth under {@code directory}, which need not exist, by path. */
  List<BlobInfo> listBlobs(String directory) throws IOException;

  /** Returns what uploads, finished or not, have created under {@code directory} besides blobs. */
  List<UploadResource> listUploadResources(String directory) throws IOException;

  /** Returns whether the blob exists. An I/O error is no absence. */
  boolean hasBlob(String path) throws IOException;

  InputStream openBlob(String path) throws IOException;

  /** Creates an empty blob, which need not survive a power loss. */
  void writeMarker(String path) throws IOException;

  /** Creates or replaces a blob, atomically and durably. */
  void writeBlob(String path, BlobSource source) throws IOException;

  /** Deletes a blob if it exists. */
  void deleteBlob(String path) throws IOException;

  /** Returns how long a request may make no progress before it is repeated, or zero. */
  default Duration getReadTimeout() {
    return Duration.ZERO;
  }
}
