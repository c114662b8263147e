package com.kavra.search.server.http.admission;

import com.kavra.search.scheduler.KernelPriority;
import com.kavra.search.server.http.RequestHead;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/** The threads that parse and render writes outside the event loops, by class. Thread-safe. */
public final class WriteExecutors implements AutoCloseable {
  /**
   * The coordinator limits every bulk request with a body of this length, by pacing or an
   * allowance.
   */
  private static final int MIN_BATCH_BULK_BYTES = 128 << 10;

  /** A shorter body may be that of a live feed, whose parsing must not wait for searches. */
  private static final int MIN_LOW_PRIORITY_BYTES = 512 << 10;

  private static final int MIN_BATCH_DOCUMENT_BYTES = 1 << 20;

  private final LargeWriteExecutor ordinaryExecutor;
  private final LargeWriteExecutor batchExecutor;
  private final LargeWriteExecutor slowExecutor;

  public WriteExecutors(int threadCount) {
    ThreadFactory threadFactory = new DefaultThreadFactory("http-large", /* daemon= */ true);
    ordinaryExecutor = new LargeWriteExecutor(threadCount, threadFactory);
    slowExecutor = new LargeWriteExecutor(threadCount, threadFactory);
    batchExecutor =
        new LargeWriteExecutor(
            threadCount, KernelPriority.BACKGROUND.createThreadFactory("http-batch-"));
  }

  static boolean isBatch(RequestHead head, long bodyLength) {
    boolean isBulk = head.endpoint().template().contains("_bulk");
    return bodyLength >= (isBulk ? MIN_BATCH_BULK_BYTES : MIN_BATCH_DOCUMENT_BYTES);
  }

  /** Returns the executor for a request whose body has {@code bodyLength}. */
  public LargeWriteExecutor getExecutor(RequestHead head, long bodyLength) {
    return bodyLength >= MIN_LOW_PRIORITY_BYTES && isBatch(head, bodyLength)
        ? batchExecutor
        : ordinaryExecutor;
  }

  /** Returns the executor that validates writes under a costly mapping. It may throw a 429. */
  public Executor getSlowExecutor() {
    return slowExecutor::executeOrRefuse;
  }

  @Override
  public void close() {
    ordinaryExecutor.close();
    batchExecutor.close();
    slowExecutor.close();
  }
}
