package com.kavra.search.benchmark.isolation;

import com.kavra.search.benchmark.load.TrafficPlan;
import com.kavra.search.benchmark.load.Variant;
import java.time.Duration;
import java.util.List;

/**
 * Pauses indexing until every node's write buffer holds a backlog, and then drains the buffers or
 * kills the nodes. Title changes make the backlog, so the number of listings stays the same. The
 * read-after-write probes run in every phase. Confined to one thread.
 */
final class BacklogScenario {
  private static final double MAX_P99_RATIO = 1.5;

  /** The rate of a title storm that fills the buffer. */
  private static final double FILL_UPDATES_PER_SECOND = 30_000;

  private static final Duration FILL_TIMEOUT_MARGIN = Duration.ofSeconds(10);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(15);

  private final ScenarioContext context;
  private final ScenarioCluster cluster;
  private final List<Criterion> criteria;

  BacklogScenario(ScenarioContext context, List<Criterion> criteria) {
    this.context = context;
    this.cluster = context.cluster();
    this.criteria = criteria;
  }

  void runDrainPhases() {
    cluster.waitUntil("the write buffers are empty", ClusterSample::isDrained);
    Phase baseline = context.runPhase(Variant.MAIN);
    criteria.addAll(Criterion.requireMainJobLimits("baseline", baseline.run()));
    try {
      fillBuffers();
      checkLatency("full buffer", context.runPhase(Variant.MAIN), baseline);
    } finally {
      cluster.setIndexingPaused(false);
    }
    checkLatency("draining", drainBuffers(), baseline);
  }

  /** Leaves the comparison of every listing's state to the naive model, which runs afterwards. */
  void runRestartPhases() {
    long documentCount;
    try {
      fillBuffers();
      documentCount = cluster.fetchDocumentCount();
      cluster.restartNodes(context.progress());
    } finally {
      cluster.setIndexingPaused(false);
    }
    long differenceCount = Math.abs(documentCount - cluster.fetchDocumentCount());
    criteria.add(
        Criterion.reportValue(
            "restart",
            "Seconds to the first answer",
            cluster.takeSample().getShortestUptimeSeconds()));
    criteria.add(
        Criterion.requireAtMost(
            "restart", "Change in the listing count", (double) differenceCount, 0));
  }

  private void fillBuffers() {
    cluster.setIndexingPaused(true);
    // Most updates reach the buffer. The timeout ends the phase if the buffer's limit is too low.
    Duration timeout =
        FILL_TIMEOUT_MARGIN.plusSeconds(
            (long) (1.5 * context.backlogCount() / FILL_UPDATES_PER_SECOND));
    TrafficPlan plan =
        context.createPlan(Variant.TITLE_STORM, timeout).withUpdateRate(FILL_UPDATES_PER_SECOND);
    Phase phase = Phase.runPlan(context, plan, this::isFilled);
    long bufferedCount = cluster.takeSample().summarizeBufferedDocuments().getMin();
    criteria.add(
        Criterion.requireAtLeast(
            "filling",
            "Documents in the smallest buffer",
            (double) bufferedCount,
            context.backlogCount()));
    criteria.add(Criterion.reportSimpleP99("filling", phase.run()));
  }

  private boolean isFilled(ClusterSample sample) {
    return sample.summarizeBufferedDocuments().getMin() >= context.backlogCount();
  }

  private Phase drainBuffers() {
    Phase phase =
        Phase.runPlan(
            context, context.createPlan(Variant.MAIN, DRAIN_TIMEOUT), ClusterSample::isDrained);
    criteria.add(Criterion.reportValue("draining", "Seconds", phase.run().seconds()));
    return phase;
  }

  private void checkLatency(String name, Phase phase, Phase baseline) {
    criteria.addAll(Criterion.requireMainJobLimits(name, phase.run()));
    criteria.add(Criterion.requireP99Ratio(name, phase.run(), baseline.run(), MAX_P99_RATIO));
  }
}
