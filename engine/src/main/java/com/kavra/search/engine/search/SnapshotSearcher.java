package com.kavra.search.engine.search;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.neighbor.NeighborQuery;
import com.kavra.search.engine.search.neighbor.VectorSample;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.engine.search.statistics.KeyCounts;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.vector.Neighbor;
import java.util.List;
import java.util.function.Predicate;

/**
 * Runs searches over snapshots. Thread-safe. The caller retains the snapshot for as long as it runs
 * a task, and from a search until the fetch of its hits (I5).
 */
public interface SnapshotSearcher {
  /** Counts the live documents of {@code partitions}; the result is valid only for {@code keys}. */
  ResumableTask<CountTable> startStatistics(
      List<StatisticsKey> keys, EngineSnapshot snapshot, Predicate<PartitionId> partitions);

  /** Like {@link #startStatistics}, with the counts by the index of their key. */
  default ResumableTask<KeyCounts> startCounts(
      List<StatisticsKey> keys, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    return startStatistics(keys, snapshot, partitions)
        .mapResult(table -> KeyCounts.fromTable(keys, table));
  }

  /**
   * Finds the best hits, counts hits and aggregates. Every hit has source ordinal 0.
   *
   * @param statistics the cluster-wide values of {@link CompiledSearch#getStatisticsKeys}
   */
  ResumableTask<QueryResult> startSearch(
      CompiledSearch search, long[] statistics, EngineSnapshot snapshot, SearchScope scope);

  /**
   * Finds the best neighbors among the live documents of {@code partitions}, in {@link
   * Neighbor#ORDER}.
   */
  ResumableTask<List<Neighbor>> startNeighborSearch(
      NeighborQuery query, EngineSnapshot snapshot, Predicate<PartitionId> partitions);

  /** Reads the vectors of {@code field} that {@code selection} names. */
  default ResumableTask<VectorSample> startVectorSample(
      FieldMapping field,
      VectorSample.Selection selection,
      EngineSnapshot snapshot,
      Predicate<PartitionId> partitions) {
    return ResumableTask.fromStep(
        () -> VectorSample.readSample(field, selection, snapshot, partitions));
  }

  /**
   * Scores the hits at {@code addresses} for the rescore stage at {@code stageIndex}. The result
   * has one row for its query, or one for each feature of its model, with NaN where a hit does not
   * match.
   */
  ResumableTask<float[][]> startRescore(
      CompiledSearch search,
      long[] statistics,
      EngineSnapshot snapshot,
      int stageIndex,
      long[] addresses);

  /** Reads the documents of {@code hits}, which a search of {@code snapshot} returned. */
  ResumableTask<List<FetchedDocument>> startFetch(
      CompiledSearch search, EngineSnapshot snapshot, List<RankedHit> hits);

  /** Returns whether {@link #startFetch} would probably not read the disk for {@code hit}. */
  default boolean isHitCached(CompiledSearch search, EngineSnapshot snapshot, RankedHit hit) {
    return true;
  }

  /**
   * Starts adding what needs scores to the {@code documents} of {@code hits}: explanations and
   * inner hits.
   */
  ResumableTask<List<FetchedDocument>> startHitDetails(
      CompiledSearch search,
      long[] statistics,
      EngineSnapshot snapshot,
      List<RankedHit> hits,
      List<FetchedDocument> documents);
}
