package com.kavra.search.engine.search.plan;

import com.kavra.search.engine.search.geo.EncodedRegion;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.engine.search.script.ComputedFunction;
import com.kavra.search.engine.vector.RowFormat;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.ColumnHandler;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.query.DecayFunction;
import com.kavra.search.model.query.DocumentFunction;
import com.kavra.search.model.query.FeatureFunction;
import com.kavra.search.model.query.MinimumShouldMatch;
import com.kavra.search.model.query.NestedScoreMode;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.query.ScoreFunction;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.query.ValueFunction;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compiles the queries of one request. Not thread-safe. */
public final class QueryCompiler {
  private final IndexSchema schema;
  private final Mapping mapping;
  private final WeightTable weights;
  private final long nowMillis;
  private final ClauseCounter clauses;
  private final ValueQueryCompiler values;
  private final TextQueryCompiler texts;

  /** One plan of each resolved {@code knn} query. Shared by copies. */
  private final List<QueryPlan.Neighbors> neighborPlans;

  /** The nested level of the documents that the compiled queries match. */
  private final String level;

  public QueryCompiler(IndexSchema schema, WeightTable weights, long nowMillis, boolean isDerived) {
    this(
        schema,
        weights,
        nowMillis,
        new ClauseCounter(isDerived ? QueryParser.MAX_DERIVED_CLAUSE_COUNT : 0),
        NestedLevels.ROOT,
        new ArrayList<>(0));
  }

  private QueryCompiler(
      IndexSchema schema,
      WeightTable weights,
      long nowMillis,
      ClauseCounter clauses,
      String level,
      List<QueryPlan.Neighbors> neighborPlans) {
    this.neighborPlans = neighborPlans;
    this.schema = schema;
    this.clauses = clauses;
    mapping = schema.mapping();
    this.weights = weights;
    this.nowMillis = nowMillis;
    values = new ValueQueryCompiler(schema, weights, clauses, nowMillis);
    texts = new TextQueryCompiler(schema, values, weights, clauses);
    this.level = level;
  }

  private QueryCompiler(QueryCompiler outer, String level) {
    schema = outer.schema;
    mapping = outer.mapping;
    clauses = outer.clauses;
    weights = outer.weights;
    nowMillis = outer.nowMillis;
    values = outer.values;
    texts = outer.texts;
    neighborPlans = outer.neighborPlans;
    this.level = level;
  }

  /** Returns the number of terms and ranges in all queries that have been compiled. */
  public int getClauseCount() {
    return clauses.getClauseCount();
  }

  /** Returns one plan for each {@code knn} query that has been compiled, in any position. */
  public List<QueryPlan.Neighbors> getNeighborPlans() {
    return neighborPlans;
  }

  public Mapping getMapping() {
    return mapping;
  }

  public FeatureVersion getFeatureVersion() {
    return schema.featureVersion();
  }

  public String getLevel() {
    return level;
  }

  /** Returns the compiler of the same request for {@code newLevel}, which the mapping has. */
  public QueryCompiler withLevel(String newLevel) {
    return new QueryCompiler(this, newLevel);
  }

  /**
   * Like {@link #withLevel}, but throws a 400 unless {@code path} is a nested object below this
   * level.
   */
  public QueryCompiler enterLevel(String path) {
    if (!mapping.getLevels().isNested(path)) {
      throw ErrorType.INVALID_QUERY.createException(
          "[nested] failed to find nested object under path [%s]", path);
    }
    if (!NestedLevels.isBelow(path, level)) {
      throw ErrorType.INVALID_QUERY.createException(
          "[nested] path [%s] must lie below the enclosing nested path [%s]", path, level);
    }
    return withLevel(path);
  }

  /**
   * Returns a compiler for a query that is compiled a second time, so that its clauses count once
   * towards the limit.
   */
  public QueryCompiler createRepeatCompiler() {
    return new QueryCompiler(
        schema, weights, nowMillis, new ClauseCounter(clauses), level, neighborPlans);
  }

  /** Like {@link #compileFilter}, for a plan that is bound without weights. */
  public QueryPlan compileUnweightedFilter(SearchQuery query) {
    int weightCount = weights.getSize();
    QueryPlan plan = compileFilter(query);
    if (weights.getSize() > weightCount) {
      throw ErrorType.INVALID_QUERY.createException(
          "the filter of a sort or of [knn] does not support [min_score] on text or a rank feature");
    }
    return plan;
  }

