package com.kavra.search.engine.search;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.score.ConstantScorer;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.query.NamedQuery;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The named queries of a search or of one {@code inner_hits}. Immutable.
 *
 * @param hasScores whether hits show their scores; otherwise they are compiled as filters
 */
record NamedPlans(Map<String, QueryPlan> plansByName, boolean hasScores) {
  private static final NamedPlans NONE = new NamedPlans(Map.of(), false);

  /** The named queries in one leaf. Not thread-safe. */
  record Matchers(Map<String, Scorer> scorersByName, boolean hasScores) {
    /** Returns {@code fetched} with the names of the queries that match {@code document}. */
    FetchedDocument addMatchedQueries(FetchedDocument fetched, int document, Scratch scratch) {
      List<String> names = new ArrayList<>();
      List<Float> matchScores = new ArrayList<>();
      int[] documents = scratch.borrowInts();
      float[] scores = scratch.borrowFloats();
      scorersByName.forEach(
          (name, scorer) -> {
            CurrentTask.pollPreemption();
            documents[0] = document;
            scorer.score(documents, 1, scores, scratch);
            if (scores[0] != Scorer.NO_MATCH) {
              CurrentTask.reserveMemory(FetchedDocument.estimateNameBytes(name));
              names.add(name);
              matchScores.add(scores[0]);
            }
          });
      scratch.release(scores);
      scratch.release(documents);
      return fetched.withMatchedQueries(names, hasScores ? matchScores : List.of());
    }
  }

  /** Compiles the queries a second time. As in OpenSearch, the last query with a name has it. */
  static NamedPlans compile(List<NamedQuery> queries, QueryCompiler compiler, boolean hasScores) {
    if (hasScores) {
      compiler
          .getFeatureVersion()
          .checkSupports(FeatureVersion.V6, "[include_named_queries_score]");
    }
    if (queries.isEmpty()) {
      return NONE;
    }
    Map<String, QueryPlan> plans = new LinkedHashMap<>();
    for (NamedQuery named : queries) {
      if (named.level().equals(compiler.getLevel())
          && !(named.query() instanceof SearchQuery.MatchNone)) {
        QueryCompiler repeat = compiler.createRepeatCompiler();
        plans.put(
            named.name(),
            hasScores ? repeat.compileScoring(named.query()) : repeat.compileFilter(named.query()));
      }
    }
    return new NamedPlans(plans, hasScores);
  }

  Matchers bindLeaf(LeafBinder binder) {
    return new Matchers(
        binder.getContext().getLeaf().getMaxDocument() == 0
            ? Map.of()
            : ImmutableMap.copyOf(
                Maps.transformValues(
                    plansByName,
                    plan ->
                        hasScores
                            ? binder.bindScorer(plan, Matcher.ALL)
                            : new ConstantScorer(binder.bindMatcher(plan), 0))),
        hasScores);
  }
}
