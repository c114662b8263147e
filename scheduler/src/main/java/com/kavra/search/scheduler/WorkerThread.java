package com.kavra.search.scheduler;

import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread of a {@link WorkerPool}. If one of its steps overruns, the {@link OverrunMonitor}
 * <em>detaches</em> it: a new thread takes over the worker, and this one finishes the step at a low
 * priority and exits.
 */
public final class WorkerThread extends Thread {
  private static final long DETACHED = -2;
  private static final long UNMEASURED = -1;
  static final int POLLS_PER_MEASUREMENT = 256;
  static final long BYTES_PER_HEAP_CHECK = 1 << 20;
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** Finite, because a running thread may wait for a class that a suspended one initializes. */
  private static final long SUSPENSION_NANOS = Duration.ofMillis(100).toNanos();

  /** How long a suspended thread runs between two sleeps. 96 of them use a tenth of a core. */
  private static final long SUSPENDED_RUN_NANOS = 100_000;

  private final KernelPriority priority;
  private final Consumer<WorkerThread> body;

  /** Odd during a step, even between steps, or {@link #DETACHED}. */
  private final AtomicLong stepNumber = new AtomicLong();

  private volatile long stepStartNanos = System.nanoTime();
  private volatile int kernelThreadId;
  private volatile boolean isCheckRequested;
  private volatile boolean isSuspended;
  private volatile Runnable pacer = () -> {};
  private volatile @Nullable KavraException evictionError;

  /** Written only by this thread. */
  private volatile @Nullable SearchTask runningTask;

  /** Confined to this thread. */
  private long lastResumeNanos = System.nanoTime();

  /** Confined to this thread. */
  private BooleanSupplier stepCancellation = () -> false;

  /** Set during {@link CurrentTask#callAsSharedWork}. Confined to this thread. */
  private @Nullable MemoryAccount sharedWorkAccount;

  /** What the thread had allocated at the last check of this slice. Confined to this thread. */
  private long lastAllocatedBytes = UNMEASURED;

  /** The polls since the last measurement of the allocation. Confined to this thread. */
  private int pollCount;

  public WorkerThread(String name, KernelPriority priority, Consumer<WorkerThread> body) {
    super(name);
    this.priority = priority;
    this.body = body;
    setDaemon(true);
  }

  @Override
  public void run() {
    priority.applyToCurrentThread();
    kernelThreadId = KernelPriority.getCurrentThreadId();
    body.accept(this);
  }

  /** Returns the number of the step that starts. */
  public long beginStep() {
    stepStartNanos = System.nanoTime();
    return stepNumber.incrementAndGet();
  }

  /** Returns false if the thread was detached during the step with {@code number}. */
  public boolean endStep(long number) {
    return stepNumber.compareAndSet(number, number + 1);
  }

  /** Returns a number that is odd during a step, and grows with each. */
  public long getStepNumber() {
    return stepNumber.get();
  }

  /** Returns how long the step in progress has lasted, or 0 between steps. */
  public long getStepAgeNanos(long nowNanos) {
    return getStepNumber() % 2 == 0 ? 0 : nowNanos - stepStartNanos;
  }

  /** Returns whether the thread is between steps, and has started none after {@code startNanos}. */
  public boolean isIdleSince(long startNanos) {
    return getStepNumber() % 2 == 0 && stepStartNanos - startNanos < 0;
  }

  /** Detaches the thread unless the step with {@code number} has ended. */
  public boolean tryDetach(long number, Runnable newPacer) {
    if (!stepNumber.compareAndSet(number, DETACHED)) {
      return false;
    }
    pacer = newPacer;
    if (priority.compareTo(KernelPriority.BATCH) < 0) {
      KernelPriority.BATCH.applyToThread(kernelThreadId);
    }
    return true;
  }

  boolean isDetached() {
    return stepNumber.getOpaque() == DETACHED;
  }

  /** Makes the next {@link CurrentTask#pollPreemption} of this detached thread throw. */
  public void evictTask(KavraException error) {
    evictionError = error;
    LockSupport.unpark(this);
  }

