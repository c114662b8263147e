package com.kavra.search.benchmark.load;

import com.kavra.search.benchmark.check.Check;
import com.kavra.search.benchmark.check.ExpectedState;
import com.kavra.search.benchmark.check.Probe;
import com.kavra.search.benchmark.http.ConnectionPool;
import com.kavra.search.benchmark.http.Exchange;
import com.kavra.search.benchmark.workload.Update;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * Searches for listings whose state is known: ones just written, to find stale reads, and random
 * ones, to find listings that vanished. Confined to one event loop.
 */
final class ProbeSender {
  private static final int PROBES_PER_SECOND = 20;
  private static final int WRITE_PROBES_PER_RANDOM_PROBE = 3;

  private final RunContext context;
  private final ConnectionPool pool;
  private final SplittableRandom random;
  private final long intervalNanos;
  private long nextProbeNanos = Long.MIN_VALUE;

  ProbeSender(RunContext context, ConnectionPool pool, long seed) {
    this.context = context;
    this.pool = pool;
    this.random = new SplittableRandom(seed);
    this.intervalNanos = 1_000_000_000L * context.settings().threadCount() / PROBES_PER_SECOND;
  }

  /** Called the moment {@code update} is acknowledged. Sends a probe if one is due. */
  void offerAcknowledgedUpdate(Update update) {
    if (context.getOffsetNanos() < nextProbeNanos) {
      return;
    }
    ExpectedState state = context.state();
    if (random.nextInt(WRITE_PROBES_PER_RANDOM_PROBE + 1) == 0) {
      probeRow(random.nextInt(state.getRowCount()));
    } else if (update instanceof Update.Delete) {
      sendProbe(Probe.expectDeleted(update.number()), () -> true);
    } else {
      probeRow(state.getListings().getRow(update.number()));
    }
  }

  private void probeRow(int row) {
    ExpectedState state = context.state();
    state
        .findQuietRow(row)
        .ifPresent(
            quiet ->
                sendProbe(Probe.expectListing(quiet.listing()), () -> state.isUnchanged(quiet)));
  }

  /** {@code isConclusive} is false once a later write could explain another answer. */
  private void sendProbe(Probe probe, BooleanSupplier isConclusive) {
    long sentNanos = context.getOffsetNanos();
    nextProbeNanos = sentNanos + intervalNanos;
    Exchange.Request request =
        context.createSearchRequest(
            probe.search().toJson(), true, context.settings().requestTimeout());
    pool.submitExchange(
        new Exchange() {
          @Override
          public Request getRequest() {
            return request;
          }

          @Override
          public void handleResponse(int status, byte[] body) {
            if (status != 200) {
              context.recordErrorResponse(RequestClass.PROBE, status, 1, body);
              return;
            }
            context
                .recorder()
                .recordSuccess(RequestClass.PROBE, sentNanos, context.getOffsetNanos(), 1);
            context
                .createResponseChecker()
                .checkResponse(probe.search(), body)
                .filter(_ -> isConclusive.getAsBoolean())
                .ifPresent(
                    response ->
                        probe.checkHits(response.hits(), Check.READ_AFTER_WRITE, context.checks()));
          }

          @Override
          public void handleFailure(Failure failure) {
            context.recordFailure(RequestClass.PROBE, failure, 1);
          }
        });
  }
}
