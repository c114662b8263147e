package com.kavra.search.scheduler.workers;

import com.kavra.search.scheduler.DurationHistogram;
import java.util.concurrent.atomic.LongAdder;

/**
 * What the scheduler has done for one {@link SearchClass} since the node started.
 *
 * @param queueDelay the time from a task's submission to its first slice
 * @param cpuNanos the CPU time of all slices; a demoted task's later slices count as expensive
 * @param completedTasks tasks that produced a result, by the class in which they ended
 * @param demotedTasks tasks that left this class because they overran it
 * @param deferredTasks tasks that were deferred or refused as part of a flood
 */
public record ClassMetrics(
    DurationHistogram queueDelay,
    LongAdder cpuNanos,
    LongAdder completedTasks,
    LongAdder rejectedTasks,
    LongAdder cancelledTasks,
    LongAdder demotedTasks,
    LongAdder deferredTasks) {
  ClassMetrics() {
    this(
        new DurationHistogram(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder());
  }
}
