package com.kavra.search.cluster.search.query;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.kavra.search.cluster.search.SearchTrace;
import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.scheduler.SerialExecutor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Builds the {@link SearchTrace} of one search. Thread-safe, because a timeout reads it. */
final class TraceRecorder {
  private static final Comparator<SearchTrace.NodeQuery> SLOWEST_FIRST =
      Comparator.comparingLong(SearchTrace.NodeQuery::roundTripNanos).reversed();

  private static final SearchTrace.Phase[] PHASES = SearchTrace.Phase.values();

  private final SerialExecutor clock;
  private final boolean keepsAllReplies;
  private final List<NodeReply<?>> replies = new ArrayList<>(1);
  private final long[] phaseNanos = new long[PHASES.length];
  private SearchTrace.Phase phase = SearchTrace.Phase.RESOLVE;
  private long phaseStartNanos;
  private int repeatedRequestCount;
  private int followUpCount;
  private SearchTrace forwardedTrace = SearchTrace.EMPTY;

  TraceRecorder(SerialExecutor clock, boolean keepsAllReplies) {
    this.keepsAllReplies = keepsAllReplies;
    this.clock = clock;
    phaseStartNanos = clock.getMonotonicNanos();
  }

  synchronized void enterPhase(SearchTrace.Phase nextPhase) {
    long nowNanos = clock.getMonotonicNanos();
    phaseNanos[phase.ordinal()] += nowNanos - phaseStartNanos;
    phase = nextPhase;
    phaseStartNanos = nowNanos;
  }

  /** Moves {@code waitNanos} of the current phase to {@link SearchTrace.Phase#BATCHING}. */
  synchronized void recordBatchingWait(long waitNanos) {
    phaseNanos[SearchTrace.Phase.BATCHING.ordinal()] += waitNanos;
    phaseStartNanos += waitNanos;
  }

  /**
   * Moves the time that another node has spent on the search from the current phase to its phases.
   */
  synchronized void recordForwardedTrace(SearchTrace trace) {
    forwardedTrace = trace;
    repeatedRequestCount += trace.repeatedRequestCount();
    trace
        .phaseNanos()
        .forEach(
            (forwardedPhase, nanos) -> {
              phaseNanos[forwardedPhase.ordinal()] += nanos;
              phaseStartNanos += nanos;
            });
  }

  synchronized void recordReply(NodeReply<?> reply) {
    if (keepsAllReplies || replies.isEmpty()) {
      replies.add(reply);
    } else if (reply.roundTripNanos() > replies.getFirst().roundTripNanos()) {
      replies.set(0, reply);
    }
  }

  /** Returns whether this is the search's first follow-up. */
  synchronized boolean recordFollowUp() {
    return followUpCount++ == 0;
  }

  synchronized void recordRepeatedRequest() {
    repeatedRequestCount++;
  }

  synchronized SearchTrace createTrace(int subRequestCount) {
    enterPhase(phase);
    List<SearchTrace.NodeQuery> queries = new ArrayList<>(forwardedTrace.queries());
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
        Maps.toMap(List.of(PHASES), key -> phaseNanos[key.ordinal()]),
        subRequestCount + forwardedTrace.subRequestCount(),
        repeatedRequestCount,
        queries);
  }
}
