package com.kavra.search.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ColdStartAllowanceTest {
  private final ColdStartAllowance allowance = new ColdStartAllowance(/* workerCount= */ 2);

  @Test
  void endsFifteenSecondsAfterTheFirstLongQueue() {
    assertThat(allowance.toleratesQueue(500, Duration.ofSeconds(100).toNanos())).isTrue();
    assertThat(allowance.toleratesQueue(500, Duration.ofSeconds(114).toNanos())).isTrue();
    assertThat(allowance.toleratesQueue(500, Duration.ofSeconds(115).toNanos())).isFalse();
  }

  @Test
  void endsOnceTheCodeIsWarm() {
    IntStream.range(0, 8192).forEach(_ -> allowance.recordEndedTask());

    assertThat(allowance.toleratesQueue(32, 0)).isFalse();
  }

  @Test
  void coldQueueIsRememberedAfterTheCodeIsWarm() {
    assertThat(allowance.toleratesQueue(500, 0)).isTrue();
    IntStream.range(0, 8192).forEach(_ -> allowance.recordEndedTask());

    assertThat(allowance.hadColdQueueRecently(Duration.ofSeconds(14).toNanos())).isTrue();
    assertThat(allowance.hadColdQueueRecently(Duration.ofSeconds(15).toNanos())).isFalse();
  }

  @Test
  void endsAtTheFirstOverload() {
    assertThat(allowance.toleratesQueue(1025, 0)).isFalse();
    assertThat(allowance.toleratesQueue(32, 0)).isFalse();
  }

  @Test
  void coldSchedulerShedsNothingWhileAQueueLastsOverASecond() {
    try (CoreScheduler scheduler =
        CoreScheduler.start(new SchedulerConfig(1, ExpensiveWorkMode.COOPERATIVE))) {
      CompletableFuture<Boolean> release = new CompletableFuture<>();
      IntStream.range(0, 100)
          .forEach(_ -> scheduler.submit(new FakeTask(_ -> release.join()), SearchClass.SIMPLE, 0));

      await().during(Duration.ofMillis(1500)).until(() -> !scheduler.shouldShedLoad());
      release.complete(true);
    }
  }
}
