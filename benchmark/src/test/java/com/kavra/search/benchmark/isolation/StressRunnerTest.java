package com.kavra.search.benchmark.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.RunResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StressRunnerTest {

  private static final Duration WINDOW = Duration.ofSeconds(5);
  private static final RunResult.Traffic FAST = createTraffic(10_000, 20, 0);
  private static final RunResult.Traffic SLOW = createTraffic(9_000, 51, 1_000);

  private final StressTimeline timeline = new StressTimeline(System.nanoTime(), WINDOW, _ -> {});

  @Test
  void ignoresOnlyWindowsWithinAnExemption() {
    timeline.exemptWindows(WINDOW, WINDOW.plusSeconds(4));

    assertThat(findMissedMeasures(0, FAST, SLOW, FAST)).isEmpty();
    assertThat(findMissedMeasures(0, FAST, SLOW, SLOW))
        .containsExactly(
            "Missed windows", "Worst window's search p99, ms", "Failed search operations, %");
  }

  @Test
  void missesAWindowWithTooFewAnswers() {
    assertThat(findMissedMeasures(0, FAST, createTraffic(98, 20, 2)))
        .containsExactly("Missed windows");
    assertThat(findMissedMeasures(0, FAST, createTraffic(0, 0, 0)))
        .containsExactly("Missed windows");
  }

  @Test
  void countsFailuresAfterTheLastWindow() {
    assertThat(findMissedMeasures(10, FAST)).isEmpty();
    assertThat(findMissedMeasures(11, FAST)).containsExactly("Failed search operations, %");
  }

  private List<String> findMissedMeasures(long lateErrorCount, RunResult.Traffic... searches) {
    List<WindowVerdict> verdicts =
        IntStream.range(0, searches.length)
            .mapToObj(
                index ->
                    new RunResult.Window(
                        5.0 * index,
                        Map.of(
                            RequestClass.SIMPLE_SEARCH, searches[index], RequestClass.WRITE, FAST)))
            .map(window -> timeline.createVerdict("phase", window))
            .toList();
    RunResult.Traffic total =
        createTraffic(
            Stream.of(searches).mapToLong(RunResult.Traffic::successCount).sum(),
            0,
            lateErrorCount + Stream.of(searches).mapToLong(RunResult.Traffic::getErrorCount).sum());
    return StressRunner.createCriteria(
            "phase",
            verdicts,
            requestClass ->
                requestClass == RequestClass.WRITE
                    ? createTraffic(FAST.successCount() * searches.length, 20, 0)
                    : total)
        .stream()
        .filter(criterion -> !criterion.isMet())
        .map(Criterion::measure)
        .toList();
  }

  private static RunResult.Traffic createTraffic(long successCount, double p99, long errorCount) {
    return new RunResult.Traffic(
        successCount,
        new RunResult.Latency(successCount, p99, p99, p99, p99),
        Map.of("timeout", errorCount));
  }
}
