package com.kavra.search.cluster.search.pointintime;

import com.kavra.search.model.search.PointInTimeId;

/** What a client is told about a point in time. */
public record PointInTimeSummary(
    PointInTimeId id, long creationEpochMillis, long keepAliveMillis, int snapshotCount) {
  PointInTimeSummary extendKeepAlive(long minKeepAliveMillis) {
    return new PointInTimeSummary(
        id, creationEpochMillis, Math.max(keepAliveMillis, minKeepAliveMillis), snapshotCount);
  }
}
