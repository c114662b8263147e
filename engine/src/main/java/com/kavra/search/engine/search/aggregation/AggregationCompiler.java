package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.search.plan.AuxiliaryFields;
import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.sort.SortPlan;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.geo.DistanceMeasure;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.search.Aggregation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the aggregations of one request against a mapping, or throws a 400.
 *
 * @param scoredQuery gives the scores of the aggregated documents
 */
record AggregationCompiler(
    IndexId indexId,
    Mapping mapping,
    FallbackFields fallbackFields,
    QueryCompiler queries,
    Supplier<QueryPlan> scoredQuery) {
  /** The default pattern would parse a number of four digits as a year. */
  private static final String NUMERIC_FIELD_DATE_PATTERN =
      "epoch_millis||strict_date_optional_time";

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
              || aggregation instanceof Aggregation.DateHistogram
              || aggregation instanceof Aggregation.Composite;
      FieldValues values = resolveValues(aggregation);
      AggregationCompiler childCompiler = createChildCompiler(aggregation);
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

  private AggregationCompiler createChildCompiler(Aggregation parent) {
    return switch (parent) {
      case Aggregation.Global _ ->
          new AggregationCompiler(
              indexId,
              mapping,
              fallbackFields,
              queries,
              () -> queries.compileScoring(SearchQuery.MATCH_ALL));
      case Aggregation.Nested(_, String path, _) -> {
        // An unmapped path has no elements.
        boolean isUnmapped =
            mapping.findObject(path) == null && NestedLevels.isBelow(path, queries.getLevel());
        yield new AggregationCompiler(
            indexId,
            mapping,
            fallbackFields,
            isUnmapped ? queries.withLevel(path) : queries.enterLevel(path),
            scoredQuery);
      }
      case Aggregation.ReverseNested(String name, String path, _) -> {
        String level = queries.getLevel();
        if (level.equals(NestedLevels.ROOT)) {
          throw ErrorType.ILLEGAL_ARGUMENT.createException(
              "Reverse nested aggregation [%s] can only be used inside a [nested] aggregation",
              name);
        }
        boolean isLevel =
            path.equals(NestedLevels.ROOT)
                || mapping.getLevels().isNested(path)
                || mapping.findObject(path) == null;
        if (!path.equals(level) && !(isLevel && NestedLevels.isBelow(level, path))) {
          throw ErrorType.ILLEGAL_ARGUMENT.createException(
              "[path] of aggregation [%s] must be a nested object that encloses [%s], got [%s]",
              name, level, path);
        }
        yield new AggregationCompiler(
            indexId, mapping, fallbackFields, queries.withLevel(path), scoredQuery);
      }
      default -> this;
    };
  }

  private AggregationPlan.Factory compileFactory(Aggregation aggregation, FieldValues values) {
    return switch (aggregation) {
      case Aggregation.Metric _ -> (plan, budget, _) -> new MetricAggregator(plan, budget);
      case Aggregation.Global _ -> GlobalAggregator::new;
      case Aggregation.Cardinality cardinality ->
          (plan, budget, _) -> new CardinalityAggregator(plan, cardinality.exactLimit(), budget);
      case Aggregation.Histogram histogram ->
          (plan, budget, _) -> new HistogramAggregator(plan, histogram, budget);
      case Aggregation.Range range ->
          (plan, budget, _) -> new RangeAggregator(plan, range, queries.getNowMillis(), budget);
      case Aggregation.Percentiles _ ->
          (plan, budget, _) -> new PercentilesAggregator(plan, budget);
      case Aggregation.Composite composite ->
          CompositeAggregator.compileFactory(
              composite,
              name -> fallbackFields.findField(mapping, name),
              fallbackFields::hasField,
              queries.getFeatureVersion(),
              queries.getNowMillis());
      case Aggregation.DateHistogram histogram ->
          DateHistogramAggregator.compileFactory(histogram, values, queries.getNowMillis());
      case Aggregation.Nested _ -> NestedAggregator::new;
      case Aggregation.ReverseNested _ -> ReverseNestedAggregator::new;
      case Aggregation.Filter filter -> {
        QueryPlan compiled = queries.compileFilter(filter.filter());
        yield (plan, budget, selection) -> new FilterAggregator(plan, compiled, budget, selection);
      }
      case Aggregation.Filters filters -> {
        List<QueryPlan> compiled = filters.filters().stream().map(queries::compileFilter).toList();
        yield (plan, budget, _) ->
            new FiltersAggregator(plan, compiled, filters.getBucketCount(), budget);
      }
      case Aggregation.TopHits topHits -> {
        SortPlan sort = SortPlan.compile(topHits.options(), queries, fallbackFields::hasField);
        QueryPlan query = sort.needsScores() ? scoredQuery.get() : new QueryPlan.All();
        yield (plan, budget, _) -> new TopHitsAggregator(plan, sort, query, indexId, budget);
      }
      case Aggregation.Terms terms ->
          (plan, budget, selection) ->
              new TermsAggregator(
                  plan,
                  terms,
                  IncludedValues.compile(terms, values),
                  selection == null
                      ? budget
                      : new BucketBudget(/* throwsPastLimit= */ false, budget.allowsSamples()),
                  selection);
    };
  }

  private FieldValues resolveRangeValues(Aggregation.Range range, @Nullable FieldMapping field) {
    return switch (range.scale()) {
      case Aggregation.RangeScale.Numbers _ ->
          FieldValues.resolve(field, range.field(), range.missing());
      case Aggregation.RangeScale.Dates dates -> {
        boolean holdsMillis =
            dates.format() == null && field != null && field.type() != FieldType.DATE;
        yield FieldValues.resolveDates(
                field,
                range.field(),
                holdsMillis ? NUMERIC_FIELD_DATE_PATTERN : dates.format(),
                queries.getFeatureVersion())
            .withMissingDate(range.missing(), range, dates.zone(), queries.getNowMillis());
      }
      case Aggregation.RangeScale.Distances(DistanceMeasure measure) -> {
        FieldMapping points = queries.findPointField(range.field(), /* ignoresUnmapped= */ true);
        yield FieldValues.measureDistances(points == null ? range.field() : points.name(), measure);
      }
    };
  }

  private FieldValues resolveValues(Aggregation aggregation) {
    AuxiliaryFields.checkName(mapping, queries.getFeatureVersion(), aggregation.field());
    FieldMapping mapped = fallbackFields.findField(mapping, aggregation.field());
    FieldMapping field =
        mapped == null ? null : mapped.withSearchDateRules(queries.getFeatureVersion());
    if (field != null
        && field.type() == FieldType.GEO_POINT
        && field.hasDocValues()
        && countsStoredValues(aggregation)) {
      return FieldValues.resolveEncodedPoints(field);
    }
    FieldValues values =
        switch (aggregation) {
          case Aggregation.Terms terms ->
              FieldValues.resolveTerms(field, terms.field(), terms.missing());
          case Aggregation.Range range -> resolveRangeValues(range, field);
          case Aggregation.Percentiles percentiles ->
              FieldValues.resolve(field, percentiles.field(), percentiles.missing());
          case Aggregation.Histogram histogram ->
              FieldValues.resolve(field, histogram.field(), histogram.missing());
          case Aggregation.Metric metric ->
              FieldValues.resolve(field, metric.field(), metric.missing());
          case Aggregation.Cardinality cardinality ->
              cardinality.missing() instanceof Scalar.Text
                  ? FieldValues.resolveTerms(field, cardinality.field(), cardinality.missing())
                  : FieldValues.resolve(field, cardinality.field(), cardinality.missing());
          case Aggregation.DateHistogram histogram ->
              FieldValues.resolveDates(
                      field, histogram.field(), histogram.format(), queries.getFeatureVersion())
                  .withMissingDate(
                      histogram.missing(),
                      histogram,
                      histogram.rounding().zone(),
                      queries.getNowMillis());
          case Aggregation.SingleBucket _,
              Aggregation.Filters _,
              Aggregation.TopHits _,
              Aggregation.Composite _ ->
              FieldValues.resolve(null, "", null);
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

  private static boolean countsStoredValues(Aggregation aggregation) {
    return switch (aggregation) {
      case Aggregation.Metric metric ->
          metric.type() == Aggregation.MetricType.VALUE_COUNT && metric.missing() == null;
      case Aggregation.Cardinality cardinality -> cardinality.missing() == null;
      default -> false;
    };
  }
}
