package com.kavra.search.cluster.snapshot;

import com.kavra.search.cluster.snapshot.repository.StoredFile;
import java.util.List;

/**
 * How much of one shard a snapshot has stored.
 *
 * @param copiedBytes what this snapshot has written; the rest is shared with earlier ones or is
 *     still to come
 */
public record ShardProgress(
    String indexName,
    boolean isDone,
    int fileCount,
    long totalBytes,
    int copiedFileCount,
    long copiedBytes) {

  static ShardProgress ofStoredFiles(String indexName, String snapshotId, List<StoredFile> files) {
    List<StoredFile> copiedFiles =
        files.stream().filter(file -> file.uploaderId().equals(snapshotId)).toList();
    return new ShardProgress(
        indexName,
        true,
        files.size(),
        StoredFile.sumSizes(files),
        copiedFiles.size(),
        StoredFile.sumSizes(copiedFiles));
  }
}
