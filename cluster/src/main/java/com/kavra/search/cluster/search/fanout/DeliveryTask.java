package com.kavra.search.cluster.search.fanout;

import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.TimeSlice;

/**
 * Runs {@code delivery} on a search worker, ahead of queued queries, or on the submitting thread if
 * the scheduler has no room. It continues reads, so it runs outside the time slice.
 */
record DeliveryTask(Runnable delivery) implements SearchTask {
  @Override
  public boolean runSlice(TimeSlice slice) {
    return true;
  }

  @Override
  public void complete() {
    delivery.run();
  }

  @Override
  public void abort(Throwable cause) {
    delivery.run();
  }

  @Override
  public boolean isFollowUp() {
    return true;
  }

  @Override
  public boolean isCancelled() {
    return false;
  }
}
