package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.sort.SortPlan;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.search.Aggregation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Resolves the aggregations of one request against a mapping, or throws a 400.
 *
 * @param scoredQuery gives the scores of the aggregated documents
 */
record AggregationCompiler(
    IndexId indexId, Mapping mapping, QueryCompiler queries, Supplier<QueryPlan> scoredQuery) {
  /**
   * @param hasFixedParents whether the buckets of the ancestors exist whatever the documents are
   */
  List<AggregationPlan> compileAll(List<Aggregation> aggregations, boolean hasFixedParents) {
    List<AggregationPlan> plans = new ArrayList<>(aggregations.size());
    for (Aggregation aggregation : aggregations) {
      if (!hasFixedParents
          && aggregation instanceof Aggregation.Terms terms
          && terms.minDocCount() == 0) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "[min_doc_count] 0 of aggregation [%s] is not supported below terms or a histogram",
            aggregation.name());
      }
      boolean hasDerivedBuckets =
          aggregation instanceof Aggregation.Terms
              || aggregation instanceof Aggregation.Histogram
              || aggregation instanceof Aggregation.DateHistogram;
      FieldValues values = resolveValues(aggregation);
      AggregationCompiler childCompiler =
          aggregation instanceof Aggregation.Global
              ? new AggregationCompiler(
                  indexId, mapping, queries, () -> queries.compileScoring(SearchQuery.MATCH_ALL))
              : this;
      plans.add(
          new AggregationPlan(
              aggregation,
              values,
              compileFactory(aggregation, values),
              childCompiler.compileAll(
                  aggregation.subAggregations(), hasFixedParents && !hasDerivedBuckets)));
    }
    return plans;
  }

  private AggregationPlan.Factory compileFactory(Aggregation aggregation, FieldValues values) {
    return switch (aggregation) {
      case Aggregation.Metric _ -> (plan, budget, _) -> new MetricAggregator(plan, budget);
      case Aggregation.Global _ -> GlobalAggregator::new;
      case Aggregation.Cardinality cardinality ->
          (plan, budget, _) -> new CardinalityAggregator(plan, cardinality.exactLimit(), budget);
      case Aggregation.Histogram histogram ->
          (plan, budget, _) -> new HistogramAggregator(plan, histogram, budget);
      case Aggregation.Range range -> (plan, budget, _) -> new RangeAggregator(plan, range, budget);
      case Aggregation.DateHistogram histogram ->
          DateHistogramAggregator.compileFactory(histogram, values, queries.getNowMillis());
      case Aggregation.Filter filter -> compileFilters(List.of(filter.filter()), 1);
      case Aggregation.Filters filters ->
          compileFilters(filters.filters(), filters.getBucketCount());
      case Aggregation.TopHits topHits -> {
        SortPlan sort = SortPlan.compile(topHits.options(), mapping);
        QueryPlan query = sort.needsScores() ? scoredQuery.get() : new QueryPlan.All();
        yield (plan, budget, _) -> new TopHitsAggregator(plan, sort, query, indexId, budget);
      }
      case Aggregation.Terms terms ->
          (plan, budget, selection) ->
              new TermsAggregator(
                  plan,
                  terms,
                  IncludedValues.compile(terms, values),
                  selection == null ? budget : new BucketBudget(/* throwsPastLimit= */ false),
                  selection);
    };
  }

  private AggregationPlan.Factory compileFilters(List<SearchQuery> filters, int bucketCount) {
    List<QueryPlan> compiled = filters.stream().map(queries::compileFilter).toList();
    return (plan, budget, selection) ->
        new FilterAggregator(
            plan,
            compiled,
            bucketCount,
            budget,
            selection != null && plan.definition() instanceof Aggregation.Filter
                ? selection.selectChildren()
                : null);
  }

  private FieldValues resolveValues(Aggregation aggregation) {
    FieldValues values =
        switch (aggregation) {
          case Aggregation.Terms terms ->
              FieldValues.resolve(mapping, terms.field(), terms.missing());
          case Aggregation.Range range ->
              FieldValues.resolve(mapping, range.field(), range.missing());
          case Aggregation.Histogram histogram ->
              FieldValues.resolve(mapping, histogram.field(), histogram.missing());
          case Aggregation.Metric metric ->
              FieldValues.resolve(mapping, metric.field(), metric.missing());
          case Aggregation.Cardinality cardinality ->
              FieldValues.resolve(mapping, cardinality.field(), cardinality.missing());
          case Aggregation.DateHistogram histogram ->
              DateHistogramAggregator.resolveValues(histogram, mapping, queries.getNowMillis());
          case Aggregation.Filter _,
              Aggregation.Filters _,
              Aggregation.Global _,
              Aggregation.TopHits _ ->
              FieldValues.resolve(mapping, "", null);
        };
    boolean acceptsKeywords =
        aggregation instanceof Aggregation.Terms
            || aggregation instanceof Aggregation.Cardinality
            || (aggregation instanceof Aggregation.Metric metric
                && metric.type() == Aggregation.MetricType.VALUE_COUNT);
    if (!acceptsKeywords && !values.field().type().isNumeric()) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "Field [%s] of type [%s] is not supported for aggregation [%s]",
          values.field().name(), values.field().type(), aggregation.name());
    }
    return values;
  }
}
