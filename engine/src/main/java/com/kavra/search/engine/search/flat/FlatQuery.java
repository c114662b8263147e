package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.column.UpdatedKeywords;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.plan.QueryParts;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.engine.search.sort.NumericSortColumn;
import com.kavra.search.engine.search.sort.SortPlan;
import com.kavra.search.model.mapping.EncodedRange;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.search.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A search that the flat executor can run: a document matches any of a few {@link TextClause}s and
 * every filter, and scores by its best clause, which functions of columns may change. The order is
 * led by the score or by a numeric column. Immutable.
 */
public final class FlatQuery {
  private static final int MAX_CLAUSE_COUNT = 4;
  private static final int MAX_FILTER_COUNT = 16;

  final List<TextClause> clauses = new ArrayList<>(2);

  /** Parallel to {@link #clauses}. */
  final List<QueryPlan> clausePlans = new ArrayList<>(2);

  /** The node around the clauses, if functions change their score. */
  final QueryPlan.@Nullable Rescored functions;

  /** Each is cheap to bind and to probe. The first are those of {@link #keywords}. */
  final List<QueryPlan> filters = new ArrayList<>();

  /** The filters on one term. */
  final List<Keyword> keywords = new ArrayList<>();

  /** Null if the order is led by descending score. */
  final @Nullable NumericSortColumn sortColumn;

  /** The range to which the filters restrict {@link #sortColumn}, if they do. */
  final @Nullable EncodedRange sortedRange;

  /** Also the cache key of its {@link KeywordProbe}. */
  record Keyword(String field, BytesRef value) implements CacheKey<KeywordProbe> {
    @Override
    public long getMemoryBytes() {
      return value.length;
    }
  }

  private FlatQuery(
      QueryPlan.@Nullable Rescored functions,
      @Nullable NumericSortColumn sortColumn,
      @Nullable EncodedRange sortedRange) {
    this.functions = functions;
    this.sortColumn = sortColumn;
    this.sortedRange = sortedRange;
  }

  /**
   * Returns the flat form of a search without aggregations or collapsing, if it has one.
   *
   * @param sortedRange the range to which {@code query} restricts the first sort key, if it does
   */
  public static @Nullable FlatQuery compile(
      QueryPlan query,
      QueryPlan postFilter,
      SortPlan sort,
      @Nullable EncodedRange sortedRange,
      Mapping mapping) {
    QueryParts parts = QueryParts.split(query);
    QueryPlan.Rescored functions =
        parts.scored() instanceof QueryPlan.Rescored rescored ? rescored : null;
    if (!isSupported(sort)
        || (functions != null && !(sort.isLedByRelevance() && isSupported(functions)))) {
      return null;
    }
    FlatQuery flat =
        new FlatQuery(
            functions,
            sort.columns().getFirst() instanceof NumericSortColumn column ? column : null,
            sortedRange);
    boolean isFlat =
        flat.tryAddClauses(functions == null ? parts.scored() : functions.query(), mapping)
            && flat.tryAddFilter(postFilter);
    for (QueryPlan.Filtered filtered : parts.filters()) {
      isFlat = isFlat && flat.tryAddFilters(filtered);
    }
    return isFlat ? flat : null;
  }

  /**
   * Returns this query for a leaf in which keywords may have been updated in place. The postings of
   * such a keyword then only propose documents, and none at all if an update has set its value.
   */
  FlatQuery adaptTo(Leaf leaf) {
    if (!leaf.hasUpdatedKeywords() || keywords.isEmpty()) {
      return this;
    }
    FlatQuery adapted = new FlatQuery(functions, sortColumn, sortedRange);
    adapted.clauses.addAll(clauses);
    adapted.clausePlans.addAll(clausePlans);
    adapted.filters.addAll(filters.subList(keywords.size(), filters.size()));
    for (int index = 0; index < keywords.size(); index++) {
      Keyword keyword = keywords.get(index);
      UpdatedKeywords updates = leaf.findUpdatedKeywords(keyword.field);
      if (updates == null || !updates.terms().contains(keyword.value)) {
        adapted.filters.add(adapted.keywords.size(), filters.get(index));
        adapted.keywords.add(keyword);
      }
      if (updates != null) {
        adapted.filters.add(filters.get(index));
      }
    }
    return adapted;
  }

