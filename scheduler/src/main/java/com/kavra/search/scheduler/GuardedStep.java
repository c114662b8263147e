package com.kavra.search.scheduler;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.memory.AllocationGuard;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives work outside the search workers the backstops of a search: it gets 429 at an array that the
 * heap has no room for, and at a {@link CurrentTask#pollPreemption} if it fills the heap. The step
 * must be free to fail at any point, so no code of a state machine may run in it.
 */
public final class GuardedStep {
  private static final Logger LOGGER = LoggerFactory.getLogger(GuardedStep.class);
  private static final ScopedValue<GuardedStep> CURRENT = ScopedValue.newInstance();
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private int pollCount;
  private long lastAllocatedBytes;

  /** Created at the first measurement, which most steps do not reach. */
  private @Nullable AllocationGuard guard;

  private GuardedStep() {}

  /** Returns the result of {@code step}, or throws a 429. */
  public static <T extends @Nullable Object> T callStep(Supplier<T> step) {
    try {
      return ScopedValue.where(CURRENT, new GuardedStep()).call(step::get);
    } catch (OutOfMemoryError e) {
      throw createRefusal(e);
    }
  }

  /** Like {@link #callStep}, without a result. */
  public static void runStep(Runnable step) {
    callStep(
        () -> {
          step.run();
          return true;
        });
  }

  /** Logs the allocation that lacked a reservation, and returns the 429 for its request. */
  public static KavraException createRefusal(OutOfMemoryError error) {
    LOGGER.warn("A request needed more memory than the node has free", error);
    return ErrorType.BUSY.createException(
        "the request needs more memory than the node has free; retry later, or send a smaller request");
  }

  static boolean isRunning() {
    return CURRENT.isBound();
  }

  /** Throws a 429 if the calling thread runs a step that fills the heap. */
  static void checkAllocationIfDue() {
    if (CURRENT.isBound()) {
      GuardedStep step = CURRENT.get();
      if (++step.pollCount % WorkerThread.POLLS_PER_MEASUREMENT == 0) {
        step.checkAllocation();
      }
    }
  }

  private void checkAllocation() {
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    if (guard == null) {
      guard = new AllocationGuard(HeapAccounts.getCurrent());
      lastAllocatedBytes = allocatedBytes;
    } else if (allocatedBytes - lastAllocatedBytes > WorkerThread.BYTES_PER_HEAP_CHECK) {
      guard.recordAllocation(allocatedBytes - lastAllocatedBytes);
      lastAllocatedBytes = allocatedBytes;
      guard.checkGrowth(/* reservedBytes= */ 0);
    }
  }
}
