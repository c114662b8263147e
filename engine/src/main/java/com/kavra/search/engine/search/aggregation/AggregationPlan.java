package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.search.Aggregation;
import java.util.ArrayList;
import java.util.List;

/**
 * One requested aggregation, resolved against a mapping. Immutable.
 *
 * @param values the values that it reads; those of an unmapped field for a filter aggregation
 * @param filter the query of a filter aggregation, else one that matches everything
 */
public record AggregationPlan(
    Aggregation definition, FieldValues values, QueryPlan filter, List<AggregationPlan> children) {

  /** Resolves {@code aggregations}, or throws a 400. */
  public static List<AggregationPlan> compileAll(
      List<Aggregation> aggregations, Mapping mapping, QueryCompiler compiler) {
    return compileAll(aggregations, mapping, compiler, /* hasFixedParents= */ true);
  }

  private static List<AggregationPlan> compileAll(
      List<Aggregation> aggregations,
      Mapping mapping,
      QueryCompiler compiler,
      boolean hasFixedParents) {
    List<AggregationPlan> plans = new ArrayList<>(aggregations.size());
    for (Aggregation aggregation : aggregations) {
      if (!hasFixedParents && showsEmptyTerms(aggregation)) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "[min_doc_count] 0 of aggregation [%s] is not supported below terms or histogram",
            aggregation.name());
      }
      boolean hasFixedBuckets =
          aggregation instanceof Aggregation.Range || aggregation instanceof Aggregation.Filter;
      plans.add(
          new AggregationPlan(
              aggregation,
              resolveValues(aggregation, mapping),
              aggregation instanceof Aggregation.Filter filter
                  ? compiler.compileFilter(filter.filter())
                  : new QueryPlan.All(),
              compileAll(
                  aggregation.subAggregations(),
                  mapping,
                  compiler,
                  hasFixedParents && hasFixedBuckets)));
    }
    return plans;
  }

  /** Returns whether this or a descendant shows terms that no matching document has. */
  boolean showsEmptyTerms() {
    return showsEmptyTerms(definition)
        || children.stream().anyMatch(AggregationPlan::showsEmptyTerms);
  }

  private static boolean showsEmptyTerms(Aggregation aggregation) {
    return aggregation instanceof Aggregation.Terms terms && terms.minDocCount() == 0;
  }

  private static FieldValues resolveValues(Aggregation aggregation, Mapping mapping) {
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
          case Aggregation.Filter _ -> FieldValues.resolve(mapping, "", null);
        };
    boolean acceptsKeywords =
        aggregation instanceof Aggregation.Terms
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
