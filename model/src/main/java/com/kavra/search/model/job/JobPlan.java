package com.kavra.search.model.job;

import com.kavra.search.model.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request whose names are resolved.
 *
 * @param sources read one after another; empty if {@code isRemote}
 * @param destination null if the job writes to its sources
 * @param isRemote whether the documents come from a connection that only the first owner has
 */
public record JobPlan(
    JobRequest request, List<JobIndex> sources, @Nullable JobIndex destination, boolean isRemote) {
  private static final Codec<JobPlan> CODEC = Codec.ofRecord(JobPlan.class);

  public int computeEncodedBytes() {
    return CODEC.encode(this).length;
  }
}
