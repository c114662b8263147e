package com.kavra.search.scheduler.workers;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The times by which tasks are scheduled. */
interface TaskClock {
  TaskClock SYSTEM =
      new TaskClock() {
        private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        private final CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();

        @Override
        public long getMonotonicNanos() {
          return System.nanoTime();
        }

        @Override
        public long getThreadCpuNanos() {
          return threads.getCurrentThreadCpuTime();
        }

        @Override
        public long getCompilationNanos() {
          return TimeUnit.MILLISECONDS.toNanos(compiler.getTotalCompilationTime());
        }
      };

  long getMonotonicNanos();

  /** Returns the CPU time of the calling thread, with a system call. */
  long getThreadCpuNanos();

  /** Returns the elapsed time of all JIT compilations that have finished. */
  long getCompilationNanos();

  /** Returns true at random, for one in {@code period} calls. */
  default boolean shouldSample(int period) {
    return ThreadLocalRandom.current().nextInt(period) == 0;
  }
}
