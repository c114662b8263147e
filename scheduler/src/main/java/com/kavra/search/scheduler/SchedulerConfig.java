package com.kavra.search.scheduler;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The settings of a {@link CoreScheduler}.
 *
 * @param workerCount the number of search workers, normally one for each core
 */
public record SchedulerConfig(int workerCount, ExpensiveWorkMode expensiveWorkMode) {
  public SchedulerConfig {
    checkArgument(workerCount > 0, "workerCount must be positive, got %s", workerCount);
  }

  /** Returns the settings that suit this machine. */
  public static SchedulerConfig createDefault() {
    return new SchedulerConfig(
        Runtime.getRuntime().availableProcessors(),
        KernelPriority.isSupported()
            ? ExpensiveWorkMode.LOW_PRIORITY_POOL
            : ExpensiveWorkMode.COOPERATIVE);
  }
}
