package com.kavra.search.cluster.search.pointintime;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.search.PointInTimeReference;

/** Addresses a search to the indices of a point in time. */
public record PointInTimeTarget(PointInTimeReference reference, IndexScope indexScope)
    implements IndexTarget {
  public PointInTimeTarget(PointInTimeReference reference) {
    this(reference, IndexScope.ALL);
  }

  @Override
  public String expression() {
    return "_point_in_time";
  }

  @Override
  public PointInTimeReference findPointInTime() {
    return reference;
  }
}