  /** Returns the value of {@code now} in date math. */
  public long getNowMillis() {
    return nowMillis;
  }

  /** Returns a plan with the matches and the scores of {@code query}. */
  public QueryPlan compileScoring(SearchQuery query) {
    QueryPlan plan = compile(query, Boost.ONE);
    // With equal scores the order is that of all documents, whose ranking can be cached.
    return plan instanceof QueryPlan.Constant(QueryPlan filter, float score)
        ? new QueryPlan.Filtered(
            new QueryPlan.Constant(new QueryPlan.All(), score), List.of(filter), List.of())
        : plan;
  }

  /** Returns a plan with the matches of {@code query}, whose scores must not be used. */
  public QueryPlan compileFilter(SearchQuery query) {
    return compile(query, Boost.FILTER);
  }

  QueryPlan compile(SearchQuery query, Boost outerBoost) {
    CurrentTask.pollPreemption();
    Boost boost = outerBoost.multiply(query.boost());
    return switch (query) {
      case SearchQuery.MatchAll _ -> boost.scoreConstantly(new QueryPlan.All());
      case SearchQuery.MatchNone _ -> new QueryPlan.None();
      case SearchQuery.Match match -> texts.compileMatch(match, boost);
      case SearchQuery.MultiMatch match -> texts.compileMultiMatch(match, boost);
      case SearchQuery.MatchPhrase phrase -> texts.compilePhrase(phrase, boost);
      case SearchQuery.MatchPhrasePrefix phrase -> texts.compilePhrasePrefix(phrase, boost);
      case SearchQuery.SimpleQueryString text ->
          new SimpleQueryExpander(text, mapping, texts).compileText(this, boost);
      case SearchQuery.QueryString text ->
          new QueryStringExpander(text, mapping, texts).compileText(this, boost);
      case SearchQuery.Regexp regexp -> boost.scoreConstantly(values.compileRegexp(regexp));
      case SearchQuery.Fuzzy fuzzy -> texts.compileFuzzy(fuzzy, boost);
      case SearchQuery.Term term -> values.compileTerm(term, boost);
      case SearchQuery.Terms terms -> boost.scoreConstantly(compileTerms(terms));
      case SearchQuery.Range range -> boost.scoreConstantly(values.compileRange(range));
      case SearchQuery.Exists exists -> boost.scoreConstantly(values.compileExists(exists));
      case SearchQuery.InRegion inRegion -> boost.scoreConstantly(compileRegion(inRegion));
      case SearchQuery.Ids ids -> boost.scoreConstantly(new QueryPlan.InIds(ids.ids()));
      case SearchQuery.Prefix(String field, String prefix, boolean ignoresCase, _) ->
          boost.scoreConstantly(values.compilePrefix(field, prefix, ignoresCase));
      case SearchQuery.Wildcard wildcard -> boost.scoreConstantly(values.compileWildcard(wildcard));
      case SearchQuery.Nested nested -> compileNested(nested, boost);
      case SearchQuery.Similar _ ->
          throw ErrorType.INVALID_QUERY.createException(
              "[more_like_this] is not supported in this part of a request");
      case SearchQuery.Knn _ ->
          throw ErrorType.INVALID_QUERY.createException(
              "[knn] is not supported in this part of a request");
      case SearchQuery.Neighbors neighbors -> compileNeighbors(neighbors, boost);
      case SearchQuery.Ltr _ ->
          throw ErrorType.INVALID_QUERY.createException(
              "[sltr] is not supported in this part of a request");
      case SearchQuery.Features features -> {
        if (features.model() != null && boost.isScoring()) {
          throw ErrorType.INVALID_QUERY.createException(
              "[sltr] scores with a [model] only as the whole [rescore_query]");
        }
        yield new QueryPlan.All();
      }
      case SearchQuery.Bool bool -> compileBool(bool, boost);
      case SearchQuery.ConstantScore constant ->
          boost.scoreConstantly(compileFilter(constant.filter()));
      case SearchQuery.DisMax disMax ->
          new QueryPlan.Max(compileAll(disMax.queries(), boost), disMax.tieBreaker());
      case SearchQuery.FunctionScore functionScore -> compileFunctionScore(functionScore, boost);
    };
  }

