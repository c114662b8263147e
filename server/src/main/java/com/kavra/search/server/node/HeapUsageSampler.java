package com.kavra.search.server.node;

import com.kavra.search.cluster.metadata.DefinitionLimits;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.HeapAccounts;
import java.time.Duration;

/** Updates the {@link HeapAccounts} whose measurement visits every index. */
record HeapUsageSampler(ClusterNode node, HeapAccounts heap, SerialExecutor executor) {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  void startSampling() {
    executor.execute(this::samplePeriodically);
  }

  private void samplePeriodically() {
    executor.schedule(SAMPLE_INTERVAL, this::samplePeriodically);
    heap.definitions.setUsedBytes(DefinitionLimits.sumMemoryBytes(node.getMapSource().getMap()));
    heap.termStatistics.setUsedBytes(node.getSearchService().getStatistics().computeMemoryBytes());
    heap.sampleUsage();
  }
}
