package com.kavra.search.replication.simulated;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A seeded event loop with a virtual clock. Everything in a simulation runs on the thread that
 * calls the {@code run} methods, so a seed determines the whole execution. An exception that
 * escapes a task escapes those methods too.
 */
public final class Simulator {
  /** A task that is due at a virtual time. */
  static final class Event implements Comparable<Event> {
    private final long timeNanos;
    private final long sequence;
    private final SimulatedProcess process;
    private Runnable task;

    private Event(long timeNanos, long sequence, SimulatedProcess process, Runnable task) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.process = process;
      this.task = task;
    }

    void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SimulatedProcess driver;
  private SimulatedProcess currentProcess;
  private long nowNanos;
  private long scheduledEventCount;

  public Simulator(long seed) {
    random = new SplittableRandom(seed);
    driver = startProcess("driver");
    currentProcess = driver;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  /** Differs between two runs of one seed if anything in them was not deterministic. */
  public long getScheduledEventCount() {
    return scheduledEventCount;
  }

  public SimulatedProcess startProcess(String name) {
    return new SimulatedProcess(this, name);
  }

  /** Runs {@code task} outside every node, so that no fault affects it. */
  public void schedule(Duration delay, Runnable task) {
    scheduleEvent(nowNanos + delay.toNanos(), driver, task);
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds, and returns false if {@code timeout} elapsed first. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      Event event = events.remove();
      nowNanos = Math.max(nowNanos, event.timeNanos);
      if (event.task != null && event.process.admitEvent(event)) {
        runTask(event.process, event.task);
      }
    }
    return true;
  }

  /** Runs until {@code condition} holds, and fails if that takes over a simulated minute. */
  public void waitUntil(BooleanSupplier condition) {
    if (!runUntil(condition, DEFAULT_TIMEOUT)) {
      throw new AssertionError("the condition did not hold within " + DEFAULT_TIMEOUT);
    }
  }

  /** Runs until {@code future} is done, then returns or throws like its {@code join}. */
  public <T> T waitFor(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return future.join();
  }

  /** Returns a duration up to {@code max}, with short ones far more likely. */
  public long drawSkewedNanos(Duration max) {
    double fraction = random.nextDouble();
    return (long) (max.toNanos() * fraction * fraction * fraction * fraction);
  }

  /** Returns the process whose task is running. */
  public SimulatedProcess getCurrentProcess() {
    return currentProcess;
  }

  void runTask(SimulatedProcess process, Runnable task) {
    currentProcess = process;
    task.run();
    currentProcess = driver;
  }

  Event scheduleEvent(long timeNanos, SimulatedProcess process, Runnable task) {
    Event event = new Event(timeNanos, scheduledEventCount++, process, task);
    events.add(event);
    return event;
  }

  /** Puts back an event that a pause held. It keeps its order among the others. */
  void resumeEvent(Event event) {
    events.add(event);
  }
}
