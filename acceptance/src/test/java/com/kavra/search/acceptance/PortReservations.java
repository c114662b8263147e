package com.kavra.search.acceptance;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps concurrent tests from choosing ports that another has chosen. Those look free before its
 * nodes start, and while they are killed. Port N is byte N of a file that all test JVMs lock.
 * Thread-safe.
 */
final class PortReservations {
  private static final int TRANSPORT_PORT_OFFSET = 1000;

  /** Two for each of the latest clusters of this JVM. Older ones have ended. */
  private static final int MAX_LOCK_COUNT = 32;

  private final FileChannel channel;
  private final Deque<FileLock> locks = new ArrayDeque<>();

  PortReservations(Path lockFile) {
    try {
      channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether the HTTP and transport ports of {@code nodeCount} nodes are now reserved. */
  synchronized boolean tryReservePorts(int basePort, int nodeCount) {
    try {
      if (!tryLockRange(basePort, nodeCount)) {
        return false;
      }
      if (!tryLockRange(basePort + TRANSPORT_PORT_OFFSET, nodeCount)) {
        locks.removeLast().release();
        return false;
      }
      while (locks.size() > MAX_LOCK_COUNT) {
        locks.removeFirst().release();
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean tryLockRange(int firstPort, int portCount) throws IOException {
    try {
      FileLock lock = channel.tryLock(firstPort, portCount, /* shared= */ false);
      return lock != null && locks.add(lock);
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}
