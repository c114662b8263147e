package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Transport;
import com.kavra.search.transport.TransportException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Enforces deadlines, and finds the sub-requests that are worth hedging.
 *
 * <p>A slow reply alone is no reason to hedge, because a costly search is slow on every replica. So
 * the watchdog probes the node. The request is stalled if the node stays silent, or answers that
 * the request has not passed its read barrier.
 *
 * <p>The timer also runs the {@link StragglerDetector}, twice a tick. See journal/hedging.md.
 *
 * <p>A tick is the median time of a remote sub-request, within bounds. With a fixed tick, a cluster
 * that is slow everywhere probes and hedges every request, and collapses:
 * journal/scale-bottlenecks.md.
 *
 * <p>One timer serves all reads and runs only while there are any. Time is counted in its ticks, so
 * a pause of this node does not make its peers look slow. {@link #watchScope} and {@link
 * #recordReplyTime} are thread-safe; the rest is confined to the executor.
 */
final class Watchdog {
  private static final long MIN_TICK_NANOS = Duration.ofMillis(4).toNanos();
  private static final long MAX_TICK_NANOS = Duration.ofMillis(64).toNanos();

  /** One reply moves the tick by this fraction of itself. */
  private static final int TICK_STEP_DIVISOR = 128;

  /** Probes are sent at this age and each time it has doubled, up to the maximum interval. */
  private static final int FIRST_PROBE_TICKS = 2;

  /**
   * A quarter of all sub-requests reach the usual age, and a wide read hedges its stragglers
   * anyway.
   */
  private static final int WIDE_READ_FIRST_PROBE_TICKS = 4;

  private static final int MAX_PROBE_INTERVAL_TICKS = 8;

  /** A node that has answered nothing for this long after a probe is suspected. */
  private static final int SILENCE_TICKS = 3;

  /** A request that has not passed its barrier at this age is stalled. */
  private static final int BARRIER_TICKS = 4;

  /** An expensive search is costly to duplicate and has no latency target. */
  private static final int EXPENSIVE_STALL_TICKS = 128;

  private static final int LOST_TICKS = 256;

  /**
   * A tick visits every read in about 0.4 µs, so thousands of queued reads would starve their
   * workers.
   */
  private static final long MIN_TICK_NANOS_PER_READ = 8_000;

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private final Transport transport;
  private final SerialExecutor executor;
  private final Queue<ReadScope> newScopes = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean tickScheduled = new AtomicBoolean();
  private final List<ReadScope> scopes = new ArrayList<>();
  private final StragglerDetector stragglerDetector = new StragglerDetector();
  private boolean isBetweenTicks;
  private volatile int scopeCount;
  private volatile long tickNanos = MIN_TICK_NANOS;

  /** What the watchdog remembers about one sub-request. */
  static final class Watch {
    private int ageTicks;
    private int nextProbeTicks = FIRST_PROBE_TICKS;
    private boolean probePending;
    private int probeSentTicks;
    private int responseCountAtProbe;
    private boolean reportedWaiting;
    private int unhealthyTicks;
  }

  Watchdog(Transport transport, SerialExecutor executor) {
    this.transport = transport;
    this.executor = executor;
  }

  StragglerDetector getStragglerDetector() {
    return stragglerDetector;
  }

  /** Watches {@code scope} until it closes. */
  void watchScope(ReadScope scope) {
    newScopes.add(scope);
    scheduleTick();
  }

  /** Moves the tick one step towards {@code replyNanos}. A racing update loses one step. */
  void recordReplyTime(long replyNanos) {
    stragglerDetector.recordSubRequest();
    long currentNanos = tickNanos;
    long stepNanos = Long.signum(replyNanos - currentNanos) * (currentNanos / TICK_STEP_DIVISOR);
    long newNanos = Math.clamp(currentNanos + stepNanos, MIN_TICK_NANOS, MAX_TICK_NANOS);
    if (newNanos != currentNanos) {
      tickNanos = newNanos;
    }
  }

  private void scheduleTick() {
    if (!tickScheduled.get() && tickScheduled.compareAndSet(false, true)) {
      long intervalNanos =
          Math.clamp(scopeCount * MIN_TICK_NANOS_PER_READ, tickNanos, MAX_TICK_NANOS);
      executor.schedule(Duration.ofNanos(intervalNanos / 2), this::runHalfTick);
    }
  }

  private void runHalfTick() {
    try {
      inspectScopes();
    } finally {
      tickScheduled.set(false);
      if (!scopes.isEmpty() || !newScopes.isEmpty()) {
        scheduleTick();
      }
    }
  }

  private void inspectScopes() {
    for (ReadScope scope = newScopes.poll(); scope != null; scope = newScopes.poll()) {
      scopes.add(scope);
    }
    scopes.removeIf(ReadScope::isClosed);
    scopeCount = scopes.size();
    long nowNanos = executor.getMonotonicNanos();
    for (ReadScope scope : scopes) {
      scope.startDueBarriers(nowNanos);
      stragglerDetector.inspectScope(scope, nowNanos);
    }
    isBetweenTicks = !isBetweenTicks;
    if (!isBetweenTicks) {
      inspectRequests();
    }
  }

  private void inspectRequests() {
    Map<PeerState, List<SubRequest>> dueProbes = new LinkedHashMap<>();
    for (ReadScope scope : scopes) {
      scope.failIfExpired();
      boolean isWide = StragglerDetector.isComparable(scope);
      for (SubRequest request : scope.getRequestsInFlight()) {
        inspectRequest(request, scope.isExpensive());
        boolean mayProbe =
            !isWide
                || (request.isStraggling()
                    && request.getPeer().isLagging(executor.getMonotonicNanos()))
                || request.watch.ageTicks >= WIDE_READ_FIRST_PROBE_TICKS;
        if (mayProbe && beginProbeIfDue(request)) {
          dueProbes.computeIfAbsent(request.getPeer(), _ -> new ArrayList<>()).add(request);
        }
      }
    }
    dueProbes.forEach(this::sendProbe);
  }

  private static void inspectRequest(SubRequest request, boolean expensive) {
    Watch watch = request.watch;
    PeerState peer = request.getPeer();
    watch.ageTicks++;
    if (watch.probePending
        && watch.ageTicks - watch.probeSentTicks >= SILENCE_TICKS
        && watch.responseCountAtProbe == peer.getResponseCount()) {
      peer.markSuspected();
    }
    boolean unhealthy = peer.isSuspected() || watch.reportedWaiting;
    watch.unhealthyTicks = unhealthy ? watch.unhealthyTicks + 1 : 0;
    if (watch.reportedWaiting && watch.unhealthyTicks > LOST_TICKS) {
      request.markLost();
    }
    request.setStalled(watch.unhealthyTicks > (expensive ? EXPENSIVE_STALL_TICKS : 0));
  }

  private static boolean beginProbeIfDue(SubRequest request) {
    Watch watch = request.watch;
    int responseCount = request.getPeer().getResponseCount();
    // A pending probe detects nothing once the node has answered something else, so send another.
    boolean awaitsProbe = watch.probePending && watch.responseCountAtProbe == responseCount;
    if (awaitsProbe || watch.ageTicks < watch.nextProbeTicks) {
      return false;
    }
    watch.probePending = true;
    watch.probeSentTicks = watch.ageTicks;
    watch.responseCountAtProbe = responseCount;
    watch.nextProbeTicks = watch.ageTicks + Math.min(watch.ageTicks, MAX_PROBE_INTERVAL_TICKS);
    return true;
  }

  private void sendProbe(PeerState peer, List<SubRequest> requests) {
    List<Long> requestIds = requests.stream().map(SubRequest::getRequestId).toList();
    transport
        .send(peer.getNodeId(), ReadMessages.PROBE, requestIds, PROBE_TIMEOUT)
        .whenComplete(
            (waitingIds, failure) -> {
              if (failure == null) {
                peer.recordResponse();
              } else if (KavraException.unwrap(failure) instanceof TransportException error
                  && error.getReason() != TransportException.Reason.TIMEOUT) {
                peer.markSuspected();
              } else if (KavraException.unwrap(failure) instanceof KavraException) {
                peer.recordResponse();
                requests.forEach(SubRequest::markBlocked);
              }
              executor.execute(() -> endProbe(requests, failure == null ? waitingIds : null));
            });
  }

  /**
   * Records the answer to a probe. {@code waitingIds} is a subsequence of the probed ids, or null
   * without an answer.
   */
  private void endProbe(List<SubRequest> requests, @Nullable List<Long> waitingIds) {
    int waitingIndex = 0;
    for (SubRequest request : requests) {
      boolean waiting =
          waitingIds != null
              && waitingIndex < waitingIds.size()
              && waitingIds.get(waitingIndex) == request.getRequestId();
      waitingIndex += waiting ? 1 : 0;
      if (waitingIds != null && !waiting) {
        request.markRunning();
      }
      Watch watch = request.watch;
      watch.probePending = false;
      watch.reportedWaiting = waiting && watch.probeSentTicks >= BARRIER_TICKS;
      if (watch.reportedWaiting && request.isInFlight()) {
        request.getPeer().markLagging(executor.getMonotonicNanos());
      }
    }
  }
}
