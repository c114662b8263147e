package com.kavra.search.cluster.search.pointintime;

/** The parts of points in time on one node, and the replaced data that only they keep. */
public record PointInTimeUsage(int partCount, long retainedHeapBytes, long retainedDiskBytes) {}
