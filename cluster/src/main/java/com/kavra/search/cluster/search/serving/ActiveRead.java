package com.kavra.search.cluster.search.serving;

import com.kavra.search.cluster.search.protocol.ReadTiming;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.TimeSlice;
import com.kavra.search.scheduler.memory.MemoryAccount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One sub-request on the node that serves it, and the snapshots that it holds.
 *
 * <p>The read has one reference while it is open and one for each phase in progress. Closing it
 * cancels its tasks, and the snapshots are released when the last of those has stopped.
 * Thread-safe.
 */
public final class ActiveRead {
  private final Scheduler scheduler;
  private final WorkerProgress workerProgress;
  private final SerialExecutor clock;
  private final long arrivalNanos;
  private final AtomicLong queueNanos = new AtomicLong();
  private final long searchId;
  private final boolean hasLocalCoordinator;
  private final IndexId indexId;
  private final MemoryAccount memoryAccount;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final AtomicBoolean closed = new AtomicBoolean();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  /** Filled once, by the thread that passed the barriers and before any task is submitted. */
  private final List<ShardView> views = new ArrayList<>(1);

  private volatile boolean coverComplete;
  private volatile long barrierNanos;
  private volatile int lastFinishedViewIndex;
  private volatile boolean hasFinishedPhase;
  private final TaskTraits traits;
  private final long deadlineNanos;
  private volatile long expiryNanos;
  private volatile boolean hasAllViews;
  private volatile @Nullable Pin pin;

  /** Keeps the snapshots for {@code lease} after the reply, for a follow-up that needs them. */
  record Pin(Duration lease, Object context) {}

  /** What each {@link SearchTask} of the read tells the scheduler. */
  record TaskTraits(int shape, boolean toleratesQueueing, boolean precedesQuery) {}

  ActiveRead(
      Scheduler scheduler,
      WorkerProgress workerProgress,
      SerialExecutor clock,
      long searchId,
      boolean hasLocalCoordinator,
      IndexId indexId,
      TaskTraits traits,
      long timeoutNanos) {
    this.traits = traits;
    this.clock = clock;
    this.arrivalNanos = clock.getMonotonicNanos();
    this.scheduler = scheduler;
    this.workerProgress = workerProgress;
    this.searchId = searchId;
    this.indexId = indexId;
    this.memoryAccount = scheduler.getMemoryBudget().openAccount();
    memoryAccount.joinGroup(searchId);
    this.hasLocalCoordinator = hasLocalCoordinator;
    this.deadlineNanos = arrivalNanos + timeoutNanos;
    this.expiryNanos = deadlineNanos;
  }

  public IndexId getIndexId() {
    return indexId;
  }

  /** Returns this node's monotonic time when the request arrived. */
  public long getArrivalNanos() {
    return arrivalNanos;
  }

  public List<ShardView> getViews() {
    return views;
  }

  /** Returns whether the views cover everything that was requested, with nothing to follow up. */
  public boolean isCoverComplete() {
    return coverComplete;
  }

  /** Returns whether the coordinator no longer waits, or another task of the read has failed. */
  public boolean isCancelled() {
    return closed.get() || firstFailure.get() != null;
  }

  /** Throws a 503 if the read was closed. For work that is no task of the scheduler. */
  public void checkOpen() {
    if (closed.get()) {
      throw createClosedException();
    }
  }

  /** Asks that the snapshots outlive the reply by {@code lease}. Follow-ups get {@code context}. */
  public void pinSnapshots(Duration lease, Object context) {
    pin = new Pin(lease, context);
  }

  /** Returns the memory that finished tasks have reserved, except {@code retainedBytes}. */
  public void releaseMemoryBeyond(long retainedBytes) {
    memoryAccount.release(Math.max(0, memoryAccount.getReservedBytes() - retainedBytes));
  }

  /**
   * Returns the memory of a reply to the budget if the coordinator is this node. That reserves the
   * same objects, and holds them at least as long as this read.
   */
  public void releaseLocalReply(LongSupplier replyBytes) {
    if (hasLocalCoordinator) {
      memoryAccount.release(replyBytes.getAsLong());
    }
  }

  /** Runs the task that {@code taskFactory} creates, on the worker that {@code view} prefers. */
  public <T> CompletableFuture<T> submitTask(
      ShardView view, SearchClass searchClass, Supplier<ResumableTask<T>> taskFactory) {
    Task<T> task = new Task<>(taskFactory, searchClass == SearchClass.SIMPLE);
    if (task.isSimple) {
      workerProgress.recordSubmission(task.submitNanos);
    }
    scheduler.submit(task, searchClass, view.shardId().value());
    return task.result;
  }

