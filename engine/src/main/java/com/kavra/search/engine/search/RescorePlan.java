package com.kavra.search.engine.search;

import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.search.SearchRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the shards compute for one stage of {@code rescore}.
 *
 * @param plans the stage's query, or those of the features of {@code model}
 * @param model null unless the stage is an {@code sltr} query with a model
 */
record RescorePlan(List<QueryPlan> plans, SearchQuery.@Nullable Features model) {
  static List<RescorePlan> compileAll(SearchRequest request, QueryCompiler compiler) {
    if (request.rescore() == null) {
      return List.of();
    }
    if (request.collapse() != null) {
      compiler.getFeatureVersion().checkSupports(FeatureVersion.V6, "[collapse] with [rescore]");
    }
    return request.rescore().stages().stream()
        .map(
            stage ->
                stage.query() instanceof SearchQuery.Features features && features.model() != null
                    ? new RescorePlan(compileFeatures(features, compiler), features)
                    : new RescorePlan(List.of(compiler.compileScoring(stage.query())), null))
        .toList();
  }

  /** Returns the plan of each feature, or throws a 400 that names the feature. */
  static List<QueryPlan> compileFeatures(SearchQuery.Features features, QueryCompiler compiler) {
    compiler.getFeatureVersion().checkSupports(FeatureVersion.V6, "the [sltr] query");
    List<QueryPlan> plans = new ArrayList<>();
    features
        .queriesByName()
        .forEach(
            (name, query) -> {
              try {
                plans.add(compiler.compileScoring(query));
              } catch (KavraException e) {
                throw e.getType().getHttpStatus() == 400
                    ? e.getType().createException("feature [%s]: %s", name, e.getMessage())
                    : e;
              }
            });
    return plans;
  }
}
