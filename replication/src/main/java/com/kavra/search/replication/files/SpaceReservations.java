package com.kavra.search.replication.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** The disk space that the running copies of a node have yet to fill. Thread-safe. */
final class SpaceReservations {
  /** What a leader needs to accept writes. */
  private static final long DISK_RESERVE_BYTES = 64L << 20;

  private final Map<DownloadDirectory, Long> remainingBytesByCopy = new HashMap<>();

  /**
   * Reserves {@code sizeBytes} on the disk of {@code directory}, or throws {@link
   * InsufficientSpaceException}. The logs grow during a copy, so it must leave a tenth of its size,
   * and the disk reserve. A smaller copy leaves only its own size, so that a disk without the
   * reserve can still be repaired. Any copy that adds bytes leaves the {@code minFreeBytes} of its
   * size. {@code lender} is asked for what is missing.
   */
  synchronized void reserveSpace(
      DownloadDirectory copy,
      Path directory,
      long sizeBytes,
      LongUnaryOperator minFreeBytes,
      SpaceLender lender)
      throws IOException {
    long marginBytes = Math.max(sizeBytes / 10, Math.min(sizeBytes, DISK_RESERVE_BYTES));
    long requiredBytes =
        sizeBytes == 0 ? 0 : sizeBytes + Math.max(marginBytes, minFreeBytes.applyAsLong(sizeBytes));
    long reservedBytes = getRemainingBytes();
    long freeBytes = Math.max(0, Files.getFileStore(directory).getUsableSpace() - reservedBytes);
    if (requiredBytes > freeBytes
        && !lender.tryLendSpace(requiredBytes - freeBytes, freeBytes - sizeBytes)) {
      throw new InsufficientSpaceException(directory, requiredBytes, freeBytes);
    }
    remainingBytesByCopy.put(copy, sizeBytes);
  }

  synchronized long getRemainingBytes() {
    return remainingBytesByCopy.values().stream().mapToLong(Long::longValue).sum();
  }

  synchronized void recordWrite(DownloadDirectory copy, long addedBytes) {
    remainingBytesByCopy.computeIfPresent(
        copy, (_, remaining) -> Math.max(0, remaining - addedBytes));
  }

  synchronized void releaseSpace(DownloadDirectory copy) {
    remainingBytesByCopy.remove(copy);
  }
}
