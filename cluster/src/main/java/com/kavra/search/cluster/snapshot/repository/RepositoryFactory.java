package com.kavra.search.cluster.snapshot.repository;

import com.kavra.search.cluster.snapshot.store.S3Clients;
import com.kavra.search.model.cluster.RepositoryInfo;
import java.io.IOException;

/** Opens the repositories that a node's settings allow. */
public record RepositoryFactory(RepositoryRoots roots, S3Clients s3Clients) {
  /**
   * Opens a repository for one operation, whose progress {@code stallDetector} receives. Blocks.
   */
  public Repository openRepository(RepositoryInfo info, StallDetector stallDetector)
      throws IOException {
    return switch (info.getType()) {
      case FS -> Repository.openDirectory(roots.resolveDirectory(info), stallDetector);
      case S3 -> Repository.openBucket(s3Clients, info, stallDetector);
    };
  }

  /** Returns the same string for all spellings of a location. */
  public String normalizeLocation(RepositoryInfo info) {
    return switch (info.getType()) {
      case FS -> roots.normalizeLocation(info);
      case S3 -> info.getLocation();
    };
  }
}
