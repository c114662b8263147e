package com.kavra.search.model.job;

/** Why the cluster has cancelled a job without a user's request. The names are stored. */
public enum CancellationCause {
  DIFFERING_COPIES("because the copies of a shard differ; see GET /_kavra/comparisons"),
  RECOVERY("because a recovery from a lost majority may have lost its progress");

  private final String description;

  CancellationCause(String description) {
    this.description = description;
  }

  /** Returns the value of {@code canceled} in the status of a task. */
  public String getDescription() {
    return description;
  }
}
