package com.kavra.search.cluster.search.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.IndexId;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CountCacheTest {
  private static final int MAX_BYTES = 100_000;
  private static final int WORD_LENGTH = 250;

  @Test
  void fuzzyWordsOfAllIndicesShareOneLimit() {
    CountCache cache = new CountCache(MAX_BYTES);
    long cachedCount = 0;

    for (int number = 1; number <= 100; number++) {
      IndexId indexId = new IndexId(number);
      IntStream.range(0, 20).forEach(word -> cache.putValue(indexId, 1, createKey(word), 1));
    }
    for (int number = 1; number <= 100; number++) {
      IndexId indexId = new IndexId(number);
      cachedCount +=
          IntStream.range(0, 20)
              .filter(word -> cache.getValue(indexId, 1, createKey(word)) != CountTable.UNKNOWN)
              .count();
    }

    assertThat(cachedCount).isPositive();
    assertThat(cache.getMemoryBytes()).isBetween(cachedCount * WORD_LENGTH, (long) MAX_BYTES);
  }

  private static StatisticsKey createKey(int number) {
    return new StatisticsKey(
        StatisticsKey.Kind.FUZZY_FREQUENCY,
        "title",
        "",
        new TermPattern.Fuzzy(number + "x".repeat(WORD_LENGTH), 1, 0, /* transpositions= */ true));
  }
}
