package com.kavra.search.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.simulation.RandomRun.Summary;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs {@link RandomRun} for many seeds. See docs/internals/testing.md. */
final class SimulationTest {
  private static final int MAX_FAILURE_COUNT = Integer.getInteger("kavra.max.failures", 5);

  private static final int PROGRESS_INTERVAL = 2000;

  private record Failure(long seed, Throwable cause) {}

  @Test
  void keepsEveryInvariantForAFewSeeds() {
    runSeeds(0, 100);
  }

  @Test
  void repeatsASeedExactly() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(RandomRun.run(seed)).isEqualTo(RandomRun.run(seed));
    }
  }

  @Test
  @Tag("long")
  void keepsEveryInvariantForManySeeds() {
    runSeeds(Long.getLong("kavra.first.seed", 0), Long.getLong("kavra.seed.count", 100_000));
  }

  private static void runSeeds(long firstSeed, long seedCount) {
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    Queue<Summary> summaries = new ConcurrentLinkedQueue<>();
    Queue<Failure> failures = new ConcurrentLinkedQueue<>();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              for (long seed = nextSeed.getAndIncrement();
                  seed < firstSeed + seedCount && failures.size() < MAX_FAILURE_COUNT;
                  seed = nextSeed.getAndIncrement()) {
                try {
                  summaries.add(RandomRun.run(seed));
                  if ((seed + 1) % PROGRESS_INTERVAL == 0) {
                    System.out.println("Seed " + seed + " passed");
                  }
                } catch (AssertionError | RuntimeException e) {
                  failures.add(new Failure(seed, e));
                  System.out.println("Seed " + seed + " failed: " + e);
                }
              }
            });
    printTotals(List.copyOf(summaries), failures.size());
    if (!failures.isEmpty()) {
      Failure failure = failures.element();
      throw new AssertionError(
          "seed %d failed; replay it with: bin/simulate --seed %d"
              .formatted(failure.seed, failure.seed),
          failure.cause);
    }
  }

  private static void printTotals(List<Summary> summaries, int failureCount) {
    System.out.printf(
        "%d seeds passed, %d failed: %d events, %.1f simulated hours, %d requests served, %d not%n",
        summaries.size(),
        failureCount,
        summaries.stream().mapToLong(Summary::eventCount).sum(),
        (double) summaries.stream().mapToLong(Summary::simulatedNanos).sum() / 3.6e12,
        summaries.stream().mapToLong(Summary::successCount).sum(),
        summaries.stream().mapToLong(Summary::failureCount).sum());
  }
}
