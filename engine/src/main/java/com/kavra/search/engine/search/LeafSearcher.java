package com.kavra.search.engine.search;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.CacheSession;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.flat.FlatQuery;
import com.kavra.search.engine.search.neighbor.NeighborQuery;
import com.kavra.search.engine.search.nested.ElementLeaf;
import com.kavra.search.engine.search.plan.FeatureStatistics;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.engine.search.sort.GroupReader;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.engine.search.statistics.KeyCounts;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.vector.Neighbor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** Searches the leaves of a snapshot, one after another. A node has one instance. */
public final class LeafSearcher implements SnapshotSearcher {
  private final SearchCache cache;

  private final boolean usesFlatExecutor;
  private final ExecutorCounters counters = new ExecutorCounters();

  public LeafSearcher(SearchCache cache) {
    this(cache, /* usesFlatExecutor= */ true);
  }

  private LeafSearcher(SearchCache cache, boolean usesFlatExecutor) {
    this.cache = cache;
    this.usesFlatExecutor = usesFlatExecutor;
  }

  /**
   * Returns a searcher without the flat executor. Its answers are the same, and take longer. Use it
   * only to test that executor, or to repeat the comparison in journal/flat-executor.md.
   */
  public static LeafSearcher createGeneral(SearchCache cache) {
    return new LeafSearcher(cache, /* usesFlatExecutor= */ false);
  }

  public ExecutorCounters getCounters() {
    return counters;
  }

  @Override
  public ResumableTask<CountTable> startStatistics(
      List<StatisticsKey> keys, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    return startCounts(keys, snapshot, partitions).mapResult(counts -> counts.toTable(keys));
  }

  @Override
  public ResumableTask<KeyCounts> startCounts(
      List<StatisticsKey> keys, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    CountingTask counting = new CountingTask(keys, cache, snapshot, partitions);
    List<StatisticsKey> fuzzyKeys = new ArrayList<>(0);
    for (StatisticsKey key : keys) {
      if (key.fuzzyPattern() != null) {
        fuzzyKeys.add(key);
      }
    }
    return fuzzyKeys.isEmpty()
        ? counting
        : counting.thenRun(
            counts ->
                new FuzzyCountingTask(fuzzyKeys, cache, snapshot, partitions)
                    .mapResult(fuzzyTerms -> new KeyCounts(counts.values(), fuzzyTerms)));
  }

  /**
   * Passes every statistic of every text field to {@code visitor} once, with the value that {@link
   * #startStatistics} gives. Terms come in the order of their bytes, except those with frequency 0.
   * Reads all postings, and does not yield. Benchmarks of one shard take their weights from it.
   */
  public void visitStatistics(
      IndexSchema schema,
      EngineSnapshot snapshot,
      Predicate<PartitionId> partitions,
      ObjLongConsumer<StatisticsKey> visitor) {
    StatisticsScan scan =
        new StatisticsScan(listTextLeaves(schema.mapping(), snapshot), partitions);
    for (FieldMapping field : schema.mapping().getVisibleFields()) {
      if (field.type() == FieldType.TEXT || field.options().isRankFeature()) {
        String name = FeatureStatistics.getFieldName(field);
        List<StatisticsKey> keys =
            List.of(
                new StatisticsKey(StatisticsKey.Kind.DOCUMENT_COUNT, name, ""),
                new StatisticsKey(StatisticsKey.Kind.TOKEN_COUNT, name, ""));
        long[] values =
            startStatistics(keys, snapshot, partitions).runToCompletion().getValues(keys);
        visitor.accept(keys.get(0), values[0]);
        visitor.accept(keys.get(1), values[1]);
        scan.visitTerms(name, visitor);
      }
    }
  }

  @Override
  public ResumableTask<QueryResult> startSearch(
      CompiledSearch search, long[] statistics, EngineSnapshot snapshot, SearchScope scope) {
    snapshot.recordSearch();
    if (snapshot.getIncompleteDocumentIds().isEmpty()) {
      return startExecution(search, statistics, snapshot, scope);
    }
    return ResumableTask.fromStep(
            () -> new IncompleteDocuments(snapshot, cache).areExcludedFrom(search, scope))
        .thenRun(
            areExcluded ->
                startExecution(
                    search,
                    statistics,
                    areExcluded ? snapshot.ignoreOmittedFields() : snapshot,
                    scope));
  }

  @Override
  public ResumableTask<List<Neighbor>> startNeighborSearch(
      NeighborQuery query, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    return ResumableTask.fromStep(
        () -> new NeighborTasks(cache, snapshot, partitions).findNeighbors(query));
  }

  private ResumableTask<QueryResult> startExecution(
      CompiledSearch search, long[] statistics, EngineSnapshot snapshot, SearchScope scope) {
    if (!search.getNeighborPlans().isEmpty()) {
      search
          .getNeighborPlans()
          .forEach(new NeighborTasks(cache, snapshot, scope.partitions())::checkNeighbors);
    }
    ResumableTask<QueryResult> execution =
        HybridExecution.needsRankings(search, scope)
            ? new HybridExecution(
                    (part, partScope) -> startLeaves(part, statistics, snapshot, partScope),
                    hits ->
                        GroupReader.appendGroups(
                            hits,
                            requireNonNull(search.getCollapseField()),
                            new CacheSession(cache, snapshot)))
                .startSearch(search, scope)
            : startLeaves(search, statistics, snapshot, scope);
    return !search.appendsRescoreScores()
        ? execution
        : execution.thenRun(
            result -> {
              List<QueryPlan> plans =
                  Lists.transform(search.getRescorePlans(), stage -> stage.plans().getFirst());
              HitScoringTask scoring =
                  new HitScoringTask(
                      plans,
                      listAddresses(result.hits()),
                      search.getWeights().computeWeights(statistics),
                      cache,
                      snapshot);
              return scoring.mapResult(_ -> appendScores(result, scoring, plans.size()));
            });
  }

