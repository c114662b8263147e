package com.kavra.search.engine.search;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.query.NamedQuery;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The named queries of a search or of one {@code inner_hits}, compiled as filters. Immutable. */
record NamedPlans(Map<String, QueryPlan> plansByName) {
  private static final NamedPlans NONE = new NamedPlans(Map.of());

  /** The named queries in one leaf. Not thread-safe. */
  record Matchers(Map<String, Matcher> matchersByName) {
    /** Returns {@code fetched} with the names of the queries that match {@code document}. */
    FetchedDocument addMatchedQueries(FetchedDocument fetched, int document, Scratch scratch) {
      List<String> names = new ArrayList<>();
      int[] documents = scratch.borrowInts();
      matchersByName.forEach(
          (name, matcher) -> {
            CurrentTask.pollPreemption();
            documents[0] = document;
            if (matcher.retain(documents, 1, scratch) > 0) {
              CurrentTask.reserveMemory(FetchedDocument.estimateNameBytes(name));
              names.add(name);
            }
          });
      scratch.release(documents);
      return fetched.withMatchedQueries(names);
    }
  }

  /** Compiles the queries a second time. As in OpenSearch, the last query with a name has it. */
  static NamedPlans compile(List<NamedQuery> queries, QueryCompiler compiler) {
    if (queries.isEmpty()) {
      return NONE;
    }
    Map<String, QueryPlan> plans = new LinkedHashMap<>();
    for (NamedQuery named : queries) {
      if (named.level().equals(compiler.getLevel())
          && !(named.query() instanceof SearchQuery.MatchNone)) {
        plans.put(named.name(), compiler.createRepeatCompiler().compileFilter(named.query()));
      }
    }
    return new NamedPlans(plans);
  }

  Matchers bindLeaf(LeafBinder binder) {
    return new Matchers(
        binder.getContext().getLeaf().getMaxDocument() == 0
            ? Map.of()
            : ImmutableMap.copyOf(Maps.transformValues(plansByName, binder::bindMatcher)));
  }
}
