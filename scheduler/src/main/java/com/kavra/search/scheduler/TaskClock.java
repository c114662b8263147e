package com.kavra.search.scheduler;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The times by which tasks are scheduled. */
interface TaskClock {
  TaskClock SYSTEM =
      new TaskClock() {
        private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

        @Override
        public long getMonotonicNanos() {
          return System.nanoTime();
        }

        @Override
        public long getThreadCpuNanos() {
          return threads.getCurrentThreadCpuTime();
        }
      };

  long getMonotonicNanos();

  /** Returns the CPU time of the calling thread, with a system call. */
  long getThreadCpuNanos();
}
