package com.kavra.search.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LinkQualityTest {
  private static final Duration INTERVAL = Duration.ofMillis(200);

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "packet loss, 5, 0, 200, true",
    "long round trip, 1, 0, 200, false",
    "bulk load, 5, 4000000, 200, false",
    "leader without CPU time, 5, 0, 300, false"
  })
  void countsOnlyDelaysWithoutAnotherCause(
      String cause,
      int roundsPerLateAnswer,
      long bytesInFlight,
      long timerMillis,
      boolean expected) {
    LinkQuality quality = new LinkQuality(INTERVAL);
    for (long round = 1; round <= 64; round++) {
      long acknowledgedRound = round - (round % roundsPerLateAnswer == 0 ? 2 : 1);
      quality.recordHeartbeat(
          round,
          acknowledgedRound,
          bytesInFlight,
          Duration.ofMillis(round * timerMillis).toNanos());
    }

    assertThat(quality.isLossy()).as(cause).isEqualTo(expected);
  }
}