  /**
   * Returns the geo_point field {@code name}, or null if it is unmapped and {@code
   * ignoresUnmapped}. Otherwise throws a 400.
   */
  public @Nullable FieldMapping findPointField(String name, boolean ignoresUnmapped) {
    FieldMapping field = mapping.findField(name);
    if (field == null ? !ignoresUnmapped : field.type() != FieldType.GEO_POINT) {
      throw ErrorType.INVALID_QUERY.createException(
          "field [%s] must be a geo_point, but is %s",
          name, field == null ? "not mapped" : field.type());
    }
    if (field != null && !field.isIndexed() && !field.hasDocValues()) {
      throw ErrorType.INVALID_QUERY.createException(
          "Cannot search on field [%s] since it is not indexed", name);
    }
    return field;
  }

  /** Reserves the compiled list, of which each named query and inner_hits has another copy. */
  private QueryPlan compileTerms(SearchQuery.Terms query) {
    QueryPlan plan = values.compileTerms(query);
    CurrentTask.reserveMemory(
        plan instanceof QueryPlan.InPostings(PostingsKey.TermUnion(_, TermPattern pattern))
            ? pattern.getMemoryBytes()
            : (long) Long.BYTES * query.values().size());
    return plan;
  }

  private QueryPlan compileNeighbors(SearchQuery.Neighbors query, Boost boost) {
    clauses.addClauses(1);
    FieldMapping field = mapping.findField(query.field());
    if (field == null
        || !field.hasVectors()
        || !mapping.getLevels().getLevel(field).equals(level)
        || query.row().length != new RowFormat(field.getVectorSpace()).getRowBytes()) {
      return new QueryPlan.None();
    }
    QueryPlan.Neighbors plan =
        new QueryPlan.Neighbors(
            field,
            query,
            NeighborFilter.compile(query.filter(), field, this),
            boost.isScoring() ? boost.factor() : 0);
    if (neighborPlans.stream().noneMatch(other -> other.definition().row() == query.row())) {
      neighborPlans.add(plan);
    }
    return plan;
  }

  private QueryPlan compileRegion(SearchQuery.InRegion query) {
    clauses.addClauses(1);
    FieldMapping field = findPointField(query.field(), query.ignoresUnmapped());
    return field == null
        ? new QueryPlan.None()
        : new QueryPlan.InRegion(field.name(), new EncodedRegion(query.region()));
  }

  private List<QueryPlan> compileAll(List<SearchQuery> queries, Boost boost) {
    List<QueryPlan> plans = new ArrayList<>(queries.size());
    for (SearchQuery query : queries) {
      plans.add(compile(query, boost));
    }
    return plans;
  }

  private QueryPlan compileBool(SearchQuery.Bool bool, Boost boost) {
    boolean hasRequiredClause = !bool.must().isEmpty() || !bool.filter().isEmpty();
    if (!hasRequiredClause && bool.should().isEmpty() && bool.mustNot().isEmpty()) {
      return boost.scoreConstantly(new QueryPlan.All());
    }
    return combineClauses(
        compileAll(bool.must(), boost),
        compileAll(bool.should(), boost),
        compileAll(bool.filter(), Boost.FILTER),
        compileAll(bool.mustNot(), Boost.FILTER),
        bool.minimumShouldMatch());
  }

  /** Returns the plan of a boolean query with at least one clause. */
  static QueryPlan combineClauses(
      List<QueryPlan> required,
      List<QueryPlan> optional,
      List<QueryPlan> filters,
      List<QueryPlan> exclusions,
      @Nullable MinimumShouldMatch minimumShouldMatch) {
    int minimumCount =
        minimumShouldMatch == null ? 0 : minimumShouldMatch.getRequiredCount(optional.size());
    if (required.isEmpty() && filters.isEmpty()) {
      minimumCount = optional.isEmpty() ? 0 : Math.max(minimumCount, 1);
    }
    QueryPlan query =
        optional.isEmpty() && minimumCount == 0 && required.size() <= 1
            ? (required.isEmpty() ? new QueryPlan.All() : required.getFirst())
            : new QueryPlan.Sum(required, optional, minimumCount);
    return filters.isEmpty() && exclusions.isEmpty()
        ? query
        : new QueryPlan.Filtered(query, filters, exclusions);
  }

