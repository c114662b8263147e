package com.kavra.search.engine.search;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** Searches the leaves of a snapshot, one after another. A node has one instance. */
public final class LeafSearcher implements SnapshotSearcher {
  private final SearchCache cache;

  public LeafSearcher(SearchCache cache) {
    this.cache = cache;
  }

  @Override
  public ResumableTask<CountTable> startStatistics(
      List<StatisticsKey> keys, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    return new StatisticsTask(keys, cache, snapshot, partitions);
  }

  @Override
  public void visitStatistics(
      IndexSchema schema,
      EngineSnapshot snapshot,
      Predicate<PartitionId> partitions,
      ObjLongConsumer<StatisticsKey> visitor) {
    StatisticsScan scan = new StatisticsScan(snapshot, partitions);
    for (FieldMapping field : schema.mapping().getFields()) {
      if (field.type() == FieldType.TEXT) {
        List<StatisticsKey> keys =
            List.of(
                new StatisticsKey(StatisticsKey.Kind.DOCUMENT_COUNT, field.name(), ""),
                new StatisticsKey(StatisticsKey.Kind.TOKEN_COUNT, field.name(), ""));
        long[] values =
            startStatistics(keys, snapshot, partitions).runToCompletion().getValues(keys);
        visitor.accept(keys.get(0), values[0]);
        visitor.accept(keys.get(1), values[1]);
        scan.visitTerms(field.name(), visitor);
      }
    }
  }

  @Override
  public ResumableTask<QueryResult> startSearch(
      CompiledSearch search, long[] statistics, EngineSnapshot snapshot, SearchScope scope) {
    return new SearchExecution(
        SearchState.create(search, statistics, snapshot, scope), cache, snapshot);
  }

  @Override
  public ResumableTask<List<FetchedDocument>> startFetch(
      CompiledSearch search, EngineSnapshot snapshot, List<RankedHit> hits) {
    return new FetchTask(search, snapshot, hits);
  }
}