  /** Runs a task for each view, by its index. If one fails, the rest are cancelled and awaited. */
  public <T> CompletableFuture<List<T>> submitTaskForEachView(
      SearchClass searchClass, IntFunction<ResumableTask<T>> taskFactory) {
    List<CompletableFuture<T>> results = new ArrayList<>(views.size());
    for (int i = 0; i < views.size(); i++) {
      int viewIndex = i;
      results.add(
          submitTask(views.get(i), searchClass, () -> taskFactory.apply(viewIndex))
              .whenComplete((_, _) -> lastFinishedViewIndex = viewIndex));
    }
    return Futures.collectAll(results).whenComplete((_, _) -> hasFinishedPhase = true);
  }

  long getSearchId() {
    return searchId;
  }

  void addView(ShardView view) {
    views.add(view);
  }

  /** Records that the barriers have passed and all views have been added. */
  void finishViews(boolean isCoverComplete) {
    coverComplete = isCoverComplete;
    hasAllViews = true;
    barrierNanos = clock.getMonotonicNanos() - arrivalNanos;
  }

  /** Returns the views, or none until all have been added. For any thread. */
  List<ShardView> getFinishedViews() {
    return hasAllViews ? views : List.of();
  }

  ReadTiming computeTiming(long nowNanos) {
    return new ReadTiming(
        barrierNanos,
        queueNanos.get(),
        nowNanos - arrivalNanos - barrierNanos - queueNanos.get(),
        views.isEmpty() ? null : views.get(lastFinishedViewIndex).shardId());
  }

  /**
   * Returns whether a phase is in progress, as opposed to the barrier or the wait for a follow-up.
   */
  boolean isWorking() {
    return referenceCount.get() > 1;
  }

  @Nullable Pin getPin() {
    return pin;
  }

  /** No lease outlasts the deadline of the read. */
  void setExpiryNanos(long newExpiryNanos) {
    expiryNanos = newExpiryNanos - deadlineNanos < 0 ? newExpiryNanos : deadlineNanos;
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - expiryNanos >= 0;
  }

  /** Adds a reference for a phase. Returns false if the snapshots may have been released. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      views.forEach(view -> view.snapshot().release());
      memoryAccount.close();
    }
  }

  void close() {
    if (closed.compareAndSet(false, true)) {
      release();
    }
  }

  static KavraException createClosedException() {
    return new KavraException(ErrorType.UNAVAILABLE, "the read was cancelled or has expired");
  }

  private final class Task<T> implements SearchTask {
    private final Supplier<ResumableTask<T>> taskFactory;
    private final boolean isSimple;
    private final boolean isFollowUp = pin != null || hasFinishedPhase;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final long submitNanos = clock.getMonotonicNanos();
    private @Nullable ResumableTask<T> task;
    private @Nullable T value;

    Task(Supplier<ResumableTask<T>> taskFactory, boolean isSimple) {
      this.isSimple = isSimple;
      this.taskFactory = taskFactory;
    }

    @Override
    public boolean runSlice(TimeSlice slice) {
      if (task == null) {
        recordDequeue();
        queueNanos.accumulateAndGet(clock.getMonotonicNanos() - submitNanos, Math::max);
        task = taskFactory.get();
      }
      if (!task.run(slice)) {
        return false;
      }
      value = task.getResult();
      return true;
    }

    @Override
    public void complete() {
      result.complete(value);
    }

    @Override
    public void abort(Throwable cause) {
      if (task == null) {
        recordDequeue();
      }
      // Tasks that were cancelled by a sibling's failure report that failure.
      firstFailure.compareAndSet(null, closed.get() ? createClosedException() : cause);
      result.completeExceptionally(firstFailure.get());
    }

    private void recordDequeue() {
      if (isSimple) {
        workerProgress.recordDequeue();
      }
    }

    @Override
    public int computeShape() {
      return traits.shape();
    }

    @Override
    public Object getSearchKey() {
      return searchId;
    }

    @Override
    public boolean isFollowUp() {
      return isFollowUp;
    }

    @Override
    public boolean toleratesQueueing() {
      return traits.toleratesQueueing();
    }

    @Override
    public boolean precedesQuery() {
      return traits.precedesQuery();
    }

    @Override
    public long getTimeoutNanos() {
      return deadlineNanos - submitNanos;
    }

    @Override
    public boolean isCancelled() {
      return ActiveRead.this.isCancelled();
    }

    @Override
    public MemoryAccount getMemoryAccount() {
      return memoryAccount;
    }
  }
}
