package com.kavra.search.benchmark.load;

import com.kavra.search.benchmark.check.ResponseChecker;
import com.kavra.search.benchmark.http.ConnectionPool;
import com.kavra.search.benchmark.http.Exchange;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.SearchGenerator;
import java.time.Duration;
import java.util.SplittableRandom;

/** Sends one thread's searches and checks their responses. Confined to that event loop. */
final class SearchSender {
  /** The error cause of an expensive search that the client abandoned on purpose. */
  static final String ABANDONED = "abandoned";

  /** Above this rate, a random sample is checked: a check costs ten times as much as a request. */
  private static final double MAX_CHECKS_PER_SECOND = 2_000;

  private static final Duration DISCONNECT_DELAY = Duration.ofMillis(20);

  private final RunContext context;
  private final SearchGenerator generator;
  private final SplittableRandom random;
  private final ConnectionPool simplePool;
  private final ConnectionPool expensivePool;
  private final ResponseChecker checker;

  SearchSender(
      RunContext context,
      SearchGenerator generator,
      long seed,
      ConnectionPool simplePool,
      ConnectionPool expensivePool) {
    this.context = context;
    this.generator = generator;
    this.random = new SplittableRandom(seed);
    this.simplePool = simplePool;
    this.expensivePool = expensivePool;
    this.checker = context.createResponseChecker();
  }

  void sendSearch(long intendedNanos) {
    Variant variant = context.plan().variant();
    if (random.nextDouble() < variant.getExpensiveShare(context.settings())) {
      Search search = variant.generateExpensiveSearch(generator);
      expensivePool.submitExchange(
          new SearchExchange(search, RequestClass.EXPENSIVE_SEARCH, intendedNanos, true));
    } else {
      Search search = variant.generateSimpleSearch(generator);
      boolean isChecked = random.nextDouble(context.plan().rate()) < MAX_CHECKS_PER_SECOND;
      simplePool.submitExchange(
          new SearchExchange(search, RequestClass.SIMPLE_SEARCH, intendedNanos, isChecked));
    }
  }

  private final class SearchExchange implements Exchange {
    private final Search search;
    private final RequestClass requestClass;
    private final long intendedNanos;
    private final boolean disconnects;
    private final Request request;

    SearchExchange(
        Search search, RequestClass requestClass, long intendedNanos, boolean isChecked) {
      this.search = search;
      this.requestClass = requestClass;
      this.intendedNanos = intendedNanos;
      this.disconnects =
          requestClass == RequestClass.EXPENSIVE_SEARCH
              && context.plan().variant() == Variant.DISCONNECTING;
      this.request =
          context.createSearchRequest(
              search.toJson(),
              isChecked,
              disconnects ? DISCONNECT_DELAY : context.settings().requestTimeout());
    }

    @Override
    public Request getRequest() {
      return request;
    }

    @Override
    public void handleResponse(int status, byte[] body) {
      if (status != 200) {
        context.recordErrorResponse(requestClass, status, 1, body);
        return;
      }
      context.recorder().recordSuccess(requestClass, intendedNanos, context.getOffsetNanos(), 1);
      if (request.needsBody()) {
        context.checkExecutor().execute(() -> checker.checkResponse(search, body));
      }
    }

    @Override
    public void handleFailure(Failure failure) {
      if (disconnects && failure == Failure.TIMEOUT) {
        context.recorder().recordError(requestClass, ABANDONED, context.getOffsetNanos(), 1);
      } else {
        context.recordFailure(requestClass, failure, 1);
      }
    }
  }
}
