package com.kavra.search.server.http.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.scheduler.ExpensiveWorkMode;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SchedulerConfig;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.scheduler.workers.CoreScheduler;
import com.kavra.search.server.http.AccessPolicy;
import com.kavra.search.server.http.HttpServerConfig;
import com.kavra.search.server.http.InlineScheduler;
import com.kavra.search.server.http.RequestHead;
import com.kavra.search.server.http.ResponseCounts;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.document.GetEndpoints;
import com.kavra.search.server.rest.search.SearchEndpoints;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestAdmissionTest {
  private static final long SECOND = 1_000_000_000;
  private static final Scheduler IDLE_SCHEDULER =
      new InlineScheduler(MemoryBudget.createUnlimited());

  private final WriteShedder writeShedder = new WriteShedder(1, 0);
  private EventLoopLoad eventLoopLoad = new EventLoopLoad(IDLE_SCHEDULER, 0);
  private long nowNanos;

  @Test
  void overloadedNodeKeepsTheUsualWritesAndRefusesASurge() {
    assertThat(countAcceptedWrites(200, false)).isEqualTo(2000);
    assertThat(countAcceptedWrites(200, true)).isEqualTo(2000);
    assertThat(countAcceptedWrites(2000, true)).isBetween(2900, 3200);
    assertThat(countAcceptedWrites(2000, false)).isEqualTo(20_000);
  }

  @Test
  void eventLoopIsOverloadedOnlyByLongIterationsWithManyRequests() {
    assertThat(countRefusedRequests(10, SECOND / 10)).isZero();
    assertThat(countRefusedRequests(100, SECOND / 100)).isZero();
    assertThat(countRefusedRequests(1000, SECOND / 10)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"/listings/_search, 1", "/_search/scroll, 1", "/listings/_doc/1, 0"})
  void shedSearchesAreCounted(String uri, long expectedCount) {
    RequestHead head = createHead(uri);
    ResponseCounts counts = new ResponseCounts();
    RequestAdmission admission =
        new RequestAdmission(
            new InlineScheduler(MemoryBudget.createUnlimited(), /* isSheddingLoad= */ true),
            new WriteExecutors(1),
            counts);
    while (!eventLoopLoad.isBatchFull()) {
      eventLoopLoad.recordAdmission();
    }

    assertThatThrownBy(() -> admission.checkRequest(head, eventLoopLoad))
        .hasMessage("the node has more requests than it can serve");

    assertThat(counts.getShedSearchCount()).isEqualTo(expectedCount);
  }

  @Test
  void slowEventLoopIsNotOverloadedWhileTheCompilerIsBusy() {
    Scheduler scheduler =
        Reflection.newProxy(
            Scheduler.class,
            (_, method, _) ->
                method.getName().equals("isWarmingUp") ? true : method.invoke(IDLE_SCHEDULER));
    eventLoopLoad = new EventLoopLoad(scheduler, nowNanos);

    assertThat(countRefusedRequests(1000, SECOND / 10)).isZero();
  }

  @Test
  void slowEventLoopOfAColdProcessAdmitsSearches() {
    RequestHead head = createHead("/listings/_search");
    try (CoreScheduler scheduler =
        CoreScheduler.start(new SchedulerConfig(1, ExpensiveWorkMode.COOPERATIVE))) {
      RequestAdmission admission =
          new RequestAdmission(scheduler, new WriteExecutors(1), new ResponseCounts());
      // Ends in a long iteration of an overloaded loop, at the present time.
      nowNanos = System.nanoTime() - 3 * SECOND;
      EventLoopLoad warmLoad = new EventLoopLoad(IDLE_SCHEDULER, nowNanos);
      EventLoopLoad coldLoad = new EventLoopLoad(scheduler, nowNanos);
      boolean isWarmLoopOverloaded = false;
      for (; nowNanos - System.nanoTime() < 0; nowNanos += SECOND / 100) {
        isWarmLoopOverloaded = warmLoad.recordRequest(nowNanos);
        assertThat(coldLoad.recordRequest(nowNanos)).isFalse();
      }

      assertThatNoException().isThrownBy(() -> admission.checkRequest(head, coldLoad));
      assertThat(isWarmLoopOverloaded).isTrue();
    }
  }

  private static RequestHead createHead(String uri) {
    Router router = new Router();
    SearchCoordinator coordinator = Reflection.newProxy(SearchCoordinator.class, (_, _, _) -> null);
    new SearchEndpoints(null, coordinator, null).register(router);
    new GetEndpoints(coordinator).register(router);
    HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, uri);
    request.headers().add("Host", "localhost");
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return RequestHead.check(request, router, HttpServerConfig.of(address, AccessPolicy.LOCAL));
  }

  private int countAcceptedWrites(int perSecond, boolean isOverloaded) {
    int acceptedCount = 0;
    for (int i = 0; i < 10 * perSecond; i++) {
      nowNanos += SECOND / perSecond;
      acceptedCount += writeShedder.shouldReject(8000, isOverloaded, nowNanos) ? 0 : 1;
    }
    return acceptedCount;
  }

  private int countRefusedRequests(int requestsPerIteration, long iterationNanos) {
    int refusedCount = 0;
    for (long elapsedNanos = 0; elapsedNanos < 2 * SECOND; elapsedNanos += iterationNanos) {
      for (int i = 0; i < requestsPerIteration; i++) {
        nowNanos += iterationNanos / requestsPerIteration;
        refusedCount += eventLoopLoad.recordRequest(nowNanos) ? 1 : 0;
      }
      eventLoopLoad.finishIteration(nowNanos);
    }
    return refusedCount;
  }
}
