package com.kavra.search.cluster.search.query;

import com.google.common.collect.Lists;
import com.kavra.search.cluster.search.SearchTrace;
import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.scheduler.SerialExecutor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;

/** Builds the {@link SearchTrace} of one search. Thread-safe, because a timeout reads it. */
final class TraceRecorder {
  private static final Comparator<SearchTrace.NodeQuery> SLOWEST_FIRST =
      Comparator.comparingLong(SearchTrace.NodeQuery::roundTripNanos).reversed();

  private final SerialExecutor clock;
  private final boolean keepsAllReplies;
  private final List<NodeReply<?>> replies = new ArrayList<>(1);
  private final EnumMap<SearchTrace.Phase, Long> phaseNanos =
      new EnumMap<>(SearchTrace.Phase.class);
  private SearchTrace.Phase phase = SearchTrace.Phase.RESOLVE;
  private long phaseStartNanos;
  private int repeatedRequestCount;

  TraceRecorder(SerialExecutor clock, boolean keepsAllReplies) {
    this.keepsAllReplies = keepsAllReplies;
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
    if (keepsAllReplies || replies.isEmpty()) {
      replies.add(reply);
    } else if (reply.roundTripNanos() > replies.getFirst().roundTripNanos()) {
      replies.set(0, reply);
    }
  }

  synchronized void recordRepeatedRequest() {
    repeatedRequestCount++;
  }

  synchronized SearchTrace createTrace(int subRequestCount) {
    enterPhase(phase);
    List<SearchTrace.NodeQuery> queries = new ArrayList<>(replies.size());
    for (NodeReply<?> reply : replies) {
      queries.add(
          new SearchTrace.NodeQuery(
              reply.request().getNodeId(),
              Lists.transform(reply.routes(), route -> route.target().shardId()),
              reply.roundTripNanos(),
              reply.timing()));
    }
    queries.sort(SLOWEST_FIRST);
    return new SearchTrace(
        new EnumMap<>(phaseNanos), subRequestCount, repeatedRequestCount, queries);
  }
}
