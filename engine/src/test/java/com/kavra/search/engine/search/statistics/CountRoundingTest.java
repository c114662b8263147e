package com.kavra.search.engine.search.statistics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.search.plan.StatisticsKey;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CountRoundingTest {
  @Test
  void scoresStayWithinTwoPercent() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      long documentCount = random.nextLong(100_000, 200_000) << random.nextInt(15);
      long count = random.nextLong(documentCount >> random.nextInt(17));
      long[] exact = {
        documentCount,
        (long) (documentCount * random.nextDouble(1, 200)),
        random.nextBoolean() ? count + 1 : documentCount - count
      };
      long[] rounded = roundValues("title", exact.clone());
      int length = random.nextInt(1, 2000);

      assertThat(computeScore(rounded, length))
          .as("counts %d, %d and %d", exact[0], exact[1], exact[2])
          .isCloseTo(computeScore(exact, length), withinPercentage(2));
    }
  }

  @Test
  void smallChangesKeepTheValuesOfALargeField() {
    assertThat(roundValues("title", 2_000_003, 16_000_020, 50_001))
        .isEqualTo(roundValues("title", 2_000_000, 16_000_000, 50_000));
  }

  @Test
  void smallFieldsAndRankFeaturesStayExact() {
    assertThat(roundValues("title", 99_999, 777_777, 12_345))
        .containsExactly(99_999, 777_777, 12_345);
    assertThat(roundValues(".+popularity", 2_000_003, 16_000_021, 1))
        .containsExactly(2_000_003, 16_000_021, 1);
  }

  private static long[] roundValues(String field, long... values) {
    CountRounding.roundValues(
        List.of(
            new StatisticsKey(StatisticsKey.Kind.DOCUMENT_COUNT, field, ""),
            new StatisticsKey(StatisticsKey.Kind.TOKEN_COUNT, field, ""),
            new StatisticsKey(StatisticsKey.Kind.DOCUMENT_FREQUENCY, field, "camera")),
        values);
    return values;
  }

  private static float computeScore(long[] values, int length) {
    return Bm25.computeScore(
        Bm25.computeIdf(values[2], values[0]),
        new Bm25(values[0], values[1]).computeSaturation(1, Bm25.encodeLength(length)));
  }
}
