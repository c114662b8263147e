package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardLimitsTest {
  @ParameterizedTest
  @CsvSource({
    "0, 48, 0",
    "1, 48, 1",
    "10, 48, 3",
    "20, 48, 4",
    "50, 48, 6",
    "20, 1, 20",
    "20, 4, 10"
  })
  void asksEachShardForFewerHits(int hitCount, int shardCount, int expectedLimit) {
    assertThat(ShardLimits.computeHitLimit(hitCount, 1.0 / shardCount)).isEqualTo(expectedLimit);
  }

  @Test
  void sharesADeepPageAlmostEvenly() {
    assertThat(ShardLimits.computeHitLimit(10_000, 0.5)).isBetween(5050, 5150);
  }

  @ParameterizedTest
  @CsvSource({
    "10000, 48, 255",
    "10000, 1, 10000",
    "3, 48, 3",
    "-1, 48, -1",
    "2147483647, 48, 2147483647"
  })
  void sharesTheCountLimit(int limit, int shardCount, int expectedLimit) {
    assertThat(ShardLimits.computeCountLimit(limit, 1.0 / shardCount)).isEqualTo(expectedLimit);
  }
}
