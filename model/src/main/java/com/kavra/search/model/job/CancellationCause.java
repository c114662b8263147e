package com.kavra.search.model.job;

import com.kavra.search.model.FeatureVersion;
import org.jspecify.annotations.Nullable;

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

  /** Returns this cause, or null if the messages and the map of {@code version} have no cause. */
  public @Nullable CancellationCause toStoredForm(FeatureVersion version) {
    return version.isAtLeast(FeatureVersion.V5) ? this : null;
  }
}