  /**
   * Makes the next poll of this detached thread throw if the heap is full. Its polls sleep while
   * {@code shouldSuspend}.
   */
  public void requestCheck(boolean shouldSuspend) {
    if (isSuspended && !shouldSuspend) {
      LockSupport.unpark(this);
    }
    isSuspended = shouldSuspend;
    isCheckRequested = true;
  }

  /** Returns whether the thread has not polled since the last {@link #requestCheck}. */
  public boolean isCheckRequested() {
    return isCheckRequested;
  }

  /** Returns the {@link SearchTask#getSearchKey} of the running task, or null between slices. */
  public @Nullable Object findSearchKey() {
    SearchTask task = runningTask;
    return task == null ? null : task.getSearchKey();
  }

  boolean isRunningTask() {
    return runningTask != null;
  }

  public boolean isEvicted() {
    return evictionError != null;
  }

  void setStepCancellation(BooleanSupplier isCancelled) {
    stepCancellation = isCancelled;
  }

  void yieldToScheduler() {
    if (runningTask == null) {
      return;
    }
    if (sharedWorkAccount != null) {
      isCheckRequested = false;
      return;
    }
    KavraException error = evictionError;
    if (error != null) {
      // A resource that polls while it closes must not throw the same instance again.
      throw new KavraException(error.getType(), error.getMessage());
    }
    if (runningTask.isCancelled() || stepCancellation.getAsBoolean()) {
      throw new CancellationException("the search was cancelled");
    }
    if (isSuspended && System.nanoTime() - lastResumeNanos > SUSPENDED_RUN_NANOS) {
      LockSupport.parkNanos(SUSPENSION_NANOS);
      lastResumeNanos = System.nanoTime();
    }
    if (isCheckRequested) {
      isCheckRequested = false;
      CurrentTask.checkHeap();
    }
    pacer.run();
  }

  /** Returns the account that {@link CurrentTask} charges. */
  @Nullable MemoryAccount findMemoryAccount() {
    return sharedWorkAccount != null || runningTask == null
        ? sharedWorkAccount
        : runningTask.getMemoryAccount();
  }

  /** Returns whether {@link #checkAllocationIfDue} has work. */
  boolean countPoll() {
    return ++pollCount >= POLLS_PER_MEASUREMENT;
  }

  /** Checks the heap after each megabyte, since a busy machine may delay the monitor's request. */
  void checkAllocationIfDue() {
    if (pollCount < POLLS_PER_MEASUREMENT) {
      return;
    }
    pollCount = 0;
    if (runningTask == null || isInSharedWork()) {
      return;
    }
    if (lastAllocatedBytes == UNMEASURED) {
      recordAllocation();
    } else if (THREADS.getCurrentThreadAllocatedBytes() - lastAllocatedBytes
        > BYTES_PER_HEAP_CHECK) {
      CurrentTask.checkHeap();
    }
  }

  /** Charges the running task for the allocation since the previous call in this slice. */
  void recordAllocation() {
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    MemoryAccount account = findMemoryAccount();
    if (account != null && lastAllocatedBytes != UNMEASURED) {
      account.recordAllocation(allocatedBytes - lastAllocatedBytes);
    }
    lastAllocatedBytes = allocatedBytes;
  }

  boolean isInSharedWork() {
    return sharedWorkAccount != null;
  }

  void setSharedWorkAccount(@Nullable MemoryAccount account) {
    sharedWorkAccount = account;
  }

  /** Makes {@code task} the {@link CurrentTask} of the calling thread, if that is a worker. */
  public static void setRunningTask(@Nullable SearchTask task) {
    if (Thread.currentThread() instanceof WorkerThread thread) {
      if (thread.lastAllocatedBytes != UNMEASURED) {
        thread.recordAllocation();
        thread.lastAllocatedBytes = UNMEASURED;
      }
      thread.runningTask = task;
    }
  }
}
