package com.kavra.search.engine.search;

import com.kavra.search.engine.search.aggregation.AggregationPlan;
import com.kavra.search.engine.search.aggregation.FallbackFields;
import com.kavra.search.engine.search.flat.FlatQuery;
import com.kavra.search.engine.search.highlight.Highlighter;
import com.kavra.search.engine.search.plan.CostEstimator;
import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.plan.WeightTable;
import com.kavra.search.engine.search.sort.CollapsingCollector;
import com.kavra.search.engine.search.sort.NumericSortColumn;
import com.kavra.search.engine.search.sort.SortPlan;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.mapping.EncodedRange;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A search request, resolved against the schema of one index. Immutable and thread-safe. */
public final class CompiledSearch {
  /** The plan, weight and statistics key of a term, and its scorer in one leaf. */
  private static final long CLAUSE_BYTES = 512;

  private final int clauseCount;
  private final SearchRequest request;
  private final IndexId indexId;
  private final SortPlan sort;
  private final QueryPlan query;
  private final QueryPlan postFilter;
  private final @Nullable EncodedRange sortedRange;
  private final List<AggregationPlan> aggregations;
  private final FallbackFields fallbackFields;
  private final WeightTable weights;
  private final List<HitContent> contents;
  private final List<InnerHitsPlan> innerHits;
  private final @Nullable FieldMapping collapseField;
  private final List<RescorePlan> rescorePlans;
  private final List<FeatureLogPlan> featureLogs;
  private final boolean appendsRescoreScores;
  private final List<CompiledSearch> rankings;
  private final List<QueryPlan.Neighbors> neighborPlans;
  private final NamedPlans namedQueries;
  private final @Nullable FlatQuery flatQuery;

  /** {@code compiledQuery}, which refers to {@code weights}, replaces the query of the request. */
  CompiledSearch(
      SearchRequest request,
      IndexId indexId,
      IndexSchema schema,
      FallbackFields fallbackFields,
      long nowMillis,
      WeightTable weights,
      @Nullable QueryPlan compiledQuery) {

    this.request = request;
    this.indexId = indexId;
    this.fallbackFields = fallbackFields;
    this.weights = weights;
    QueryCompiler compiler = new QueryCompiler(schema, weights, nowMillis, request.isDerived());
    sort = SortPlan.compile(request, compiler, fallbackFields::hasField);
    query =
        compiledQuery != null
            ? compiledQuery
            : (sort.needsScores() || request.explain()) && request.from() + request.size() > 0
                ? compiler.compileScoring(request.query())
                : compiler.compileFilter(request.query());
    postFilter =
        request.postFilter() == null
            ? new QueryPlan.All()
            : compiler.compileFilter(request.postFilter());
    sortedRange =
        sort.columns().getFirst() instanceof NumericSortColumn column
            ? query.findRequiredRange(column.getFieldName())
            : null;
    aggregations =
        AggregationPlan.compileAll(request, indexId, schema.mapping(), fallbackFields, compiler);
    contents = HitContent.compileAll(request, schema, query);
    innerHits =
        InnerHitsPlan.compileAll(request, schema, compiler, request.fields().showsQueryScores());
    collapseField =
        request.collapse() == null
            ? null
            : CollapsingCollector.resolveField(schema.mapping(), request.collapse().field());
    rescorePlans = RescorePlan.compileAll(request, compiler);
    appendsRescoreScores =
        request.rescore() != null && !schema.featureVersion().isAtLeast(FeatureVersion.V6);
    featureLogs = FeatureLogPlan.compileAll(request, compiler);
    namedQueries =
        NamedPlans.compile(request.namedQueries(), compiler, request.fields().showsQueryScores());
    if (request.collapse() != null
        && request.collapse().scoresInnerHits()
        && !sort.needsScores()
        && schema.featureVersion().isAtLeast(FeatureVersion.V6)) {
      // Adds the statistics keys of the inner hits, which are found on the same snapshots.
      compiler.createRepeatCompiler().compileScoring(request.query());
    }
    rankings =
        request.hybrid() == null
            ? List.of()
            : request.hybrid().listRankings(request).stream()
                .map(
                    ranking ->
                        new CompiledSearch(
                            ranking, indexId, schema, fallbackFields, nowMillis, weights, null))
                .toList();
    neighborPlans = compiler.getNeighborPlans();
    int rankingClauseCount = 0;
    for (CompiledSearch ranking : rankings) {
      rankingClauseCount += ranking.clauseCount;
    }
    clauseCount = compiler.getClauseCount() + rankingClauseCount;
    flatQuery =
        aggregations.isEmpty() && collapseField == null
            ? FlatQuery.compile(query, postFilter, sort, sortedRange, schema.mapping())
            : null;
  }

