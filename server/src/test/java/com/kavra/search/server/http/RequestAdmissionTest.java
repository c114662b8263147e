package com.kavra.search.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestAdmissionTest {
  private static final long SECOND = 1_000_000_000;

  private final WriteShedder writeShedder = new WriteShedder(1, 0);
  private final EventLoopLoad eventLoopLoad = new EventLoopLoad(0);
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
