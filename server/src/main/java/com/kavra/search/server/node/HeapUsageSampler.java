package com.kavra.search.server.node;

import com.kavra.search.cluster.metadata.DefinitionLimits;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.storage.LeafEngineFactory;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.scheduler.memory.SharedHeap;
import java.io.Closeable;
import java.time.Duration;

/** Tells the {@link SharedHeap} what the parts of a node hold. Thread-safe. */
final class HeapUsageSampler {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final ClusterNode node;
  private final LeafEngineFactory engines;
  private final SerialExecutor executor;

  /** Term statistics and definitions, whose measurement visits every index. */
  private volatile long sampledBytes;

  HeapUsageSampler(ClusterNode node, LeafEngineFactory engines, SerialExecutor executor) {
    this.node = node;
    this.engines = engines;
    this.executor = executor;
  }

  /** Counts the node's holders until the result is closed. */
  Closeable registerHolders(MemoryBudget budget, SearchCache cache) {
    executor.execute(this::samplePeriodically);
    return SharedHeap.PROCESS.registerHolders(
        new SharedHeap.Holders(
            this::getDataBytes,
            budget::getTotalUsedBytes,
            cache::getUsedBytes,
            cache::limitCapacity));
  }

  private long getDataBytes() {
    return engines.getMemoryBytes()
        + node.getReplicationService().getMemoryBytes()
        + node.getShardService().getQueuedWriteBytes()
        + sampledBytes;
  }

  private void samplePeriodically() {
    executor.schedule(SAMPLE_INTERVAL, this::samplePeriodically);
    long definitionBytes =
        DefinitionLimits.sumMemoryBytes(node.getMapSource().getMap().getIndices());
    engines.setDefinitionBytes(definitionBytes);
    sampledBytes = node.getSearchService().getStatistics().computeMemoryBytes() + definitionBytes;
    SharedHeap.PROCESS.sampleDataBytes();
    SharedHeap.PROCESS.resizeCache();
  }
}
