package com.kavra.search.benchmark.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.RunResult.Latency;
import com.kavra.search.benchmark.load.RunResult.Traffic;
import com.kavra.search.benchmark.load.RunResult.Window;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadScenarioTest {
  private static final Traffic FAST = new Traffic(100, new Latency(100, 1, 9, 9, 9), Map.of());
  private static final Traffic SLOW = new Traffic(100, new Latency(100, 1, 90, 90, 90), Map.of());
  private static final Traffic REFUSING = new Traffic(100, FAST.latency(), Map.of("429", 1L));
  private static final Traffic SILENT = new Traffic(0, new Latency(0, 0, 0, 0, 0), Map.of());

  @Test
  void recoveryIsImmediateIfEveryLaterWindowIsWithinTheLimits() {
    assertThat(computeRecoverySeconds(SLOW, FAST, FAST, FAST)).isZero();
  }

  @Test
  void oneFastWindowIsNoRecovery() {
    assertThat(computeRecoverySeconds(SLOW, FAST, SLOW, FAST, FAST, FAST)).isEqualTo(2);
  }

  @Test
  void refusalsAndMissingAnswersDelayTheRecovery() {
    assertThat(computeRecoverySeconds(SLOW, REFUSING, SILENT, FAST, FAST, FAST)).isEqualTo(2);
  }

  @Test
  void runWithoutRecoveryMissesEveryLimit() {
    double seconds = computeRecoverySeconds(SLOW, SLOW, FAST, FAST);

    assertThat(Criterion.requireAtMost("recovery", "Seconds", seconds, 1e9).isMet()).isFalse();
  }

  /** The overload ends with the first window. */
  private static double computeRecoverySeconds(Traffic... traffic) {
    List<Window> windows =
        IntStream.range(0, traffic.length)
            .mapToObj(index -> new Window(index, Map.of(RequestClass.WRITE, traffic[index])))
            .toList();
    return OverloadScenario.computeRecoverySeconds(
        windows, RequestClass.WRITE, Duration.ofSeconds(1));
  }
}
