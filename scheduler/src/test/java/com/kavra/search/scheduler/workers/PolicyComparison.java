package com.kavra.search.scheduler.workers;

import com.kavra.search.scheduler.workers.SimulatedWorkers.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints one column of the table of policies in journal/admission.md, from simulated time. */
final class PolicyComparison {
  private static final Duration PHASE_DURATION = Duration.ofSeconds(10);

  private PolicyComparison() {}

  static void main() {
    for (double load : new double[] {0.9, 0.97, 1.2, 3}) {
      List<Traffic> mix = createLargeShardMix(load);
      printResult(
          "large shard at load " + load,
          24,
          createLargeShardMix(0.6),
          mix,
          workers -> {
            for (int i = 0; i < 15; i++) {
              workers.pauseWorkers(Duration.ofMillis(15));
              workers.runTraffic(mix, Duration.ofSeconds(1));
            }
          });
    }
    List<Traffic> light = createShapes(1, 4, 0.2, 0.5);
    for (double load : new double[] {3, 10}) {
      List<Traffic> mix = createShapes(1, 4, 0.2, load);
      printResult(
          "light at load " + load,
          2,
          light,
          mix,
          workers -> workers.runTraffic(mix, PHASE_DURATION));
    }
    for (double millis : new double[] {1, 3, 30}) {
      List<Traffic> mix = concatMixes(light, createShapes(100, 20, millis, 4));
      printResult(
          "light beside a flood of " + millis + " ms",
          2,
          light,
          light,
          workers -> workers.runTraffic(mix, PHASE_DURATION));
    }
    List<Traffic> sale = createShapes(100, 1, 1, 0.25);
    List<Traffic> burst = concatMixes(concatMixes(light, sale), createShapes(200, 2, 6, 0.4));
    printResult(
        "the 1 ms searches of a sale",
        2,
        light,
        sale,
        workers -> {
          for (int i = 0; i < 4; i++) {
            workers.runTraffic(burst, Duration.ofSeconds(3));
            workers.runTraffic(light, Duration.ofSeconds(3));
          }
        });
    printResult(
        "light, twice as slow while compiling",
        2,
        light,
        light,
        workers -> {
          workers.setCompiling(true);
          workers.setSlowdown(_ -> 2);
          workers.runTraffic(light, Duration.ofSeconds(5));
          workers.setCompiling(false);
          workers.setSlowdown(_ -> 1);
          workers.runTraffic(light, Duration.ofSeconds(5));
        });
  }

  private static void printResult(
      String name,
      int workerCount,
      List<Traffic> usual,
      List<Traffic> observed,
      Consumer<SimulatedWorkers> scenario) {
    try (SimulatedWorkers workers = new SimulatedWorkers(workerCount, new SplittableRandom(1))) {
      workers.runTraffic(usual, PHASE_DURATION);
      workers.clearResults();
      scenario.accept(workers);
      double searchCount = workers.countCompletions(observed) + workers.countRefusals(observed);
      System.out.printf(
          "%-40s p99 %6.1f ms, refused %5.1f%%, within 50 ms %5.1f%%%n",
          name,
          workers.computeP99Millis(observed),
          100.0 * workers.countRefusals(observed) / searchCount,
          100.0
              * (double) workers.countCompletionsWithin(observed, Duration.ofMillis(50))
              / searchCount);
    }
  }

  /** Has a mean of 0.5 ms and a p99 of about 8 ms. */
  private static List<Traffic> createLargeShardMix(double load) {
    return List.of(
        new Traffic(1, /* meanMillis= */ 0.2, /* logDeviation= */ 1.2, 0.3 * load),
        new Traffic(2, /* meanMillis= */ 0.8, /* logDeviation= */ 1.2, 0.3 * load),
        new Traffic(3, /* meanMillis= */ 3, /* logDeviation= */ 1, 0.3 * load),
        new Traffic(4, /* meanMillis= */ 8, /* logDeviation= */ 0.6, 0.1 * load));
  }

  private static List<Traffic> createShapes(
      int firstShape, int count, double meanMillis, double cpuShare) {
    return IntStream.range(firstShape, firstShape + count)
        .mapToObj(
            shape -> new Traffic(shape, meanMillis, /* logDeviation= */ 0.3, cpuShare / count))
        .toList();
  }

  private static List<Traffic> concatMixes(List<Traffic> first, List<Traffic> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
