package com.kavra.search.model.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.kavra.search.model.NodeId;
import org.jspecify.annotations.Nullable;

/** A request to the controller about one job. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface JobChange {
  /** Adds {@code job} to the cluster map, unless it is there. */
  record Register(Job job) implements JobChange {}

  /** Starts the attempt after {@code attempt} on {@code owner}. Only one such request succeeds. */
  record TakeOver(long jobId, long attempt, NodeId owner) implements JobChange {}

  /** Stores the progress of {@code attempt}, and ends the job if {@code result} is not null. */
  record Checkpoint(long jobId, long attempt, JobProgress progress, @Nullable JobResult result)
      implements JobChange {}

  /** Has no {@code cause} if a user cancels the job, or before feature version 5. */
  record Cancel(
      long jobId, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CancellationCause cause)
      implements JobChange {
    public Cancel(long jobId) {
      this(jobId, null);
    }
  }

  record Rethrottle(long jobId, double requestsPerSecond) implements JobChange {}

  /** Completes once no further write can apply to the source of a live reindex. */
  record FenceSource(long jobId, long attempt) implements JobChange {}

  /** Moves the aliases of a live reindex, if the fence of {@code attempt} still holds. */
  record SwapAliases(long jobId, long attempt) implements JobChange {}
}
