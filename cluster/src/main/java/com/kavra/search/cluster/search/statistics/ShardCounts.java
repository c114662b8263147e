package com.kavra.search.cluster.search.statistics;

import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountRounding;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The true counts of a search's statistics keys in one snapshot. Needs feature version 6.
 *
 * @param values parallel to the keys; neither rounded nor raised to 1, and 0 for a fuzzy key
 * @param fuzzyTerms the frequencies of the expansions, or null if no key is fuzzy
 * @param isScoredWithOwnCounts whether the snapshot held the whole index, and so was scored with
 *     the statistics of these counts in place of the guess
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ShardCounts(
    long[] values, @Nullable CountTable fuzzyTerms, boolean isScoredWithOwnCounts) {
  public static final Codec<ShardCounts> CODEC =
      Codec.of(
          (writer, counts) -> {
            ReadMessages.COUNTS_CODEC.write(writer, counts.values);
            writer
                .writeNullable(counts.fuzzyTerms, CountTable.CODEC::write)
                .writeBoolean(counts.isScoredWithOwnCounts);
          },
          reader ->
              new ShardCounts(
                  ReadMessages.COUNTS_CODEC.read(reader),
                  reader.readNullable(CountTable.CODEC::read),
                  reader.readBoolean()));

  static ResumableTask<ShardCounts> startCounting(
      SnapshotSearcher searcher, List<StatisticsKey> keys, ShardView view, boolean isWholeIndex) {
    return searcher
        .startCounts(keys, view.snapshot().engine(), view.getPartitionFilter())
        .mapResult(
            counts ->
                new ShardCounts(
                    counts.values(),
                    counts.fuzzyTerms() == CountTable.EMPTY ? null : counts.fuzzyTerms(),
                    isWholeIndex));
  }

  public long estimateMemoryBytes() {
    return (long) Long.BYTES * values.length
        + (fuzzyTerms == null ? 0 : fuzzyTerms.getMemoryBytes());
  }

  /**
   * Returns the rounded statistics of {@code keys} in the union of {@code shards}.
   *
   * @param fuzzyValues parallel to the keys, and read only for the fuzzy ones
   */
  static long[] computeStatistics(
      List<StatisticsKey> keys, List<ShardCounts> shards, long[] fuzzyValues) {
    long[] sums = new long[keys.size()];
    for (ShardCounts shard : shards) {
      for (int i = 0; i < sums.length; i++) {
        sums[i] += shard.values[i];
      }
    }
    for (int i = 0; i < sums.length; i++) {
      sums[i] =
          switch (keys.get(i).kind()) {
            case DOCUMENT_COUNT, TOKEN_COUNT, EXACT_FREQUENCY -> sums[i];
            case DOCUMENT_FREQUENCY -> Math.max(1, sums[i]); // As in CountTable.
            case FUZZY_FREQUENCY -> fuzzyValues[i];
          };
    }
    CountRounding.roundValues(keys, sums);
    return sums;
  }

  /** Returns the statistics of an index that has only these counts. Call it on a worker. */
  public long[] computeOwnStatistics(List<StatisticsKey> keys) {
    return computeStatistics(
        keys, List.of(this), fuzzyTerms == null ? values : fuzzyTerms.getValues(keys));
  }
}
