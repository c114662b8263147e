package com.kavra.search.model.job;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint of a job.
 *
 * @param number increases with each checkpoint
 * @param counts those of the documents up to {@code cursor}
 * @param changePositions how far a live reindex has followed its source; null before it has begun
 */
public record JobProgress(
    long number,
    JobCursor cursor,
    Map<JobCounter, Long> counts,
    @Nullable List<ChangePosition> changePositions) {
  public JobProgress {
    counts = ImmutableSortedMap.copyOf(counts);
  }

  public long getCount(JobCounter counter) {
    return counts.getOrDefault(counter, 0L);
  }
}
