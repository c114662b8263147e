package com.kavra.search.benchmark.load;

import com.kavra.search.benchmark.check.Check;
import com.kavra.search.benchmark.check.ExpectedState;
import com.kavra.search.benchmark.http.ConnectionPool;
import com.kavra.search.benchmark.http.Exchange;
import com.kavra.search.benchmark.workload.Update;
import com.kavra.search.benchmark.workload.UpdateGenerator;
import com.kavra.search.client.RestResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Sends one thread's updates and reports every outcome to the {@link ExpectedState}. Nothing is
 * retried. Confined to that event loop.
 */
final class WriteSender {
  private final RunContext context;
  private final ExpectedState state;
  private final UpdateGenerator generator;
  private final ConnectionPool pool;
  private final ProbeSender probes;
  private final boolean usesBulkRequests;
  private final String indexPath;
  private final String refreshParameter;
  private final StringBuilder bulkBody = new StringBuilder();

  WriteSender(RunContext context, long seed, ConnectionPool pool, ProbeSender probes) {
    Variant variant = context.plan().variant();
    this.context = context;
    this.state = context.state();
    this.generator = new UpdateGenerator(state.getListings(), variant.getUpdateMix(), seed, state);
    this.pool = pool;
    this.probes = probes;
    this.usesBulkRequests = variant.usesBulkRequests();
    this.indexPath = "/" + context.settings().index();
    this.refreshParameter =
        context.settings().freshness() == Freshness.WAIT_FOR_REFRESH
            ? "refresh=wait_for"
            : "refresh=false";
  }

  static int getUpdatesPerRequest(RunContext context) {
    return context.plan().variant().usesBulkRequests() ? context.settings().bulkSize() : 1;
  }

  void sendWrite(long intendedNanos) {
    int updateCount = getUpdatesPerRequest(context);
    List<Update> updates = new ArrayList<>(updateCount);
    for (int count = 0; count < updateCount; count++) {
      Update update = generator.generateUpdate();
      state.recordSent(update);
      updates.add(update);
    }
    Exchange.Request request =
        usesBulkRequests ? createBulkRequest(updates) : createSingleRequest(updates.getFirst());
    pool.submitExchange(new WriteExchange(request, updates, intendedNanos));
  }

  private Exchange.Request createBulkRequest(List<Update> updates) {
    bulkBody.setLength(0);
    updates.forEach(update -> update.appendBulkLines(bulkBody));
    return createRequest("POST", "/_bulk?", bulkBody.toString());
  }

  private Exchange.Request createSingleRequest(Update update) {
    String id = update.getId();
    return switch (update) {
      case Update.Partial partial ->
          createRequest(
              "POST",
              "/_update/" + id + "?retry_on_conflict=" + Update.RETRY_ON_CONFLICT + "&",
              "{\"doc\":" + partial.toDocJson() + "}");
      case Update.Create create ->
          createRequest("PUT", "/_doc/" + id + "?", create.listing().toJson());
      case Update.Delete _ -> createRequest("DELETE", "/_doc/" + id + "?", "");
    };
  }

  private Exchange.Request createRequest(String method, String pathAndQuery, String body) {
    return new Exchange.Request(
        method,
        indexPath + pathAndQuery + refreshParameter,
        body,
        true,
        context.settings().requestTimeout());
  }

  /** Returns whether the outcome is a correct answer, as "not found" after a delete is. */
  private boolean applyOutcome(Update update, WriteOutcome outcome, byte[] responseBody) {
    if (outcome.isSuccess()) {
      state.recordAcknowledged(update, outcome.version());
      return true;
    }
    if (outcome.status() == 404) {
      return context
          .checks()
          .recordCheck(
              Check.WRITE_RESULT,
              state.recordNotFound(update),
              () -> "a write to the live listing " + update.getId() + " returned 404");
    }
    state.recordFailed(
        update, outcome.status() >= 500 && !RestResponse.isRetryable(outcome.status()));
    context.recordErrorResponse(RequestClass.WRITE, outcome.status(), 1, responseBody);
    return false;
  }

  private final class WriteExchange implements Exchange {
    private final Request request;
    private final List<Update> updates;
    private final long intendedNanos;

    WriteExchange(Request request, List<Update> updates, long intendedNanos) {
      this.request = request;
      this.updates = updates;
      this.intendedNanos = intendedNanos;
    }

    @Override
    public Request getRequest() {
      return request;
    }

    @Override
    public void handleResponse(int status, byte[] body) {
      long completedNanos = context.getOffsetNanos();
      List<WriteOutcome> outcomes = parseOutcomes(status, body);
      int successCount = 0;
      for (int item = 0; item < updates.size(); item++) {
        successCount += applyOutcome(updates.get(item), outcomes.get(item), body) ? 1 : 0;
      }
      if (successCount > 0) {
        context
            .recorder()
            .recordSuccess(RequestClass.WRITE, intendedNanos, completedNanos, successCount);
      }
      if (outcomes.getLast().isSuccess()) {
        probes.offerAcknowledgedUpdate(updates.getLast());
      }
    }

    @Override
    public void handleFailure(Failure failure) {
      updates.forEach(update -> state.recordFailed(update, failure != Failure.NOT_SENT));
      context.recordFailure(RequestClass.WRITE, failure, updates.size());
    }

    private List<WriteOutcome> parseOutcomes(int status, byte[] body) {
      if (status / 100 != 2) {
        return Collections.nCopies(updates.size(), new WriteOutcome(status, 0));
      }
      return usesBulkRequests
          ? WriteOutcome.parseBulkResponse(body, updates.size())
          : List.of(WriteOutcome.parseResponse(status, body));
    }
  }
}
