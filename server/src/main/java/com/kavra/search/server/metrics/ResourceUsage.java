package com.kavra.search.server.metrics;

import com.kavra.search.cluster.membership.NodeCapacity;
import com.kavra.search.cluster.search.pointintime.PointInTimeUsage;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.server.http.CallerCounts;
import com.kavra.search.transport.MessageCounts;

/**
 * What a node can run out of, besides disk, its phase times and its messages. Only {@code /metrics}
 * reports them.
 */
record ResourceUsage(
    HeapAccounts heap,
    PointInTimeUsage pointsInTime,
    long httpConnectionCount,
    long openFileCount,
    long maxFileCount,
    SecurityStatus security,
    PhaseTimes phaseTimes,
    MessageCounts messageCounts,
    CallerCounts callerCounts,
    NodeCapacity capacity) {}