  @Override
  public ResumableTask<float[][]> startRescore(
      CompiledSearch search,
      long[] statistics,
      EngineSnapshot snapshot,
      int stageIndex,
      long[] addresses) {
    RescorePlan stage = search.getRescorePlans().get(stageIndex);
    return new HitScoringTask(
            stage.plans(),
            addresses,
            search.getWeights().computeWeights(statistics),
            cache,
            snapshot)
        .failOnMissingResult(
            stage.model() == null
                ? List.of()
                : List.copyOf(stage.model().queriesByName().keySet()));
  }

  private SearchExecution startLeaves(
      CompiledSearch search, long[] statistics, EngineSnapshot snapshot, SearchScope scope) {
    SearchState state = SearchState.create(search, statistics, snapshot, scope);
    FlatQuery flatQuery = search.getFlatQuery();
    // Only the general executor fails for every field that lacks values, whatever it reads.
    boolean isFlat =
        usesFlatExecutor
            && flatQuery != null
            && flatQuery.supportsWeights(state.weights())
            && snapshot.getIncompleteDocumentIds().isEmpty();
    return new SearchExecution(state, isFlat ? flatQuery : null, cache, snapshot, counters);
  }

  @Override
  public ResumableTask<List<FetchedDocument>> startFetch(
      CompiledSearch search, EngineSnapshot snapshot, List<RankedHit> hits) {
    return new FetchTask(search, cache, snapshot, hits);
  }

  @Override
  public boolean isHitCached(CompiledSearch search, EngineSnapshot snapshot, RankedHit hit) {
    return FetchTask.isHitCached(search, snapshot, hit.address());
  }

  @Override
  public ResumableTask<List<FetchedDocument>> startHitDetails(
      CompiledSearch search,
      long[] statistics,
      EngineSnapshot snapshot,
      List<RankedHit> hits,
      List<FetchedDocument> documents) {
    TermWeight[] weights = search.getWeights().computeWeights(statistics);
    ResumableTask<List<FetchedDocument>> task =
        new InnerHitsTask(search, weights, new CacheSession(cache, snapshot), hits, documents);
    List<FeatureLogPlan> logs = search.getFeatureLogs();
    long[] pageAddresses =
        listAddresses(hits.stream().filter(ScoreExplainer::isExplained).toList());
    if (!logs.isEmpty()) {
      task =
          task.thenRun(
              expanded ->
                  new HitScoringTask(
                          FeatureLogPlan.listPlans(logs), pageAddresses, weights, cache, snapshot)
                      .failOnMissingResult(
                          logs.stream().flatMap(log -> log.featureNames().stream()).toList())
                      .mapResult(
                          scores -> {
                            List<FetchedDocument> logged = new ArrayList<>(expanded);
                            for (int i = 0, pageIndex = 0; i < hits.size(); i++) {
                              if (ScoreExplainer.isExplained(hits.get(i))) {
                                logged.set(
                                    i,
                                    FeatureLogPlan.addLogs(
                                        logs, logged.get(i), scores, pageIndex++));
                              }
                            }
                            return logged;
                          }));
    }
    if (!search.getRequest().explain()) {
      return task;
    }
    ScoreExplainer explainer = new ScoreExplainer(search, statistics, weights);
    return task.thenRun(
        expanded ->
            new HitScoringTask(explainer.getPlans(), pageAddresses, weights, cache, snapshot)
                .mapResult(
                    scores -> explainer.explainHits(snapshot.getLeaves(), hits, expanded, scores)));
  }

  private static long[] listAddresses(List<RankedHit> hits) {
    return hits.stream().mapToLong(RankedHit::address).toArray();
  }

  /** Returns the leaves of the documents, and those of each nested level that has a text field. */
  private List<Leaf> listTextLeaves(Mapping mapping, EngineSnapshot snapshot) {
    List<Leaf> leaves = new ArrayList<>(snapshot.getLeaves());
    CacheSession session = new CacheSession(cache, snapshot);
    mapping.getVisibleFields().stream()
        .filter(field -> field.type() == FieldType.TEXT)
        .flatMap(field -> mapping.getLevels().listNestedLevels(field.name()).stream())
        .distinct()
        .forEach(
            level -> {
              for (int i = 0; i < snapshot.getLeaves().size(); i++) {
                leaves.add(ElementLeaf.openLevel(session.openLeaf(i), level).getLeaf());
              }
            });
    return leaves;
  }

  private static QueryResult appendScores(
      QueryResult result, HitScoringTask scoring, int queryCount) {
    List<RankedHit> hits = new ArrayList<>(result.hits());
    for (int queryIndex = 0; queryIndex < queryCount; queryIndex++) {
      for (int i = 0; i < hits.size(); i++) {
        hits.set(i, hits.get(i).appendSortValue(scoring.getOutcome(queryIndex, i)));
      }
    }
    return result.withHits(hits);
  }
}
