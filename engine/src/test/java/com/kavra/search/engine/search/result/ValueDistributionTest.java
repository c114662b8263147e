package com.kavra.search.engine.search.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueDistributionTest {
  private static final List<Double> PERCENTS = List.of(0.0, 0.1, 25.0, 50.0, 99.0, 100.0);

  @ParameterizedTest
  @CsvSource({"1, 0", "8192, 0", "8193, 0.002", "200000, 0.002"})
  void everyDivisionGivesTheSamePercentilesNearTheExactOnes(
      int valueCount, double maxRelativeError) {
    SplittableRandom random = new SplittableRandom(valueCount);
    double[] values =
        random.doubles(valueCount, -2, 5).map(exponent -> Math.pow(10, exponent)).toArray();
    ValueDistribution whole = new ValueDistribution(ValueFormat.UNMAPPED);
    List<ValueDistribution> parts =
        Stream.generate(() -> new ValueDistribution(ValueFormat.UNMAPPED)).limit(5).toList();
    Arrays.stream(values).forEach(whole::addValue);
    Arrays.sort(values);
    Arrays.stream(values)
        .forEach(
            value -> parts.get(random.nextInt(1 + random.nextInt(parts.size()))).addValue(value));

    ValueDistribution merged =
        parts.stream()
            .map(ValueDistribution.CODEC::encode)
            .map(ValueDistribution.CODEC::decode)
            .reduce(ValueDistribution::mergeDistribution)
            .orElseThrow();

    List<Double> actual = merged.computePercentiles(PERCENTS, /* usesNearestRank= */ false);
    assertThat(actual).isEqualTo(whole.computePercentiles(PERCENTS, /* usesNearestRank= */ false));
    for (int i = 0; i < PERCENTS.size(); i++) {
      double expected =
          values[Math.min(valueCount - 1, (int) (PERCENTS.get(i) * valueCount / 100))];
      assertThat(Math.abs(actual.get(i) / expected - 1)).isLessThanOrEqualTo(maxRelativeError);
    }
  }
}
