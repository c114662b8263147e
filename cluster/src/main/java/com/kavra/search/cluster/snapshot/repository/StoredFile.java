package com.kavra.search.cluster.snapshot.repository;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.regex.Pattern;

/**
 * A file of a checkpoint, and the blob that holds its bytes.
 *
 * @param uploaderId the id of the snapshot that wrote the blob, which later ones may share
 * @param key equal only for files with equal bytes
 * @param checksum the CRC-32C of the bytes
 */
public record StoredFile(String name, String uploaderId, String key, long sizeBytes, int checksum) {
  private static final Pattern PATH_SEGMENT = Pattern.compile("\\w[\\w.-]*");

  /** A repository may come from elsewhere, so no name in it may lead out of a directory. */
  public StoredFile {
    for (String segment : List.of(name, uploaderId, key)) {
      checkArgument(PATH_SEGMENT.matcher(segment).matches(), "[%s] is not a file name", segment);
    }
  }

  StoredFile withName(String newName) {
    return new StoredFile(newName, uploaderId, key, sizeBytes, checksum);
  }

  public static long sumSizes(List<StoredFile> files) {
    return files.stream().mapToLong(StoredFile::sizeBytes).sum();
  }
}
