package com.kavra.search.cluster.search.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.statistics.CorpusSummary.Freshness;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.ShardId;
import com.kavra.search.scheduler.memory.HeapAccount;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CorpusSummaryTest {
  private static final ShardId SHARD = new ShardId(0);

  @Test
  void sumsShards() {
    CorpusSummary sum =
        new CorpusSummary(2_000_000_000L, Map.of(SHARD, 7L), CountTable.EMPTY)
            .add(new CorpusSummary(2_000_000_000L, Map.of(new ShardId(1), 9L), CountTable.EMPTY));

    CorpusSummary received = CorpusSummary.CODEC.decode(CorpusSummary.CODEC.encode(sum));

    assertThat(received.documentCount()).isEqualTo(4_000_000_000L);
    assertThat(received.textChangeCounts()).isEqualTo(Map.of(SHARD, 7L, new ShardId(1), 9L));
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
    "500000, 60000, 560000, MISLEADING",
    "1000000, 900000, 1900000, DUE",
  })
  void judgesChangesByTheSizeOfTheIndex(
      long builtDocumentCount, long changeCount, long documentCount, Freshness expected) {
    CorpusSummary summary =
        new CorpusSummary(builtDocumentCount, Map.of(SHARD, 7L), CountTable.EMPTY);

    assertThat(
            summary.assessFreshness(
                CorpusState.of(
                    List.of(new ShardProgress(SHARD, 7 + changeCount, documentCount, true))),
                /* hasHiddenChanges= */ false))
        .isEqualTo(expected);
  }

  @Test
  void ignoresTheHiddenCopyOfAMovingPartition() {
    CorpusSummary summary = new CorpusSummary(1_000_000, Map.of(SHARD, 0L), CountTable.EMPTY);

    assertThat(
            summary.assessFreshness(
                CorpusState.of(
                    List.of(
                        new ShardProgress(SHARD, 200_000, 1_000_000, true),
                        new ShardProgress(new ShardId(1), 0, 300_000, false))),
                /* hasHiddenChanges= */ false))
        .isEqualTo(Freshness.CURRENT);
  }

  @ParameterizedTest
  @CsvSource({
    "the summarized shard was emptied, 20, 1, 0, 20, true, false, MISLEADING",
    "the same in a large index, 100000, 1, 0, 100000, true, false, DUE",
    "a later shard was emptied, 20, 0, 7, 20, true, true, MISLEADING",
    "documents arrived by a move, 10, 0, 7, 2010, true, false, MISLEADING",
    "the same in a large index, 100000, 0, 7, 200000, true, false, MISLEADING",
    "the changed shard is importing, 20, 0, 17, 30, false, false, MISLEADING",
  })
  void movesHideNoChange(
      String description,
      long builtDocumentCount,
      int shardNumber,
      long textChangeCount,
      long documentCount,
      boolean isWholeShard,
      boolean hasHiddenChanges,
      Freshness expected) {
    CorpusSummary summary =
        new CorpusSummary(builtDocumentCount, Map.of(SHARD, 7L), CountTable.EMPTY);
    ShardProgress progress =
        new ShardProgress(new ShardId(shardNumber), textChangeCount, documentCount, isWholeShard);

    assertThat(summary.assessFreshness(CorpusState.of(List.of(progress)), hasHiddenChanges))
        .as(description)
        .isEqualTo(expected);
  }

  @Test
  void versionsOfAllIndicesShareOneCapacity() {
    CountTable.Builder terms = new CountTable.Builder(CorpusSummary.MAX_TABLE_BYTES);
    for (int number = 100_000; number < 120_000; number++) {
      terms.addCount(
          new StatisticsKey(StatisticsKey.Kind.DOCUMENT_FREQUENCY, "title", "term" + number),
          2 + number % 1000);
    }
    CorpusSummary summary = new CorpusSummary(2000, Map.of(), terms.build());
    long capacityBytes = 3 * summary.counts().getMemoryBytes();
    VersionStore store = new VersionStore(HeapAccount.createRoot(capacityBytes));
    long usedBytes = 0;

    for (int number = 1; number <= 40; number++) {
      IndexId indexId = new IndexId(number);
      CorpusSummary prepared =
          summary.prepareVersion(CorpusSummary.EMPTY, store.computeAvailableBytes(indexId));
      store.installVersion(new StatisticsVersion(indexId, 1, prepared));
      usedBytes += prepared.counts().getMemoryBytes();
    }

    assertThat(usedBytes).isBetween(capacityBytes / 2, capacityBytes * 5 / 4);
  }
}
