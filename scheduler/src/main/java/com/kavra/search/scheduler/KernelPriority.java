package com.kavra.search.scheduler;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How the Linux scheduler treats a thread, from the highest priority to the lowest. {@link
 * Thread#setPriority} has no effect on Linux unless the JVM runs as root with a special flag.
 *
 * <p>A new thread inherits its creator's priority and may not raise it, so a thread must never
 * start one of a higher priority.
 */
public enum KernelPriority {
  /** Weight 1,024: the network, replication and shard writer threads. */
  NORMAL(0),

  /** Weight 335: a quarter of a core that it shares with a normal thread. */
  SEARCH(5),

  /** Weight 110: a quarter of a core that it shares with a search worker. */
  BACKGROUND(10),

  /**
   * The same weight in {@code SCHED_BATCH}, so that a waking thread preempts no other. With less
   * weight, other processes could keep a thread from its safepoint for most of a second.
   */
  BATCH(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(KernelPriority.class);
  private static final ThreadLocal<KernelPriority> CURRENT = ThreadLocal.withInitial(() -> NORMAL);

  private final int niceValue;

  KernelPriority(int niceValue) {
    this.niceValue = niceValue;
  }

  /** Returns whether a priority belongs to a thread. On other systems it is process-wide. */
  static boolean isSupported() {
    return System.getProperty("os.name", "").equals("Linux");
  }

  /** Returns the priority that the calling thread has asked for. */
  public static KernelPriority getCurrent() {
    return CURRENT.get();
  }

  /** Returns whether a thread started by the calling thread could have this priority. */
  public boolean isReachableFromCurrentThread() {
    boolean isDetached =
        Thread.currentThread() instanceof WorkerThread thread && thread.isDetached();
    return compareTo(getCurrent()) >= 0 && (!isDetached || compareTo(BATCH) >= 0);
  }

  /**
   * Returns a factory of daemon threads of this priority, named {@code namePrefix} and a number.
   */
  public ThreadFactory createThreadFactory(String namePrefix) {
    AtomicInteger nextNumber = new AtomicInteger();
    return body ->
        Thread.ofPlatform()
            .name(namePrefix + nextNumber.getAndIncrement())
            .daemon()
            .unstarted(
                () -> {
                  applyToCurrentThread();
                  body.run();
                });
  }

  void applyToCurrentThread() {
    CURRENT.set(this);
    applyToThread(0);
  }

  /** Returns the kernel's id of the calling thread, or 0 where priorities are not supported. */
  static int getCurrentThreadId() {
    try {
      return isSupported() ? (int) Libc.GET_THREAD_ID.invokeExact() : 0;
    } catch (Throwable e) {
      throw new IllegalStateException("gettid failed", e);
    }
  }

  /**
   * Lowers the thread with {@code kernelThreadId}, or the calling one for 0, to this priority. A
   * failure is logged, and leaves the thread at a higher priority than intended.
   */
  void applyToThread(int kernelThreadId) {
    if (this == NORMAL || !isSupported()) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int status =
          (int) Libc.SET_PRIORITY.invokeExact(Libc.PRIO_PROCESS, kernelThreadId, niceValue);
      if (this == BATCH) {
        status =
            (int)
                Libc.SET_SCHEDULER.invokeExact(
                    kernelThreadId, Libc.SCHED_BATCH, arena.allocate(JAVA_INT));
      }
      if (status != 0) {
        LOGGER.debug("The kernel refused priority {}; the process may have a lower one", this);
      }
    } catch (Throwable e) {
      LOGGER.warn("Cannot set kernel priority {}", this, e);
    }
  }
}
