package com.kavra.search.engine.search.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest
  @CsvSource({"60000, 0.7, 0", "300000, 0.95, 0", "100000, 0.8, 0.4", "10000, 0.1, 0"})
  void sampleBoundsTheRankErrorForEveryDivision(
      int valueCount, double denseShare, double equalShare) {
    SplittableRandom random = new SplittableRandom(valueCount);
    long dayMillis = 86_400_000;
    long startMillis = 1_700_000_000_000L;
    double[] values =
        random
            .doubles(valueCount)
            .map(
                share ->
                    share < equalShare
                        ? startMillis + dayMillis / 2
                        : share < denseShare
                            ? startMillis + random.nextLong(dayMillis)
                            : random.nextLong(startMillis))
            .toArray();
    ValueDistribution whole = new ValueDistribution(ValueFormat.UNMAPPED);
    List<ValueDistribution> parts =
        Stream.generate(() -> new ValueDistribution(ValueFormat.UNMAPPED)).limit(7).toList();
    for (int i = 0; i < valueCount; i++) {
      whole.addValue(values[i]);
      whole.sampleValue(i, values[i]);
      int document = valueCount - 1 - i;
      ValueDistribution part = parts.get(random.nextInt(1 + random.nextInt(parts.size())));
      part.addValue(values[document]);
      part.sampleValue(document, values[document]);
    }
    ValueDistribution merged =
        parts.stream()
            .map(ValueDistribution.CODEC::encode)
            .map(ValueDistribution.CODEC::decode)
            .reduce(ValueDistribution::mergeDistribution)
            .orElseThrow();
    List<Double> percents = IntStream.range(1, 100).mapToObj(percent -> (double) percent).toList();

    List<Double> actual = merged.computePercentiles(percents, /* usesNearestRank= */ false);

    assertThat(actual)
        .isSorted()
        .isEqualTo(whole.computePercentiles(percents, /* usesNearestRank= */ false));
    Arrays.sort(values);
    for (int percent = 2; percent < 99; percent++) {
      assertThat(actual.get(percent - 1))
          .isBetween(
              values[(percent - 1) * valueCount / 100], values[(percent + 1) * valueCount / 100]);
    }
  }

  @Test
  void onlyARoundedDenseKeyNeedsASample() {
    ValueDistribution distribution = new ValueDistribution(ValueFormat.UNMAPPED);
    IntStream.range(0, 20_000).forEach(distribution::addValue);
    assertThat(ValueDistribution.needsSamples(List.of(distribution))).isFalse();

    ValueDistribution exact = new ValueDistribution(ValueFormat.UNMAPPED);
    IntStream.range(0, 1000).forEach(_ -> exact.addValue(7));
    assertThat(ValueDistribution.needsSamples(List.of(exact))).isFalse();
    assertThat(ValueDistribution.needsSamples(List.of(distribution.mergeDistribution(exact))))
        .isTrue();
  }
}
