package com.kavra.search.cluster.search.query;

import com.google.common.collect.Lists;
import com.kavra.search.cluster.search.SearchTrace;
import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.scheduler.SerialExecutor;
import java.util.EnumMap;
import org.jspecify.annotations.Nullable;

/** Builds the {@link SearchTrace} of one search. Thread-safe, because a timeout reads it. */
final class TraceRecorder {
  private final SerialExecutor clock;
  private final EnumMap<SearchTrace.Phase, Long> phaseNanos =
      new EnumMap<>(SearchTrace.Phase.class);
  private SearchTrace.Phase phase = SearchTrace.Phase.RESOLVE;
  private long phaseStartNanos;
  private int repeatedRequestCount;
  private @Nullable NodeReply<?> slowestReply;

  TraceRecorder(SerialExecutor clock) {
    this.clock = clock;
    phaseStartNanos = clock.getMonotonicNanos();
  }

  synchronized void enterPhase(SearchTrace.Phase nextPhase) {
    long nowNanos = clock.getMonotonicNanos();
    phaseNanos.merge(phase, nowNanos - phaseStartNanos, Long::sum);
    phase = nextPhase;
    phaseStartNanos = nowNanos;
  }

  synchronized void recordReply(NodeReply<?> reply) {
    if (slowestReply == null || reply.roundTripNanos() > slowestReply.roundTripNanos()) {
      slowestReply = reply;
    }
  }

  synchronized void recordRepeatedRequest() {
    repeatedRequestCount++;
  }

  synchronized SearchTrace createTrace(int subRequestCount) {
    enterPhase(phase);
    SearchTrace.NodeQuery slowestQuery =
        slowestReply == null
            ? null
            : new SearchTrace.NodeQuery(
                slowestReply.request().getNodeId(),
                Lists.transform(slowestReply.routes(), route -> route.target().shardId()),
                slowestReply.roundTripNanos(),
                slowestReply.timing());
    return new SearchTrace(
        new EnumMap<>(phaseNanos), subRequestCount, repeatedRequestCount, slowestQuery);
  }
}
