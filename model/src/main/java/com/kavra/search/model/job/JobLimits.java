package com.kavra.search.model.job;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Bounds what the active jobs add to the cluster map. */
public record JobLimits(int maxActiveCount, int maxPlanBytes) {
  /** What a node checks before it registers a job. */
  public static final JobLimits ADMISSION = new JobLimits(32, 2 << 20);

  /** What the controller checks. It leaves room for nodes that admit jobs at the same time. */
  public static final JobLimits STORAGE = new JobLimits(64, 4 << 20);

  /** Returns the 413 or 429 for adding {@code plan} to {@code jobs}, or null if it fits. */
  public @Nullable KavraException findRefusal(Collection<Job> jobs, JobPlan plan) {
    int planBytes = plan.computeEncodedBytes();
    if (planBytes > maxPlanBytes) {
      return ErrorType.TOO_LARGE.createException(
          "the query and script of a task must be at most %d bytes, got %d",
          maxPlanBytes, planBytes);
    }
    List<JobPlan> activePlans = jobs.stream().map(Job::plan).filter(Objects::nonNull).toList();
    long activeBytes = activePlans.stream().mapToLong(JobPlan::computeEncodedBytes).sum();
    return activePlans.size() < maxActiveCount && activeBytes + planBytes <= maxPlanBytes
        ? null
        : ErrorType.BUSY.createException(
            "%d tasks with %d bytes of queries and scripts are running, and the limits are %d and %d",
            activePlans.size(), activeBytes, maxActiveCount, maxPlanBytes);
  }
}
