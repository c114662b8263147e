package com.kavra.search.cluster.node;

import com.kavra.search.engine.EngineFactory;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.replication.log.LogFactory;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.FencedTransport;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The implementations that a {@link ClusterNode} runs on. The caller owns and closes them.
 *
 * @param fileExecutor runs blocking file operations
 * @param random seeds a separate generator for each executor that needs one
 */
public record NodeResources(
    FencedTransport transport,
    SerialExecutorFactory executors,
    SerialExecutor timerExecutor,
    Executor fileExecutor,
    Scheduler scheduler,
    LogFactory logFactory,
    EngineFactory engineFactory,
    SnapshotSearcher searcher,
    ProcessMeter processMeter,
    RandomGenerator random) {}
