package com.kavra.search.cluster.search.fanout;

import static com.google.common.base.Preconditions.checkState;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.neighbor.NeighborQuery;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.scheduler.TimeSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Searches {@link FakeShard}s, whose partitions each hold {@link #DOCUMENTS_PER_PARTITION} matches.
 * A document's number is its id and its address. It omits all that a {@link SearchScope} permits.
 */
final class FakeSearcher implements SnapshotSearcher {
  static final int DOCUMENTS_PER_PARTITION = 50;

  IntToDoubleFunction scoreFunction = number -> new SplittableRandom(number).nextDouble();

  /** The only statistic, and its value on each shard. */
  static final StatisticsKey TOKEN_COUNT_KEY =
      new StatisticsKey(StatisticsKey.Kind.TOKEN_COUNT, "title", "");

  IntPredicate isCached = _ -> true;

  /** Returns the time slices that a search takes on one shard, or throws its failure. */
  ToIntFunction<SearchRequest> sliceCountFunction = _ -> 1;

  /** Spares a simulation of many searches the ranking, and the record of their scopes. */
  boolean findsNothing;

  int diskReadCount;
  long tokenCount;

  final List<SearchScope> searchedScopes = new ArrayList<>();

  static IntStream streamDocumentNumbers(PartitionId partition) {
    int first =
        (partition.generation() * ReadCluster.SLOT_COUNT + partition.slot())
            * DOCUMENTS_PER_PARTITION;
    return IntStream.range(first, first + DOCUMENTS_PER_PARTITION);
  }

  /** Returns the documents of {@code partitions} that have a positive score, best first. */
  List<RankedHit> rankDocuments(Stream<PartitionId> partitions) {
    return partitions
        .flatMapToInt(FakeSearcher::streamDocumentNumbers)
        .mapToObj(
            number ->
                new RankedHit(
                    0,
                    number,
                    (float) scoreFunction.applyAsDouble(number),
                    number,
                    ReadCluster.INDEX_ID,
                    List.of()))
        .filter(hit -> hit.score() > 0)
        .sorted((left, right) -> ResultMerger.compareHits(List.of(), left, right))
        .toList();
  }

  @Override
  public ResumableTask<QueryResult> startSearch(
      CompiledSearch search, long[] statistics, EngineSnapshot snapshot, SearchScope scope) {
    if (findsNothing) {
      return createSlicedTask(1, new QueryResult(0, true, Float.NaN, List.of(), List.of()));
    }
    searchedScopes.add(scope);
    List<RankedHit> matches =
        rankDocuments(
            ((FakeShard.Content) snapshot).getPartitions().stream().filter(scope.partitions()));
    List<RankedHit> hits =
        matches.stream()
            .filter(
                hit ->
                    scope.threshold() == null
                        || ResultMerger.compareHits(List.of(), hit, scope.threshold()) <= 0)
            .limit(scope.hitLimit())
            .toList();
    return createSlicedTask(
        sliceCountFunction.applyAsInt(search.getRequest()),
        new QueryResult(
            Math.min(matches.size(), scope.hitCountLimit() + 1L),
            matches.size() <= scope.hitCountLimit(),
            Float.NaN,
            hits,
            new ResultMerger(search.getRequest()).createEmptyResult().aggregations()));
  }

  @Override
  public ResumableTask<List<Neighbor>> startNeighborSearch(
      NeighborQuery query, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    throw new UnsupportedOperationException("the fake snapshots have no vectors");
  }

  @Override
  public ResumableTask<List<FetchedDocument>> startFetch(
      CompiledSearch search, EngineSnapshot snapshot, List<RankedHit> hits) {
    Set<Integer> numbers =
        ((FakeShard.Content) snapshot)
            .getPartitions().stream()
                .flatMapToInt(FakeSearcher::streamDocumentNumbers)
                .boxed()
                .collect(Collectors.toSet());
    checkState(
        hits.stream().allMatch(hit -> numbers.contains((int) hit.address())),
        "a hit belongs to another shard");
    hits.forEach(hit -> diskReadCount += isHitCached(search, snapshot, hit) ? 0 : 1);
    return ResumableTask.fromStep(
        () ->
            hits.stream()
                .map(hit -> new FetchedDocument(Long.toString(hit.address()), 0, 0, null, Map.of()))
                .toList());
  }

  @Override
  public boolean isHitCached(CompiledSearch search, EngineSnapshot snapshot, RankedHit hit) {
    return isCached.test((int) hit.address());
  }

  @Override
  public ResumableTask<CountTable> startStatistics(
      List<StatisticsKey> keys, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    CountTable.Builder table = new CountTable.Builder();
    table.addCount(new StatisticsKey(StatisticsKey.Kind.DOCUMENT_COUNT, "title", ""), 1);
    table.addCount(TOKEN_COUNT_KEY, tokenCount);
    return ResumableTask.fromStep(table::build);
  }

  @Override
  public ResumableTask<List<FetchedDocument>> startHitDetails(
      CompiledSearch search,
      long[] statistics,
      EngineSnapshot snapshot,
      List<RankedHit> hits,
      List<FetchedDocument> documents) {
    throw new UnsupportedOperationException("no test uses [explain]");
  }

  private static <T> ResumableTask<T> createSlicedTask(int sliceCount, T result) {
    return new ResumableTask<>() {
      private int remainingSliceCount = sliceCount;

      @Override
      public boolean run(TimeSlice slice) {
        return --remainingSliceCount == 0;
      }

      @Override
      public T getResult() {
        return result;
      }
    };
  }

  @Override
  public ResumableTask<float[][]> startRescore(
      CompiledSearch search,
      long[] statistics,
      EngineSnapshot snapshot,
      int stageIndex,
      long[] addresses) {
    throw new UnsupportedOperationException("no test uses [rescore]");
  }
}