  private QueryPlan compileNested(SearchQuery.Nested nested, Boost boost) {
    if (nested.ignoresUnmapped() && mapping.findObject(nested.path()) == null) {
      return new QueryPlan.None();
    }
    NestedScoreMode mode = boost.isScoring() ? nested.scoreMode() : NestedScoreMode.NONE;
    QueryPlan inner =
        enterLevel(nested.path())
            .compile(nested.query(), mode == NestedScoreMode.NONE ? boost.withoutScoring() : boost);
    QueryPlan plan = new QueryPlan.Nested(nested.path(), inner, mode);
    float score =
        switch (mode) {
          case NONE -> 0;
          case SUM -> Float.NaN;
          case AVG, MAX, MIN -> inner.findConstantScore();
        };
    return Float.isNaN(score) ? plan : new QueryPlan.Constant(plan, score);
  }

  private QueryPlan compileFunctionScore(SearchQuery.FunctionScore query, Boost outerBoost) {
    List<QueryPlan.FunctionPlan> functions = new ArrayList<>();
    for (ScoreFunction function : query.functions()) {
      QueryPlan filter =
          function.filter() == null ? new QueryPlan.All() : compileFilter(function.filter());
      functions.add(compileFunction(function, filter));
    }
    Boost boost = outerBoost;
    if (query.boostsResult() && outerBoost.factor() != 1) {
      functions.add(
          compileFunction(new ScoreFunction(null, outerBoost.factor(), null), new QueryPlan.All()));
      boost = new Boost(outerBoost.isScoring(), 1);
    }
    if (!boost.isScoring() && query.minScore() == null) {
      return compile(query.query(), boost);
    }
    // As in OpenSearch, the boost applies to the inner query, before the functions.
    Boost innerBoost = new Boost(/* isScoring= */ true, boost.factor());
    QueryPlan inner =
        ignoresQueryScore(query, functions)
            ? new QueryPlan.Filtered(
                new QueryPlan.All(),
                List.of(compile(query.query(), innerBoost.withoutScoring())),
                List.of())
            : compile(query.query(), innerBoost);
    if (!functions.isEmpty()) {
      return new QueryPlan.Rescored(inner, functions, query.simplifyScoreMode());
    }
    // Without a function, boost_mode and max_boost have nothing to apply to.
    return query.minScore() == null
        ? inner
        : new QueryPlan.Rescored(
            inner,
            functions,
            SearchQuery.FunctionScore.requireScore(query.query(), query.minScore()));
  }

  /** A query without a computed function keeps its statistics keys, which older releases expect. */
  private static boolean ignoresQueryScore(
      SearchQuery.FunctionScore query, List<QueryPlan.FunctionPlan> functions) {
    List<ComputedFunction> computed =
        functions.stream().map(QueryPlan.FunctionPlan::computed).filter(Objects::nonNull).toList();
    return query.boostMode() == ScoreFunction.BoostMode.REPLACE
        && !computed.isEmpty()
        && computed.stream().noneMatch(ComputedFunction::readsScore);
  }

  private QueryPlan.FunctionPlan compileFunction(ScoreFunction function, QueryPlan filter) {
    ValueFunction input = function.valueFunction();
    if (input == null) {
      DocumentFunction computed = function.documentFunction();
      return new QueryPlan.FunctionPlan(
          function,
          filter,
          null,
          -1,
          computed == null ? null : ComputedFunction.compile(computed, schema, nowMillis));
    }
    FieldMapping field = mapping.findField(input.field());
    boolean isFeature = input instanceof FeatureFunction;
    boolean isSupported =
        field == null
            ? input.computeMissingResult() != null && !(input instanceof DecayFunction)
            : (field.type().isNumeric() && (!isFeature || field.options().isRankFeature()))
                || (field.getHandler() instanceof ColumnHandler && input instanceof DecayFunction);
    if (!isSupported) {
      throw ErrorType.INVALID_QUERY.createException(
          "the score function needs a %s field, but [%s] is %s",
          isFeature ? "rank_feature" : "numeric",
          input.field(),
          field == null ? "not mapped" : field.type());
    }
    int meanIndex = -1;
    if (field != null && input instanceof DecayFunction decay) {
      input = decay.resolve(field, nowMillis);
    } else if (field != null && input instanceof FeatureFunction feature) {
      input = feature.withField(field.name(), field.options().hasNegativeImpact());
      meanIndex = feature.needsDefaultPivot() ? weights.addFeatureMean(field) : -1;
    }
    return new QueryPlan.FunctionPlan(
        function.withValueFunction(input), filter, field, meanIndex, null);
  }
}