  /**
   * Compiles {@code request}, or throws a 400 that names what the schema does not support.
   *
   * @param nowMillis the value of {@code now} in date math, the same on every node
   */
  public static CompiledSearch compile(
      SearchRequest request,
      IndexId indexId,
      IndexSchema schema,
      FallbackFields fallbackFields,
      long nowMillis) {
    request.checkWindow(schema.maxResultWindow());
    return new CompiledSearch(
        request, indexId, schema, fallbackFields, nowMillis, new WeightTable(schema), null);
  }

  /** Compiles a search of only one index. */
  public static CompiledSearch compile(
      SearchRequest request, IndexId indexId, IndexSchema schema, long nowMillis) {
    return compile(request, indexId, schema, FallbackFields.NONE, nowMillis);
  }

  public FallbackFields getFallbackFields() {
    return fallbackFields;
  }

  public SearchRequest getRequest() {
    return request;
  }

  /** Returns the statistics that scoring needs, in an order that is the same on every node. */
  public List<StatisticsKey> getStatisticsKeys() {
    return weights.getKeys();
  }

  /**
   * Returns roughly how many documents or postings the search visits, each for a few nanoseconds.
   *
   * @param statistics the values of {@link #getStatisticsKeys}
   * @param documentCount the number of live documents in the index
   */
  public long estimateCost(long[] statistics, long documentCount) {
    CostEstimator estimator = new CostEstimator(weights, statistics, documentCount);
    double matchCount =
        AggregationPlan.readsAllDocuments(aggregations)
            ? (double) documentCount
            : estimator.estimateMatchCount(query);
    double cost = estimator.estimateLoadCost(query) + estimator.estimateLoadCost(postFilter);
    for (SortKey key : request.sort()) {
      cost +=
          key instanceof SortKey.Script script
              ? CostEstimator.estimateScriptCost(script.script().source().length()) * matchCount
              : 0;
    }
    boolean visitsAllMatches =
        !aggregations.isEmpty()
            || request.trackTotalHitsUpTo() == SearchRequest.TRACK_ALL_HITS
            || request.trackScores();
    // Top hits skip most matches, at least when there are many.
    cost +=
        visitsAllMatches
            ? matchCount * (1 + countAggregations(request.aggregations()))
            : matchCount / 16;
    for (CompiledSearch ranking : rankings) {
      cost += (double) ranking.estimateCost(statistics, documentCount);
    }
    for (RescorePlan stage : rescorePlans) {
      cost += 4.0 * stage.plans().size() * request.size();
    }
    return (long) cost + 64L * (request.from() + request.size());
  }

  /** Returns roughly the memory of this search, which may be much more than that of its request. */
  public long estimateMemoryBytes() {
    long byteCount = CLAUSE_BYTES * Math.max(clauseCount, weights.getKeys().size());
    for (HitContent content : contents) {
      Highlighter highlighter = content.highlighter();
      byteCount += highlighter == null ? 0 : highlighter.estimateMemoryBytes();
    }
    return byteCount;
  }

  public IndexId getIndexId() {
    return indexId;
  }

  /** Returns whether {@link SnapshotSearcher#startHitDetails} must follow a fetch. */
  public boolean hasHitDetails() {
    return request.explain()
        || !innerHits.isEmpty()
        || !featureLogs.isEmpty()
        || !namedQueries.plansByName().isEmpty();
  }

  NamedPlans getNamedQueries() {
    return namedQueries;
  }

  List<InnerHitsPlan> getInnerHits() {
    return innerHits;
  }

  SortPlan getSort() {
    return sort;
  }

  QueryPlan getQuery() {
    return query;
  }

  /** Returns the range to which the query restricts the first sort key, if it does. */
  @Nullable EncodedRange getSortedRange() {
    return sortedRange;
  }

  /** Returns the search as the flat executor runs it, or null if only the general one can. */
  @Nullable FlatQuery getFlatQuery() {
    return flatQuery;
  }

  QueryPlan getPostFilter() {
    return postFilter;
  }

  List<AggregationPlan> getAggregations() {
    return aggregations;
  }

  WeightTable getWeights() {
    return weights;
  }

  HitContent getContent(long hitAddress) {
    return contents.get(TopHits.getContentNumber(hitAddress));
  }

  @Nullable FieldMapping getCollapseField() {
    return collapseField;
  }

  /** Returns the searches of {@link Hybrid#listRankings}, which share the weights of this one. */
  List<CompiledSearch> getRankings() {
    return rankings;
  }

  List<QueryPlan.Neighbors> getNeighborPlans() {
    return neighborPlans;
  }

  List<RescorePlan> getRescorePlans() {
    return rescorePlans;
  }

  List<FeatureLogPlan> getFeatureLogs() {
    return featureLogs;
  }

  /**
   * Returns whether the hits of a shard carry the score of each rescore query in their sort values,
   * as release 0.5.0 expects. Otherwise the coordinator asks for those of its window.
   */
  public boolean appendsRescoreScores() {
    return appendsRescoreScores;
  }

  private static int countAggregations(List<Aggregation> aggregations) {
    int count = aggregations.size();
    for (Aggregation aggregation : aggregations) {
      count += countAggregations(aggregation.subAggregations());
    }
    return count;
  }
}