  /** Returns whether {@code weights} are plain BM25, without the base score of a fuzzy word. */
  public boolean supportsWeights(TermWeight[] weights) {
    for (TermWeight weight : weights) {
      if (weight.baseFactor() != 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the query without its filters, with only the clauses that have a bit in {@code mask}.
   */
  QueryPlan selectClauses(int mask) {
    List<QueryPlan> selected = new ArrayList<>();
    for (int index = 0; index < clausePlans.size(); index++) {
      if ((mask >>> index & 1) != 0) {
        selected.add(clausePlans.get(index));
      }
    }
    QueryPlan text = selected.size() == 1 ? selected.getFirst() : new QueryPlan.Max(selected, 0);
    return functions == null
        ? text
        : new QueryPlan.Rescored(text, functions.functions(), functions.definition());
  }

  /** The columns of other sorts load field data, which can suspend a search. */
  private static boolean isSupported(SortPlan sort) {
    for (int i = 1; i < sort.columns().size(); i++) {
      if (!(sort.columns().get(i) instanceof NumericSortColumn)
          && !(sort.keys().get(i) instanceof SortKey.Doc)) {
        return false;
      }
    }
    return sort.isLedByRelevance()
        || (sort.columns().getFirst() instanceof NumericSortColumn && !sort.needsScores());
  }

  private static boolean isSupported(QueryPlan.Rescored plan) {
    for (QueryPlan.FunctionPlan function : plan.functions()) {
      if (function.computed() != null
          || !(function.filter() instanceof QueryPlan.All || isProbedCheaply(function.filter()))) {
        return false;
      }
    }
    return plan.definition().minScore() == null && plan.functions().size() <= MAX_FILTER_COUNT;
  }

  private boolean tryAddClauses(QueryPlan plan, Mapping mapping) {
    List<QueryPlan> alternatives =
        plan instanceof QueryPlan.Max max && max.tieBreaker() == 0 ? max.clauses() : List.of(plan);
    if (alternatives.isEmpty() || alternatives.size() > MAX_CLAUSE_COUNT) {
      return false;
    }
    for (QueryPlan alternative : alternatives) {
      TextClause clause = TextClause.compile(alternative, mapping);
      if (clause == null || (sortColumn == null && !clause.isScored())) {
        return false;
      }
      clauses.add(clause);
      clausePlans.add(alternative);
    }
    return true;
  }

  private boolean tryAddFilters(QueryPlan.Filtered plan) {
    for (QueryPlan filter : plan.filters()) {
      if (!tryAddFilter(filter)) {
        return false;
      }
    }
    for (QueryPlan exclusion : plan.exclusions()) {
      if (!isProbedCheaply(exclusion) || filters.size() == MAX_FILTER_COUNT) {
        return false;
      }
      filters.add(new QueryPlan.Filtered(new QueryPlan.All(), List.of(), List.of(exclusion)));
    }
    return true;
  }

  private boolean tryAddFilter(QueryPlan plan) {
    if (plan instanceof QueryPlan.Filtered filtered) {
      return tryAddFilters(filtered) && tryAddFilter(filtered.query());
    }
    if (plan instanceof QueryPlan.Constant constant) {
      return tryAddFilter(constant.filter());
    }
    if (isProbedCheaply(plan) && filters.size() < MAX_FILTER_COUNT) {
      if (plan instanceof QueryPlan.InPostings(PostingsKey.SingleTerm term)) {
        filters.add(keywords.size(), plan);
        keywords.add(new Keyword(term.field(), new BytesRef(term.term())));
      } else {
        filters.add(plan);
      }
      return true;
    }
    return plan instanceof QueryPlan.All;
  }

  private static boolean isProbedCheaply(QueryPlan plan) {
    return switch (plan) {
      case QueryPlan.InRange _, QueryPlan.HasTerms _ -> true;
      case QueryPlan.InPostings(PostingsKey key) -> key instanceof PostingsKey.SingleTerm;
      case QueryPlan.Constant constant -> isProbedCheaply(constant.filter());
      default -> false;
    };
  }
}
