package com.kavra.search.cluster.search.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.statistics.CorpusSummary.Freshness;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.plan.StatisticsKey.Kind;
import com.kavra.search.model.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CorpusSummaryTest {
  private static final ShardId SHARD = new ShardId(0);
  private static final StatisticsKey FIELD_KEY =
      new StatisticsKey(Kind.DOCUMENT_COUNT, "title", "");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void sumsShardsExactly(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<StatisticsKey, Long> expected = new HashMap<>();
    CorpusSummary sum = CorpusSummary.EMPTY;
    for (int shard = 0; shard < 4; shard++) {
      CountTable.Builder builder = new CountTable.Builder(1000);
      for (int term = 0; term < 500; term += 1 + random.nextInt(4)) {
        long count = 1L + random.nextInt(2);
        builder.addCount(createTermKey(term), count);
        expected.merge(createTermKey(term), count, Long::sum);
      }
      sum = sum.add(new CorpusSummary(10, Map.of(new ShardId(shard), 10L), builder.build()));
    }

    CorpusSummary received =
        CorpusSummary.CODEC.decode(CorpusSummary.CODEC.encode(sum.dropRareTerms()));

    assertThat(received.documentCount()).isEqualTo(40);
    assertThat(received.textChangeCounts()).hasSize(4);
    expected.forEach((key, count) -> assertThat(received.counts().getCount(key)).isEqualTo(count));
  }

  @Test
  void keepsFieldsAndTheMostFrequentTermsWithinItsLimit() {
    CountTable.Builder builder = new CountTable.Builder(100);
    builder.addCount(FIELD_KEY, 2);
    for (int term = 1; term <= 1000; term++) {
      builder.addCount(createTermKey(term), term);
    }

    CountTable table = builder.build();

    assertThat(table.getSize()).isEqualTo(101);
    assertThat(table.getCount(FIELD_KEY)).isEqualTo(2);
    assertThat(table.getCount(createTermKey(901))).isEqualTo(901);
    assertThat(table.getCount(createTermKey(900))).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, CURRENT",
    "0, 1, 1, MISLEADING",
    "10, 1, 10, MISLEADING",
    "1000, 10, 1010, CURRENT",
    "1000, 11, 1000, MISLEADING",
    "1000000, 400000, 1005000, CURRENT",
    "1000000, 600000, 1000000, DUE",
    "1000000, 20000, 1020000, DUE",
    "1000000, 200000, 800000, MISLEADING",
  })
  void judgesChangesByTheSizeOfTheIndex(
      long builtDocumentCount, long changeCount, long documentCount, Freshness expected) {
    CorpusSummary summary =
        new CorpusSummary(builtDocumentCount, Map.of(SHARD, 7L), CountTable.EMPTY);

    assertThat(
            summary.assessFreshness(
                List.of(new ShardProgress(SHARD, 7 + changeCount, documentCount, true))))
        .isEqualTo(expected);
  }

  @Test
  void ignoresTheHiddenCopyOfAMovingPartition() {
    CorpusSummary summary = new CorpusSummary(1_000_000, Map.of(SHARD, 0L), CountTable.EMPTY);

    assertThat(
            summary.assessFreshness(
                List.of(
                    new ShardProgress(SHARD, 200_000, 1_000_000, true),
                    new ShardProgress(new ShardId(1), 0, 300_000, false))))
        .isEqualTo(Freshness.CURRENT);
  }

  private static StatisticsKey createTermKey(int term) {
    return new StatisticsKey(Kind.DOCUMENT_FREQUENCY, "title", "term" + term);
  }
}
