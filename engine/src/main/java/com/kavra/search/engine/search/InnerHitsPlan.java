package com.kavra.search.engine.search;

import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.sort.SortPlan;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.InnerHitsRequest;
import com.kavra.search.model.search.SearchRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One {@code inner_hits} of a nested query, resolved against a mapping. Immutable. */
record InnerHitsPlan(
    String name,
    QueryPlan query,
    SortPlan sort,
    HitContent content,
    NamedPlans namedQueries,
    List<InnerHitsPlan> children) {
  /**
   * Resolves the inner hits of {@code options}, whose hits are in the level of {@code compiler}.
   */
  static List<InnerHitsPlan> compileAll(
      SearchRequest options, IndexSchema schema, QueryCompiler compiler, boolean showsQueryScores) {
    List<InnerHitsPlan> plans = new ArrayList<>(0);
    for (InnerHitsRequest request : options.innerHits()) {
      String path = request.query().path();
      if (schema.mapping().getLevels().isNested(path)) {
        QueryCompiler inner = compiler.enterLevel(path);
        SortPlan sort = SortPlan.compile(request.options(), inner);
        QueryCompiler repeatCompiler = inner.createRepeatCompiler();
        QueryPlan query =
            sort.needsScores()
                ? repeatCompiler.compileScoring(request.query().query())
                : repeatCompiler.compileFilter(request.query().query());
        plans.add(
            new InnerHitsPlan(
                request.name(),
                query,
                sort,
                HitContent.compile(request.options(), path, schema, query),
                NamedPlans.compile(
                    Stream.concat(
                            request.namedQueries().stream(),
                            request.options().namedQueries().stream())
                        .toList(),
                    inner,
                    showsQueryScores),
                compileAll(request.options(), schema, inner, showsQueryScores)));
      }
    }
    return plans;
  }
}
