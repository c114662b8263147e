package com.kavra.search.scheduler;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A daemon thread that raises its own nice value. Any thread that it starts inherits that value and
 * cannot lower it again, so it must never start a thread that serves requests.
 */
final class LowPriorityThread extends Thread {
  private LowPriorityThread(Runnable body, String name) {
    super(body, name);
    setDaemon(true);
  }

  /** Returns a factory of threads named {@code namePrefix} plus a number. */
  static ThreadFactory createFactory(String namePrefix, int niceValue) {
    AtomicInteger nextNumber = new AtomicInteger();
    return body ->
        new LowPriorityThread(
            () -> {
              KernelPriority.setNiceValue(niceValue);
              body.run();
            },
            namePrefix + nextNumber.getAndIncrement());
  }

  static boolean isCurrentThread() {
    return Thread.currentThread() instanceof LowPriorityThread;
  }
}
