package com.kavra.search.engine.leaf;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.IORunnable;

/**
 * Notices that a write or sync of a segment or checkpoint of this process does not return.
 * Thread-safe.
 */
public final class FileWriteMonitor {
  private static final long HANG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final Map<Thread, Long> START_NANOS_BY_THREAD = new ConcurrentHashMap<>();

  private FileWriteMonitor() {}

  public static boolean isWriteHung() {
    return isWriteHung(System.nanoTime());
  }

  static boolean isWriteHung(long nowNanos) {
    return START_NANOS_BY_THREAD.values().stream()
        .anyMatch(startNanos -> nowNanos - startNanos > HANG_TIMEOUT_NANOS);
  }

  static void runWrite(IORunnable write) throws IOException {
    START_NANOS_BY_THREAD.put(Thread.currentThread(), System.nanoTime());
    try {
      write.run();
    } finally {
      START_NANOS_BY_THREAD.remove(Thread.currentThread());
    }
  }
}
