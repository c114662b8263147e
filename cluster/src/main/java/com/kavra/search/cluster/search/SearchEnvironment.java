package com.kavra.search.cluster.search;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.ranking.RankingSource;
import com.kavra.search.cluster.search.neighbor.NeighborReads;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything through which reads reach the outside world, so that a simulation can replace it.
 *
 * @param executor runs the timers, including the one for hedging, so it must not run slow tasks
 * @param blockingExecutor runs slow steps that cannot yield, so that they occupy no search worker
 * @param random used during construction and then only on {@code executor}
 */
public record SearchEnvironment(
    Transport transport,
    SerialExecutor executor,
    Scheduler scheduler,
    Executor blockingExecutor,
    ClusterMapSource mapSource,
    SnapshotSearcher searcher,
    NeighborReads.CodebookSource codebooks,
    RankingSource rankings,
    WaveSettings waves,
    Duration tombstoneRetention,
    RandomGenerator random) {}
