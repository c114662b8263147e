package com.kavra.search.engine.storage.write;

import com.google.common.primitives.Ints;
import com.kavra.search.model.document.ParsedSize;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.scheduler.memory.HeapAccount;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.scheduler.memory.HeapReservation;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of the documents that all shards of this process read and parse at the same time.
 * Ordinary documents share an eighth of the heap, and large ones run one at a time. That only
 * delays a writer, and never changes an outcome. Immutable and thread-safe.
 */
public final class DocumentMemory {
  /** Guards the share of the heap that one document may take. Its holder waits for no permit. */
  private static final ReentrantLock LARGE_DOCUMENT_LOCK = new ReentrantLock(/* fair= */ true);

  private static final int SHARED_BYTES =
      Ints.saturatedCast(HeapAccounts.getCurrent().parsing.getMaxBytes());
  private static final Semaphore BYTE_PERMITS = new Semaphore(SHARED_BYTES, /* fair= */ true);

  /** A smaller document needs no permit. Its estimate assumes a value for every two bytes. */
  private static final int MIN_RESERVED_BYTES = 512 << 10;

  /** A stored source is read, decompressed, patched, parsed into strings, encoded and buffered. */
  private static final int SOURCE_COPY_COUNT = 5;

  private final ParsedSize parsedSize;

  DocumentMemory(Mapping mapping) {
    parsedSize = ParsedSize.forMapping(mapping);
  }

  /**
   * Waits for the heap to read and parse {@code jsonBytes}, and holds it during {@code step}. Not
   * reentrant.
   */
  <T extends @Nullable Object> T callWithMemory(long jsonBytes, Supplier<T> step) {
    // A script can turn a large document into a small one within one write.
    if (isLarge(jsonBytes) || LARGE_DOCUMENT_LOCK.isHeldByCurrentThread()) {
      lockLargeDocument();
      // The parsed size is a loose upper bound, so only the copies are worth a wait.
      try (var _ = HeapReservation.reserveUnconditionally(parsedSize.estimateMaxBytes(jsonBytes));
          var _ = HeapReservation.reserveAndAwaitBytes(SOURCE_COPY_COUNT * jsonBytes)) {
        return step.get();
      }
    }
    long heapBytes = estimateHeapBytes(jsonBytes);
    if (heapBytes < MIN_RESERVED_BYTES) {
      return step.get();
    }
    // On a full heap, a byte takes several permits.
    HeapAccount account = HeapAccounts.getCurrent().parsing;
    long limitBytes = Math.min(SHARED_BYTES, account.getLimitBytes());
    int permitCount = (int) (Math.min(heapBytes, limitBytes) * SHARED_BYTES / limitBytes);
    BYTE_PERMITS.acquireUninterruptibly(permitCount);
    account.addBytes(heapBytes);
    try {
      return step.get();
    } finally {
      account.addBytes(-heapBytes);
      BYTE_PERMITS.release(permitCount);
    }
  }

  void runWithMemory(long jsonBytes, Runnable step) {
    callWithMemory(
        jsonBytes,
        () -> {
          step.run();
          return true;
        });
  }

  /**
   * Waits until no other shard handles a large document. {@link #unlockLargeDocument} must follow.
   */
  @SuppressWarnings("LockNotBeforeTry")
  static void lockLargeDocument() {
    if (!LARGE_DOCUMENT_LOCK.isHeldByCurrentThread()) {
      LARGE_DOCUMENT_LOCK.lock();
    }
  }

  /**
   * Called after each write and the flush that it required, because a large document takes most of
   * its heap until that flush.
   */
  public static void unlockLargeDocument() {
    if (LARGE_DOCUMENT_LOCK.isHeldByCurrentThread()) {
      LARGE_DOCUMENT_LOCK.unlock();
    }
  }

  boolean isLarge(long jsonBytes) {
    return jsonBytes > DocumentPreparer.MAX_ORDINARY_JSON_BYTES
        || estimateHeapBytes(jsonBytes) > SHARED_BYTES;
  }

  private long estimateHeapBytes(long jsonBytes) {
    return SOURCE_COPY_COUNT * jsonBytes + parsedSize.estimateMaxBytes(jsonBytes);
  }
}
