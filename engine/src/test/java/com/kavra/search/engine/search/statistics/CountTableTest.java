package com.kavra.search.engine.search.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.plan.StatisticsKey.Kind;
import com.kavra.search.engine.search.postings.TermPattern;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CountTableTest {
  @ParameterizedTest
  @ValueSource(longs = {2_000, 8_000, Long.MAX_VALUE})
  void sumOfShardsIsExactOrUnknown(long maxBytes) {
    SplittableRandom random = new SplittableRandom(maxBytes);
    Map<String, Long> expected = new HashMap<>();
    CountTable sum = CountTable.EMPTY;
    for (int shard = 0; shard < 5; shard++) {
      Map<String, Long> counts = new HashMap<>();
      for (int i = 0; i < 5000; i++) {
        counts.merge("t" + (int) Math.pow(2000, random.nextDouble()), 1L, Long::sum);
      }
      counts.forEach((term, count) -> expected.merge(term, count, Long::sum));
      sum = sum.add(createTable(5000, counts, maxBytes)).dropRareTerms(1, maxBytes);
    }

    CountTable table =
        CountTable.CODEC.decode(CountTable.CODEC.encode(sum.dropRareTerms(2, maxBytes)));

    assertThat(table.getMemoryBytes()).isLessThanOrEqualTo(maxBytes);
    for (int number = 1; number < 2100; number += 1 + number / 50) {
      String term = "t" + number;
      TermPattern.Fuzzy pattern = new TermPattern.Fuzzy(term, 1, 0, true);
      long highestCount =
          expected.entrySet().stream()
              .filter(entry -> pattern.matchesTerm(new BytesRef(entry.getKey())))
              .mapToLong(Map.Entry::getValue)
              .max()
              .orElse(1);
      Map.of(
              createTermKey(term),
              expected.getOrDefault(term, 1L),
              new StatisticsKey(Kind.FUZZY_FREQUENCY, "title", "", pattern),
              highestCount)
          .forEach(
              (key, count) -> {
                boolean mayBeUnknown = maxBytes != Long.MAX_VALUE && count < 200;
                assertThat(table.getValue(key))
                    .as("%s", key)
                    .isIn(count, mayBeUnknown ? CountTable.UNKNOWN : count);
              });
    }
  }

  @Test
  void keepsSmallFieldsCompleteAndCountsPastTheIntegerRange() {
    StatisticsKey brandKey = new StatisticsKey(Kind.DOCUMENT_FREQUENCY, "brand", "acme");
    CountTable.Builder builder = new CountTable.Builder(1000);
    builder.addCount(brandKey, 2);
    for (int number = 1000; number < 2000; number++) {
      builder.addCount(createTermKey("t" + number), 10_000_000L * number);
    }

    assertThat(
            builder
                .build()
                .getValues(
                    List.of(
                        brandKey,
                        new StatisticsKey(Kind.DOCUMENT_FREQUENCY, "brand", "absent"),
                        createTermKey("t1999"),
                        createTermKey("t1000"))))
        .containsExactly(2, 1, 19_990_000_000L, CountTable.UNKNOWN);
  }

  @Test
  void retainsOnlyTheValuesThatAreStillAccurate() {
    List<StatisticsKey> keys =
        List.of(
            new StatisticsKey(Kind.DOCUMENT_COUNT, "title", ""),
            createTermKey("lamp"),
            createTermKey("sofa"));
    CountTable previous = createTable(100_000, Map.of("lamp", 1000L, "sofa", 1000L), 1000);
    Map<String, Long> counts = Map.of("lamp", 1010L, "sofa", 1100L);

    assertThat(
            createTable(100_100, counts, 1000).retainSimilarValues(previous, 0.005).getValues(keys))
        .containsExactly(100_000, 1000, 1100);
    assertThat(
            createTable(102_000, counts, 1000).retainSimilarValues(previous, 0.005).getValues(keys))
        .containsExactly(102_000, 1010, 1100);
  }

  private static CountTable createTable(
      long documentCount, Map<String, Long> counts, long maxBytes) {
    CountTable.Builder builder = new CountTable.Builder(maxBytes);
    builder.addCount(new StatisticsKey(Kind.DOCUMENT_COUNT, "title", ""), documentCount);
    new TreeMap<>(counts).forEach((term, count) -> builder.addCount(createTermKey(term), count));
    return builder.build();
  }

  private static StatisticsKey createTermKey(String term) {
    return new StatisticsKey(Kind.DOCUMENT_FREQUENCY, "title", term);
  }
}
