package com.kavra.search.scheduler;

import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.memory.MemoryAccount;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Charges memory and CPU time to the {@link SearchTask} whose slice the calling thread runs (I12).
 * Outside a slice of a {@link CoreScheduler}, every method does nothing, except that a poll ends an
 * expired {@link InlineStep}, or a {@link GuardedStep} that fills the heap.
 */
public final class CurrentTask {
  private CurrentTask() {}

  /**
   * Reserves memory until the task's request ends on this node. Call it before allocating anything
   * whose size depends on the request or on documents.
   *
   * @throws KavraException as {@link MemoryAccount#reserve} does
   */
  public static void reserveMemory(long byteCount) {
    MemoryAccount account = findMemoryAccount();
    if (account != null) {
      try {
        account.reserve(byteCount);
      } catch (KavraException e) {
        throwUnlessInitializingClass(e);
      }
    }
  }

  /** Returns reserved memory before the request ends. */
  public static void releaseMemory(long byteCount) {
    MemoryAccount account = findMemoryAccount();
    if (account != null) {
      account.release(byteCount);
    }
  }

  /**
   * Lets the scheduler pause or end a task that has overrun its {@link TimeSlice}. Call it, holding
   * no lock, in each loop whose length depends on the request or on a document and that cannot
   * return to the scheduler. Within the slice it costs about a nanosecond.
   *
   * @throws CancellationException if the task was cancelled or its deadline has passed
   * @throws KavraException a 429 if the scheduler has evicted the task, or it fills the heap
   */
  public static void pollPreemption() {
    if (!(Thread.currentThread() instanceof WorkerThread thread)) {
      if (InlineStep.isExpired()) {
        throwUnlessInitializingClass(new InlineStep.WorkerRequiredException());
      }
      try {
        GuardedStep.checkAllocationIfDue();
      } catch (KavraException e) {
        throwUnlessInitializingClass(e);
      }
    } else if (thread.countPoll() || thread.isDetached()) {
      try {
        thread.checkAllocationIfDue();
        if (thread.isDetached()) {
          thread.yieldToScheduler();
        }
      } catch (KavraException | CancellationException e) {
        throwUnlessInitializingClass(e);
      }
    }
  }

  /** Calls {@code step}, whose polls also throw once {@code isCancelled} holds. */
  public static <T> T callCancellably(BooleanSupplier isCancelled, Supplier<T> step) {
    if (!(Thread.currentThread() instanceof WorkerThread thread)) {
      return step.get();
    }
    thread.setStepCancellation(isCancelled);
    try {
      return step.get();
    } finally {
      thread.setStepCancellation(() -> false);
    }
  }

  /**
   * Calls {@code step}, for whose result other tasks wait. Its polls neither pause nor end it, and
   * it reserves from a separate budget, until it returns. The size of the result stays reserved
   * there until the request ends, since the task may hold it for longer than the cache does.
   */
  public static <T> T callAsSharedWork(Supplier<T> step, ToLongFunction<T> sizeFunction) {
    MemoryAccount outerAccount = findMemoryAccount();
    if (outerAccount == null
        || !(Thread.currentThread() instanceof WorkerThread thread)
        || thread.isInSharedWork()) {
      return step.get();
    }
    try (MemoryAccount account = outerAccount.getBudget().openSharedWorkAccount(outerAccount)) {
      thread.setSharedWorkAccount(account);
      T result = step.get();
      outerAccount.retainSharedResult(sizeFunction.applyAsLong(result));
      return result;
    } catch (OutOfMemoryError e) {
      throw GuardedStep.createRefusal(e);
    } finally {
      thread.setSharedWorkAccount(null);
    }
  }

  /** Returns whether the calling thread runs a task that reserves from {@code account}. */
  public static boolean isChargedTo(MemoryAccount account) {
    return account.equals(findMemoryAccount());
  }

  /** Ends the task as {@link MemoryAccount#checkHeap} does, whatever the task has reserved. */
  public static void checkHeap() {
    MemoryAccount account = findMemoryAccount();
    if (account != null && Thread.currentThread() instanceof WorkerThread thread) {
      thread.recordAllocation();
      account.checkHeap();
    }
  }

  /**
   * Returns whether an {@link OutOfMemoryError} on the calling thread would fail only a request.
   */
  static boolean mayFailAllocation() {
    boolean isRequest =
        GuardedStep.isRunning()
            || (Thread.currentThread() instanceof WorkerThread thread && thread.isRunningTask());
    return isRequest && !isInitializingClass();
  }

  /**
   * An exception that leaves a static initializer makes its class unusable until the process ends.
   * A task that was to stop does so at its next check.
   */
  private static void throwUnlessInitializingClass(RuntimeException failure) {
    if (!isInitializingClass()) {
      throw failure;
    }
  }

  private static boolean isInitializingClass() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
  }

  private static @Nullable MemoryAccount findMemoryAccount() {
    return Thread.currentThread() instanceof WorkerThread thread
        ? thread.findMemoryAccount()
        : null;
  }
}
