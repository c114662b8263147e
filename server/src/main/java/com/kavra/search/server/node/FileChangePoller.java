package com.kavra.search.server.node;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an action when the content of some files has changed. It compares bytes, so it also follows
 * a swapped symbolic link, as in a Kubernetes volume. Confined to one thread; blocks.
 */
final class FileChangePoller {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileChangePoller.class);

  /** Applies the files, or throws and changes nothing. */
  @FunctionalInterface
  interface ReloadAction {
    void reloadFiles() throws IOException;
  }

  private final List<Path> files;
  private HashCode polledDigest;
  private @Nullable HashCode appliedDigest;
  private volatile @Nullable String failureMessage;

  /** Must be created before the files are first read, so that it misses no change. */
  FileChangePoller(List<Path> files) throws IOException {
    this.files = files;
    polledDigest = computeDigest();
    appliedDigest = polledDigest;
  }

  /** Returns whether the current files cannot be applied. Thread-safe. */
  boolean hasFailed() {
    return failureMessage != null;
  }

  /**
   * Applies content that two polls in a row have seen, so that a copy in progress is no error. A
   * failure is retried, because a certificate may become valid later.
   */
  void pollFiles(ReloadAction action) {
    try {
      HashCode previousDigest = polledDigest;
      polledDigest = computeDigest();
      if (polledDigest.equals(previousDigest) && !polledDigest.equals(appliedDigest)) {
        action.reloadFiles();
        appliedDigest = polledDigest;
        failureMessage = null;
        LOGGER.info("Reloaded {}", files);
      }
    } catch (IOException | RuntimeException e) {
      if (!e.toString().equals(failureMessage)) {
        LOGGER.error("Keeping the previous content of {}: {}", files, e.toString());
      }
      appliedDigest = null;
      failureMessage = e.toString();
    }
  }

  private HashCode computeDigest() throws IOException {
    return ByteSource.concat(files.stream().map(file -> MoreFiles.asByteSource(file)).toList())
        .hash(Hashing.sha256());
  }
}
