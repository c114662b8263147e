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

class CountTableTest {
  @Test
  void sumOfShardsIsExact() {
    SplittableRandom random = new SplittableRandom(1);
    Map<String, Long> expected = new HashMap<>();
    CountTable sum = CountTable.EMPTY;
    for (int shard = 0; shard < 5; shard++) {
      Map<String, Long> counts = new HashMap<>();
      for (int i = 0; i < 5000; i++) {
        counts.merge("t" + (int) Math.pow(2000, random.nextDouble()), 1L, Long::sum);
      }
      counts.forEach((term, count) -> expected.merge(term, count, Long::sum));
      sum = sum.add(createTable(5000, counts));
    }

    CountTable table = CountTable.CODEC.decode(CountTable.CODEC.encode(sum));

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
          .forEach((key, count) -> assertThat(table.getValue(key)).as("%s", key).isEqualTo(count));
    }
  }

  @Test
  void keepsCountsPastTheIntegerRange() {
    StatisticsKey brandKey = new StatisticsKey(Kind.DOCUMENT_FREQUENCY, "brand", "acme");
    CountTable.Builder builder = new CountTable.Builder();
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
        .containsExactly(2, 1, 19_990_000_000L, 10_000_000_000L);
  }

  private static CountTable createTable(long documentCount, Map<String, Long> counts) {
    CountTable.Builder builder = new CountTable.Builder();
    builder.addCount(new StatisticsKey(Kind.DOCUMENT_COUNT, "title", ""), documentCount);
    new TreeMap<>(counts).forEach((term, count) -> builder.addCount(createTermKey(term), count));
    return builder.build();
  }

  private static StatisticsKey createTermKey(String term) {
    return new StatisticsKey(Kind.DOCUMENT_FREQUENCY, "title", term);
  }
}
