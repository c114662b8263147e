package com.kavra.search.replication.simulated;

import com.kavra.search.replication.simulated.Simulator.Event;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.SerialExecutor.ScheduledTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * One run of a node's process: its executors, its clocks, and whether it is running, paused or
 * crashed. A task is atomic, so a crash falls between two tasks and loses those that are queued.
 */
public final class SimulatedProcess {
  private static final long EPOCH_START_MILLIS = 1_800_000_000_000L;

  private final Simulator simulator;
  private final String name;

  /** Monotonic clocks have an arbitrary origin, which may be negative. */
  private long monotonicOffsetNanos;

  private final List<Event> heldEvents = new ArrayList<>();
  private final List<Runnable> crashListeners = new ArrayList<>();
  private final List<Runnable> blockedFileTasks = new ArrayList<>();
  private Duration maxTaskDelay = Duration.ofNanos(200_000);
  private Duration minDiskDelay = Duration.ZERO;
  private Duration maxDiskDelay = Duration.ofMillis(3);
  private long wallClockOffsetMillis;
  private boolean isPaused;
  private boolean isDiskBlocked;
  private boolean isCrashed;

  SimulatedProcess(Simulator simulator, String name) {
    this.simulator = simulator;
    this.name = name;
    this.monotonicOffsetNanos = simulator.getRandom().nextLong(-1L << 50, 1L << 50);
  }

  /** Returns a new executor that stands for one thread. */
  public SerialExecutor createSerialExecutor() {
    return new SimulatedExecutor();
  }

  /** Returns an executor that stands for a pool of threads doing file I/O, in any order. */
  public Executor getFileExecutor() {
    return task -> {
      if (isDiskBlocked) {
        blockedFileTasks.add(task);
      } else {
        scheduleTask(minDiskDelay.toNanos() + simulator.drawSkewedNanos(maxDiskDelay), task);
      }
    };
  }

  /** Holds back every later file operation until {@link #resume}. */
  public void blockDisk() {
    isDiskBlocked = true;
  }

  /** Returns an executor that stands for a pool of threads doing computation, in any order. */
  public Executor getWorkerExecutor() {
    return task -> scheduleTask(simulator.drawSkewedNanos(maxTaskDelay), task);
  }

  /** Makes an executor from {@link #createSerialExecutor} discard the tasks that are not due. */
  public void shutDownExecutor(SerialExecutor executor) {
    ((SimulatedExecutor) executor).isShutDown = true;
  }

  /** Sets how long a task may wait for its thread. */
  public void setMaxTaskDelay(Duration delay) {
    maxTaskDelay = delay;
  }

  public void setMinDiskDelay(Duration delay) {
    minDiskDelay = delay;
  }

  /** Sets the most that a file operation takes beyond the minimum. */
  public void setMaxDiskDelay(Duration delay) {
    maxDiskDelay = delay;
  }

  /** Makes the running task appear to take {@code duration}. */
  public void advanceMonotonicClock(Duration duration) {
    monotonicOffsetNanos += duration.toNanos();
  }

  public void shiftWallClock(Duration offset) {
    wallClockOffsetMillis += offset.toMillis();
  }

  public void pause() {
    isPaused = true;
  }

  /**
   * Pauses the process, and returns the action that resumes it with its monotonic clock as it was.
   */
  public Runnable suspendMachine() {
    long startNanos = simulator.getNowNanos();
    pause();
    return () -> {
      monotonicOffsetNanos -= simulator.getNowNanos() - startNanos;
      resume();
    };
  }

  public void resume() {
    isPaused = false;
    isDiskBlocked = false;
    blockedFileTasks.forEach(getFileExecutor()::execute);
    blockedFileTasks.clear();
    heldEvents.forEach(simulator::resumeEvent);
    heldEvents.clear();
  }

  public void crash() {
    isCrashed = true;
    heldEvents.clear();
    crashListeners.forEach(Runnable::run);
    crashListeners.clear();
  }

  public boolean isDiskBlocked() {
    return isDiskBlocked;
  }

  public boolean isCrashed() {
    return isCrashed;
  }

  public boolean isRunning() {
    return !isCrashed && !isPaused;
  }

  @Override
  public String toString() {
    return name;
  }

  void addCrashListener(Runnable listener) {
    crashListeners.add(listener);
  }

  Event scheduleTask(long delayNanos, Runnable task) {
    return simulator.scheduleEvent(simulator.getNowNanos() + delayNanos, this, task);
  }

  void runOrSchedule(Runnable task) {
    if (isRunning()) {
      simulator.runTask(this, task);
    } else {
      scheduleTask(0, task);
    }
  }

  /** Returns whether {@code event} may run now. If the process is paused, keeps it for later. */
  boolean admitEvent(Event event) {
    if (isPaused && !isCrashed) {
      heldEvents.add(event);
    }
    return isRunning();
  }

  private final class SimulatedExecutor implements SerialExecutor {
    private long lastTaskNanos;
    private boolean isShutDown;

    @Override
    public void execute(Runnable task) {
      if (isShutDown) {
        return;
      }
      long earliestNanos = simulator.getNowNanos() + simulator.drawSkewedNanos(maxTaskDelay);
      lastTaskNanos = Math.max(lastTaskNanos, earliestNanos);
      simulator.scheduleEvent(lastTaskNanos, SimulatedProcess.this, task);
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
      long dueNanos = Math.max(lastTaskNanos, simulator.getNowNanos() + delay.toNanos());
      Runnable guardedTask =
          () -> {
            if (!isShutDown) {
              task.run();
            }
          };
      return simulator.scheduleEvent(dueNanos, SimulatedProcess.this, guardedTask)::cancel;
    }

    @Override
    public long getMonotonicNanos() {
      return simulator.getNowNanos() + monotonicOffsetNanos;
    }

    @Override
    public long getEpochMillis() {
      return EPOCH_START_MILLIS + simulator.getNowNanos() / 1_000_000 + wallClockOffsetMillis;
    }
  }
}
