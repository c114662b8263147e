package com.kavra.search.engine.search;

import java.util.concurrent.atomic.LongAdder;

/**
 * The searches of single leaves, by the executor that finished them. Thread-safe.
 *
 * @param generalLeaves includes those that the flat executor began
 */
public record ExecutorCounters(LongAdder flatLeaves, LongAdder generalLeaves) {
  ExecutorCounters() {
    this(new LongAdder(), new LongAdder());
  }
}
