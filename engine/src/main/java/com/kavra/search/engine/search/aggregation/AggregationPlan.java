package com.kavra.search.engine.search.aggregation;

import com.google.common.base.Suppliers;
import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.SearchRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One requested aggregation, resolved against a mapping by {@link AggregationCompiler}. Immutable.
 *
 * @param values the values that it reads; those of an unmapped field if it reads none
 * @param factory creates its aggregator, and holds what else was compiled for that
 */
public record AggregationPlan(
    Aggregation definition, FieldValues values, Factory factory, List<AggregationPlan> children) {
  /** Creates the aggregator of one search. */
  interface Factory {
    Aggregator createAggregator(
        AggregationPlan plan, BucketBudget budget, @Nullable TermsSelection selection);
  }

  /** Resolves the aggregations of {@code request}, or throws a 400. */
  public static List<AggregationPlan> compileAll(
      SearchRequest request,
      IndexId indexId,
      Mapping mapping,
      FallbackFields fallbackFields,
      QueryCompiler compiler) {
    return request.aggregations().isEmpty()
        ? List.of()
        : new AggregationCompiler(
                indexId,
                mapping,
                fallbackFields,
                compiler,
                Suppliers.memoize(
                    () -> compiler.createRepeatCompiler().compileScoring(request.query())))
            .compileAll(request.aggregations(), /* hasFixedParents= */ true);
  }

  /** Returns whether one of {@code plans} reads documents that do not match the query. */
  public static boolean readsAllDocuments(List<AggregationPlan> plans) {
    return !plans.isEmpty() && plans.stream().anyMatch(AggregationPlan::readsLiveDocuments);
  }

  /** Returns whether this or a descendant reads documents that do not match the query. */
  boolean readsLiveDocuments() {
    return definition instanceof Aggregation.Global
        || (definition instanceof Aggregation.Terms terms && terms.minDocCount() == 0)
        || readsAllDocuments(children);
  }
}
