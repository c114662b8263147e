package com.kavra.search.scheduler;

/** How expensive searches are kept out of the way of simple ones. See journal/scheduler.md. */
public enum ExpensiveWorkMode {
  /** Expensive slices run on threads of their own, which the kernel gives a low weight. */
  LOW_PRIORITY_POOL,

  /**
   * Expensive slices run on the search workers whenever those have no simple search. This gives
   * scans about a quarter more CPU on dedicated cores. It is off on Linux because simple p99 is a
   * little worse there, and seven times worse when processes share cores. Use it where thread
   * priorities have no effect. See journal/scheduler.md.
   */
  COOPERATIVE
}
