package com.kavra.search.server.metrics;

import com.kavra.search.cluster.search.pointintime.PointInTimeUsage;
import com.kavra.search.scheduler.memory.HeapAccounts;

/** What a node can run out of, besides disk. Only {@code /metrics} reports it. */
record ResourceUsage(
    HeapAccounts heap,
    PointInTimeUsage pointsInTime,
    long httpConnectionCount,
    long openFileCount,
    long maxFileCount,
    SecurityStatus security) {}
