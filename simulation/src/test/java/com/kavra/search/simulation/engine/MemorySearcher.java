package com.kavra.search.simulation.engine;

import com.google.common.primitives.Floats;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.HybridExecution;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.neighbor.NeighborQuery;
import com.kavra.search.engine.search.neighbor.VectorSample;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.job.JobCursor;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SortKey;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.scheduler.TimeSlice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Searches {@link MemorySnapshot}s. Every query but {@code knn} matches every live document. A
 * sorted search sorts by value or by {@code _doc} and {@code _id}, and a scored one gives each
 * document a score from the statistics of its title word.
 */
public final class MemorySearcher implements SnapshotSearcher {
  private static final List<StatisticsKey> ALL_KEYS =
      List.of(
          new StatisticsKey(StatisticsKey.Kind.DOCUMENT_COUNT, "title", ""),
          new StatisticsKey(StatisticsKey.Kind.TOKEN_COUNT, "title", ""),
          new StatisticsKey(StatisticsKey.Kind.DOCUMENT_FREQUENCY, "title", "blue"),
          new StatisticsKey(StatisticsKey.Kind.DOCUMENT_FREQUENCY, "title", "red"));

  @Override
  public ResumableTask<CountTable> startStatistics(
      List<StatisticsKey> keys, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    return createTask(
        () -> {
          CountTable.Builder table = new CountTable.Builder();
          ALL_KEYS.stream()
              .filter(keys::contains)
              .forEach(key -> table.addCount(key, countDocuments(key, snapshot, partitions)));
          return table.build();
        });
  }

  @Override
  public ResumableTask<QueryResult> startSearch(
      CompiledSearch search, long[] statistics, EngineSnapshot snapshot, SearchScope scope) {
    if (HybridExecution.needsRankings(search, scope)) {
      return new HybridExecution(
              (part, partScope) -> startSearch(part, statistics, snapshot, partScope), hits -> hits)
          .startSearch(search, scope);
    }
    return createTask(
        () -> {
          SearchRequest request = search.getRequest();
          MemoryVectors.checkNeighbors(request.query(), snapshot, scope.partitions());
          List<RankedHit> hits = new ArrayList<>();
          List<DocumentState> allDocuments = getLiveDocuments(snapshot, _ -> true);
          for (DocumentState document : getLiveDocuments(snapshot, scope.partitions())) {
            if (!MemoryVectors.matches(request.query(), document)) {
              continue;
            }
            long value = Listing.readValue(document.source());
            boolean isScored = request.sort().isEmpty();
            boolean isInIdOrder = !isScored && request.sort().getFirst() instanceof SortKey.Doc;
            if (isInIdOrder
                && !request.searchAfter().isEmpty()
                && new JobCursor(0, request.searchAfter().getLast().asText())
                    .hasPassed(document.id())) {
              continue;
            }
            List<SortValue> sortValues =
                isInIdOrder
                    ? List.of(
                        new SortValue.OfLong(JobCursor.computeOrderValue(document.id())),
                        new SortValue.OfString(document.id()))
                    : List.of(new SortValue.OfLong(value));
            hits.add(
                new RankedHit(
                    0,
                    allDocuments.indexOf(document),
                    isScored ? computeScore(search, statistics, value) : Float.NaN,
                    DocumentIds.computeHash(document.id()),
                    search.getIndexId(),
                    isScored ? List.of() : sortValues));
          }
          hits.sort((left, right) -> ResultMerger.compareHits(request.sort(), left, right));
          RankedHit threshold = scope.threshold();
          List<RankedHit> topHits =
              hits.stream()
                  .filter(
                      hit ->
                          threshold == null
                              || ResultMerger.compareHits(request.sort(), hit, threshold) <= 0)
                  .limit(Math.min(scope.hitLimit(), request.from() + request.size()))
                  .toList();
          float maxScore = topHits.isEmpty() ? Float.NaN : topHits.getFirst().score();
          return new QueryResult(hits.size(), true, maxScore, topHits, List.of());
        });
  }

  @Override
  public ResumableTask<List<Neighbor>> startNeighborSearch(
      NeighborQuery query, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    return createTask(
        () -> MemoryVectors.findNeighbors(query, (MemorySnapshot) snapshot, partitions));
  }

  @Override
  public ResumableTask<VectorSample> startVectorSample(
      FieldMapping field,
      VectorSample.Selection selection,
      EngineSnapshot snapshot,
      Predicate<PartitionId> partitions) {
    return createTask(
        () -> MemoryVectors.readSample(selection, (MemorySnapshot) snapshot, partitions));
  }

  @Override
  public ResumableTask<List<FetchedDocument>> startFetch(
      CompiledSearch search, EngineSnapshot snapshot, List<RankedHit> hits) {
    return createTask(
        () -> {
          List<DocumentState> allDocuments = getLiveDocuments(snapshot, _ -> true);
          return hits.stream()
              .map(hit -> allDocuments.get((int) hit.address()))
              .map(
                  it ->
                      new FetchedDocument(
                          it.id(), it.version(), it.sequenceNumber(), it.source(), Map.of()))
              .toList();
        });
  }

  /** Every rescore query and every feature gives a document its value. */
  @Override
  public ResumableTask<float[][]> startRescore(
      CompiledSearch search,
      long[] statistics,
      EngineSnapshot snapshot,
      int stageIndex,
      long[] addresses) {
    return createTask(
        () -> {
          List<DocumentState> allDocuments = getLiveDocuments(snapshot, _ -> true);
          float[] values =
              Floats.toArray(
                  LongStream.of(addresses)
                      .mapToObj(
                          address -> Listing.readValue(allDocuments.get((int) address).source()))
                      .toList());
          int rowCount =
              search.getRequest().rescore().stages().get(stageIndex).query()
                      instanceof SearchQuery.Features features
                  ? features.queriesByName().size()
                  : 1;
          return Collections.nCopies(rowCount, values).toArray(float[][]::new);
        });
  }

  private static float computeScore(CompiledSearch search, long[] statistics, long value) {
    int position =
        search
            .getStatisticsKeys()
            .indexOf(
                new StatisticsKey(
                    StatisticsKey.Kind.DOCUMENT_FREQUENCY, "title", Listing.getTitleWord(value)));
    return position < 0 ? 1 : 1f / (float) (1 + statistics[position]);
  }

  private static long countDocuments(
      StatisticsKey key, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    return getLiveDocuments(snapshot, partitions).stream()
        .map(document -> Listing.getTitleWord(Listing.readValue(document.source())))
        .filter(word -> key.term().isEmpty() || key.term().equals(word))
        .count();
  }

  private static List<DocumentState> getLiveDocuments(
      EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    return ((MemorySnapshot) snapshot).getLiveDocuments(partitions);
  }

  /** The task yields while its slice is expired, so that other events can come in between. */
  private static <T> ResumableTask<T> createTask(Supplier<T> work) {
    return new ResumableTask<>() {
      private T result;

      @Override
      public boolean run(TimeSlice slice) {
        if (slice.isExpired()) {
          return false;
        }
        result = work.get();
        return true;
      }

      @Override
      public T getResult() {
        return result;
      }
    };
  }

  @Override
  public ResumableTask<List<FetchedDocument>> startHitDetails(
      CompiledSearch search,
      long[] statistics,
      EngineSnapshot snapshot,
      List<RankedHit> hits,
      List<FetchedDocument> documents) {
    throw new UnsupportedOperationException("the simulated workload does not use [explain]");
  }
}
