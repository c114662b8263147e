package com.kavra.search.scheduler;

/** How expensive searches are kept out of the way of simple ones. See journal/scheduler.md. */
public enum ExpensiveWorkMode {
  /** Expensive slices run on threads of their own, which the kernel gives a low weight. */
  LOW_PRIORITY_POOL,

  /** Expensive slices run on the search workers whenever those have no simple search. */
  COOPERATIVE
}
