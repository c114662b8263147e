package com.kavra.search.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.FakeServer;
import com.kavra.search.benchmark.FakeServer.Reply;
import com.kavra.search.benchmark.check.Check;
import com.kavra.search.benchmark.check.CheckResults;
import com.kavra.search.benchmark.check.ExpectedState;
import com.kavra.search.benchmark.deployment.ClusterDirectory;
import com.kavra.search.benchmark.deployment.SearchSystem;
import com.kavra.search.benchmark.deployment.ServerMonitor;
import com.kavra.search.benchmark.group.ProcessGroup;
import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.benchmark.workload.ListingGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the generator over real sockets against servers that misbehave. */
class LoadGeneratorTest {
  private static final Reply NO_HITS =
      new Reply(
          200,
          """
          {"timed_out":false,"_shards":{"failed":0},"hits":{"total":{"value":0},"hits":[]}}""");

  @TempDir Path directory;

  private final CheckResults checks = new CheckResults();

  @Test
  void stallCountsAgainstEveryRequestThatWasDueDuringIt() throws IOException {
    AtomicBoolean isFirst = new AtomicBoolean(true);

    RunResult run =
        runAgainst(
            Variant.SEARCHES_ALONE,
            (_, _) -> {
              if (isFirst.getAndSet(false)) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
              }
              return NO_HITS;
            });

    RunResult.Traffic searches = run.getTraffic(RequestClass.SIMPLE_SEARCH);
    assertThat(searches.successCount()).isBetween(30L, 70L);
    assertThat(searches.latency().p50()).isGreaterThan(400);
    assertThat(run.isSustained()).isFalse();
  }

  @Test
  void errorsAreCountedByCause() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();

    RunResult run =
        runAgainst(
            Variant.SEARCHES_ALONE,
            (_, _) -> new Reply(requestCount.incrementAndGet() % 2 == 0 ? 429 : 0, "{}"));

    RunResult.Traffic searches = run.getTraffic(RequestClass.SIMPLE_SEARCH);
    assertThat(searches.errors()).containsOnlyKeys("429", "connection_closed");
    assertThat(searches.getErrorCount()).isEqualTo(requestCount.get());
  }

  @Test
  void serverThatAcknowledgesAndForgetsFailsTheProbes() throws IOException {
    runAgainst(
        Variant.PRICE_STOCK_ALONE,
        (path, body) -> path.endsWith("_bulk") ? answerBulk(body, 200) : NO_HITS);

    assertThat(findFailedChecks()).containsExactly(Check.READ_AFTER_WRITE);
  }

  @Test
  void serverThatLostAListingFailsTheWriteCheck() throws IOException {
    runAgainst(Variant.PRICE_STOCK_ALONE, (_, body) -> answerBulk(body, 404));

    assertThat(findFailedChecks()).containsExactly(Check.WRITE_RESULT);
  }

  private static Reply answerBulk(String body, int itemStatus) {
    String item =
        "{\"update\":{\"_shards\":{\"status\":1},\"_version\":2,\"status\":%d}}"
            .formatted(itemStatus);
    int itemCount = (int) body.lines().count() / 2;
    return new Reply(
        200,
        "{\"took\":1,\"items\":[" + String.join(",", Collections.nCopies(itemCount, item)) + "]}");
  }

  private List<Check> findFailedChecks() {
    return checks.getSummaries().stream()
        .filter(summary -> summary.failureCount() > 0)
        .map(CheckResults.Summary::check)
        .toList();
  }

  private RunResult runAgainst(Variant variant, BiFunction<String, String, Reply> handler)
      throws IOException {
    LoadSettings settings =
        new LoadSettings(
            "test",
            Freshness.IMMEDIATE,
            2,
            8,
            2,
            OptionalInt.empty(),
            0.02,
            Duration.ZERO,
            Duration.ofSeconds(1),
            Duration.ofSeconds(30));
    ExpectedState state = new ExpectedState(new ListingGenerator(1, 10_000));
    try (FakeServer server = new FakeServer(handler)) {
      ClusterClient client = new ClusterClient(List.of(server.getUrl()));
      try (LoadGenerator generator =
          new LoadGenerator(
              settings,
              ProcessGroup.createSingle(),
              state,
              checks,
              () ->
                  new ServerMonitor(
                      new ClusterDirectory(directory), client.getUrls(), SearchSystem.OPENSEARCH),
              1)) {
        return generator.runPlan(
            new TrafficPlan(variant, TrafficPlan.Purpose.FIXED_RATE, 100, Duration.ofMillis(500)),
            client,
            () -> false);
      }
    }
  }
}
