package com.kavra.search.server.http.admission;

import com.kavra.search.scheduler.KernelPriority;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/** The threads that parse and render writes outside the event loops, by class. Thread-safe. */
public final class WriteExecutors implements AutoCloseable {
  /** The coordinator paces every request with a body of this length. */
  private static final int MIN_BATCH_BODY_BYTES = 128 << 10;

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

  static boolean isBatch(long bodyLength) {
    return bodyLength >= MIN_BATCH_BODY_BYTES;
  }

  /** Returns the executor for a request whose body has {@code bodyLength}. */
  public LargeWriteExecutor getExecutor(long bodyLength) {
    return isBatch(bodyLength) ? batchExecutor : ordinaryExecutor;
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
