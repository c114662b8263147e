package com.kavra.search.model.query;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses the queries of one request. It handles the compound types itself and counts clauses and
 * nesting across all of the request's queries.
 */
public final class QueryParser {
  /** The most queries, leaf or compound, in one request. */
  public static final int MAX_CLAUSE_COUNT = 1024;

  /** The deepest nesting of compound queries. */
  public static final int MAX_DEPTH = 30;

  /** The most clauses that a derived search adds to those of the client's search. */
  public static final int MAX_DERIVED_CLAUSE_COUNT = 16;

  private static final int MAX_DERIVED_DEPTH = 2;
  private static final int MAX_MORE_LIKE_THIS_COUNT = 16;
  private static final int MAX_KNN_COUNT = 16;
  private static final int MAX_LTR_COUNT = 16;

  private final JsonCursor cursor;
  private final Consumer<WrappedQuery> wrapperHandler;
  private int clauseCount;
  private boolean isDerived;
  private int depth;
  private final List<MoreLikeThis.Clause> moreLikeThisClauses = new ArrayList<>();
  private List<KnnClause> knnClauses = List.of();
  private List<LtrClause> ltrClauses = List.of();
  private @Nullable HybridClause hybridClause;

  /** The depth of a search's {@code query} while that is being read. */
  private @Nullable Integer rootDepth;

  private final List<NamedQuery> namedQueries = new ArrayList<>();

  /** The {@code _name} of the innermost query that is being read. */
  private @Nullable String currentName;

  /** Those of the queries that were read, and that no enclosing {@code nested} query has taken. */
  private List<InnerHitsClause> innerHits = List.of();

  public QueryParser(JsonCursor cursor) {
    this(
        cursor,
        _ -> {
          throw createError("[wrapper] is not supported in this part of a request");
        });
  }

  /** Passes each {@code wrapper} query to {@code wrapperHandler}, and reads it as a placeholder. */
  public QueryParser(JsonCursor cursor, Consumer<WrappedQuery> wrapperHandler) {
    this.wrapperHandler = wrapperHandler;
    this.cursor = cursor;
  }

  /** Reads the {@code query} of a search, the only position of a {@code hybrid} query. */
  public SearchQuery readRootQuery() {
    rootDepth = depth + 1;
    SearchQuery query = readQuery();
    rootDepth = null;
    return query;
  }

  /** Reads the query object on which the cursor stands. */
  public SearchQuery readQuery() {
    depth++;
    int startOffset = cursor.getTokenOffset();
    String type = cursor.firstField();
    if (type == null) {
      throw createError("query malformed, empty clause found");
    }
    countClause();
    byte[] wrappedJson = type.equals("wrapper") ? WrappedQuery.decodeBody(cursor) : null;
    String outerName = currentName;
    currentName = null;
    SearchQuery query = wrappedJson == null ? readBody(type) : SearchQuery.MATCH_ALL;
    String extraField = cursor.nextField();
    if (extraField != null) {
      throw createError("[%s] malformed query, unexpected field [%s] beside it", type, extraField);
    }
    if (currentName != null) {
      namedQueries.add(new NamedQuery(currentName, query, /* level= */ ""));
    }
    if (query instanceof SearchQuery.Similar(MoreLikeThis similar)) {
      addMoreLikeThis(
          new MoreLikeThis.Clause(similar, currentName, startOffset, cursor.getTokenOffset() + 1));
    }
    if (query instanceof SearchQuery.Knn(KnnClause knn)) {
      addKnnClause(knn.withPosition(currentName, startOffset, cursor.getTokenOffset() + 1));
    }
    if (query instanceof SearchQuery.Ltr(LtrClause ltr)) {
      addLtrClause(ltr.withPosition(currentName, startOffset, cursor.getTokenOffset() + 1));
    }
    currentName = outerName;
    if (wrappedJson != null) {
      wrapperHandler.accept(
          new WrappedQuery(startOffset, cursor.getTokenOffset() + 1, wrappedJson));
    }
    depth--;
    return query;
  }

  /**
   * Returns the {@code inner_hits} object on which the cursor stands, which is parsed later, and
   * reports the wrappers in its sort filters.
   */
  public byte[] readInnerHitsOptions() {
    int offset = cursor.getTokenOffset();
    byte[] json = cursor.readRawObject();
    for (WrappedQuery wrapper : WrappedQuery.listInSortFilters(json)) {
      wrapperHandler.accept(
          new WrappedQuery(
              offset + wrapper.startOffset(), offset + wrapper.endOffset(), wrapper.json()));
    }
    return json;
  }

  /** Returns the {@code inner_hits} of the queries that were read since the last call. */
  public List<InnerHitsClause> takeInnerHits() {
    List<InnerHitsClause> clauses = innerHits;
    innerHits = List.of();
    return clauses;
  }

  public int getNamedQueryCount() {
    return namedQueries.size();
  }

  /** Returns the named queries that were read, without the first {@code skippedCount}. */
  public List<NamedQuery> listNamedQueries(int skippedCount) {
    return List.copyOf(namedQueries.subList(skippedCount, namedQueries.size()));
  }

  /** Exempts the clauses that a derived search wraps around its original queries. */
  public void allowDerivedClauses() {
    clauseCount -= MAX_DERIVED_CLAUSE_COUNT;
    depth -= MAX_DERIVED_DEPTH;
    isDerived = true;
  }

  /** Returns whether a node built the search, which may then have internal options. */
  public boolean isDerived() {
    return isDerived;
  }

  /** Returns the {@code more_like_this} queries that were read, in order. */
  public List<MoreLikeThis.Clause> listMoreLikeThisClauses() {
    return List.copyOf(moreLikeThisClauses);
  }

  /** Returns the {@code knn} queries that were read and are not resolved, in order. */
  public List<KnnClause> listKnnClauses() {
    return knnClauses;
  }

  /** Returns the {@code sltr} queries that were read and are not resolved, in order. */
  public List<LtrClause> listLtrClauses() {
    return ltrClauses;
  }

  /** Returns the {@code hybrid} query that {@link #readRootQuery} has returned as a union. */
  public @Nullable HybridClause findHybridClause() {
    return hybridClause;
  }

  /**
   * Reads the {@code filter} of a {@code type} query, among whose matches neighbors are selected.
   */
  SearchQuery readFilterOfNeighbors(String type) {
    int knnCount = knnClauses.size();
    SearchQuery filter = readQuery();
    if (knnClauses.size() > knnCount) {
      throw createError("the [filter] of a [%s] query must not contain another [knn] query", type);
    }
    return filter;
  }

  /** Restricts the neighbors of {@code clause}, which was read, to the query {@code json}. */
  void addKnnFilter(KnnClause clause, byte[] json) {
    // The listed copy has a position, and shares the vector.
    knnClauses =
        knnClauses.stream()
            .map(each -> each.vector() == clause.vector() ? each.withAddedFilter(json) : each)
            .toList();
  }

  private SearchQuery readHybrid() {
    if (rootDepth == null || rootDepth != depth) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[hybrid] must be the top-level [query] of a search, and cannot be wrapped into other queries");
    }
    hybridClause = HybridClause.read(cursor, this);
    return hybridClause.toUnion();
  }

  private void addKnnClause(KnnClause clause) {
    if (knnClauses.size() == MAX_KNN_COUNT) {
      throw createError("a request may have at most %d [knn] queries", MAX_KNN_COUNT);
    }
    knnClauses = Stream.concat(knnClauses.stream(), Stream.of(clause)).toList();
  }

  private void addLtrClause(LtrClause clause) {
    if (ltrClauses.size() == MAX_LTR_COUNT) {
      throw createError("a request may have at most %d [sltr] queries", MAX_LTR_COUNT);
    }
    ltrClauses = Stream.concat(ltrClauses.stream(), Stream.of(clause)).toList();
  }

  private void addMoreLikeThis(MoreLikeThis.Clause clause) {
    if (moreLikeThisClauses.size() == MAX_MORE_LIKE_THIS_COUNT) {
      throw createError(
          "a request may have at most %d [more_like_this] queries", MAX_MORE_LIKE_THIS_COUNT);
    }
    moreLikeThisClauses.add(clause);
  }

  private void countClause() {
    if (++clauseCount > MAX_CLAUSE_COUNT) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "a request may have at most %d query clauses", MAX_CLAUSE_COUNT);
    }
    if (depth > MAX_DEPTH) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "queries may be nested at most %d levels deep", MAX_DEPTH);
    }
  }

  private SearchQuery readBody(String type) {
    return switch (type) {
      case "match", "match_phrase", "match_phrase_prefix", "match_bool_prefix", "fuzzy" ->
          new TextQueryParser(cursor, this, type).readSingleFieldQuery();
      case "multi_match" -> new TextQueryParser(cursor, this, type).readMultiMatch();
      case "simple_query_string" -> new TextQueryParser(cursor, this, type).readSimpleQueryString();
      case "query_string" -> new TextQueryParser(cursor, this, type).readQueryString();
      case "term", "prefix", "wildcard", "regexp" ->
          TermQueryParser.readSingleValueQuery(cursor, this, type);
      case "terms" -> TermQueryParser.readTerms(cursor, this);
      case "range" -> TermQueryParser.readRange(cursor, this);
      case "geo_distance" -> new GeoQueryParser(cursor, this, type).readDistance();
      case "geo_bounding_box" -> new GeoQueryParser(cursor, this, type).readBoundingBox();
      case "exists" -> TermQueryParser.readExists(cursor, this);
      case "ids" -> TermQueryParser.readIds(cursor, this);
      case "match_all" -> new SearchQuery.MatchAll(readOnlyBoost(type));
      case "match_none" -> new SearchQuery.MatchNone(readOnlyBoost(type));
      case "bool" -> readBool();
      case "nested" -> readNested();
      case "constant_score" -> readConstantScore();
      case "dis_max" -> readDisMax();
      case "rank_feature" -> new FunctionScoreParser(cursor, this).readRankFeature();
      case "script_score" -> new FunctionScoreParser(cursor, this).readScriptScore();
      case "more_like_this" ->
          new SearchQuery.Similar(new MoreLikeThisParser(cursor, this).readQuery());
      case "knn" -> new KnnQueryParser(cursor, this).readQuery();
      case "hybrid" -> readHybrid();
      case "sltr" -> LtrClause.read(cursor, this);
      case "boosting" -> new FunctionScoreParser(cursor, this).readBoosting();
      case "function_score" -> new FunctionScoreParser(cursor, this).readFunctionScore();
      default -> throw createError("unknown or unsupported query [%s]", type);
    };
  }

  private float readOnlyBoost(String type) {
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      boost = readCommonOption(type, key, boost);
    }
    return boost;
  }

  private SearchQuery readBool() {
    List<SearchQuery> must = List.of();
    List<SearchQuery> filter = List.of();
    List<SearchQuery> should = List.of();
    List<SearchQuery> mustNot = List.of();
    MinimumShouldMatch minimumShouldMatch = null;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "must" -> must = readClauses();
        case "filter" -> filter = readClauses();
        case "should" -> should = readClauses();
        case "must_not" -> {
          // An excluded clause has no matches to show.
          List<InnerHitsClause> others = takeInnerHits();
          mustNot = readClauses();
          innerHits = others;
        }
        case "minimum_should_match" ->
            minimumShouldMatch =
                cursor.isNull() ? null : MinimumShouldMatch.parse(cursor.readString());
        case "adjust_pure_negative" -> cursor.readConstant("true");
        default -> boost = readCommonOption("bool", key, boost);
      }
    }
    return new SearchQuery.Bool(must, filter, should, mustNot, minimumShouldMatch, boost);
  }

  private List<SearchQuery> readClauses() {
    return cursor.isNull() ? List.of() : cursor.readList(this::readQuery);
  }

  private SearchQuery readNested() {
    List<InnerHitsClause> siblings = new ArrayList<>(takeInnerHits());
    int outerNameCount = getNamedQueryCount();
    String path = null;
    SearchQuery query = null;
    NestedScoreMode scoreMode = NestedScoreMode.AVG;
    boolean ignoresUnmapped = false;
    String innerHitsJson = null;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "path" -> path = cursor.readString();
        case "query" -> query = readQuery();
        case "score_mode" -> scoreMode = cursor.readEnum(NestedScoreMode.values());
        case "ignore_unmapped" -> ignoresUnmapped = cursor.readBoolean();
        case "inner_hits" -> innerHitsJson = new String(readInnerHitsOptions(), UTF_8);
        default -> boost = readCommonOption("nested", key, boost);
      }
    }
    SearchQuery.Nested nested =
        new SearchQuery.Nested(
            require(path, "nested", "path"),
            require(query, "nested", "query"),
            scoreMode,
            ignoresUnmapped,
            boost);
    namedQueries
        .subList(outerNameCount, namedQueries.size())
        .replaceAll(
            named ->
                named.level().isEmpty()
                    ? new NamedQuery(named.name(), named.query(), nested.path())
                    : named);
    if (innerHitsJson != null) {
      siblings.add(
          new InnerHitsClause(nested, innerHitsJson, innerHits, listNamedQueries(outerNameCount)));
    }
    innerHits = siblings;
    return nested;
  }

  private SearchQuery readConstantScore() {
    SearchQuery filter = null;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (key.equals("filter")) {
        filter = readQuery();
      } else {
        boost = readCommonOption("constant_score", key, boost);
      }
    }
    return new SearchQuery.ConstantScore(require(filter, "constant_score", "filter"), boost);
  }

  private SearchQuery readDisMax() {
    List<SearchQuery> queries = null;
    float tieBreaker = 0;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "queries" -> queries = readClauses();
        case "tie_breaker" -> tieBreaker = readTieBreaker(cursor);
        default -> boost = readCommonOption("dis_max", key, boost);
      }
    }
    return new SearchQuery.DisMax(require(queries, "dis_max", "queries"), tieBreaker, boost);
  }

  /**
   * Reads {@code boost} or {@code _name}, and rejects any other {@code key}. Returns the query's
   * boost, which was {@code boost} before.
   */
  float readCommonOption(String type, String key, float boost) {
    if (key.equals("_name")) {
      currentName = cursor.readString();
      return boost;
    }
    if (!key.equals("boost")) {
      throw rejectField(type, key);
    }
    return readNonNegativeFloat(cursor);
  }

  static float readNonNegativeFloat(JsonCursor cursor) {
    float value = cursor.readFloat();
    if (value < 0) {
      throw cursor.rejectValue("at least 0");
    }
    return value;
  }

  static float readTieBreaker(JsonCursor cursor) {
    float tieBreaker = cursor.readFloat();
    if (tieBreaker < 0 || tieBreaker > 1) {
      throw cursor.rejectValue("from 0 to 1");
    }
    return tieBreaker;
  }

  /** Enters the body of a query on one field, and returns that field's name. */
  static String enterField(JsonCursor cursor, String type) {
    String field = cursor.firstField();
    if (field == null || field.isEmpty()) {
      throw createError("[%s] requires a field name", type);
    }
    return checkSearchable(type, field);
  }

  /** Rejects the metadata fields that would otherwise match nothing, like an unmapped field. */
  public static String checkSearchable(String type, String field) {
    boolean isUnsupported =
        switch (field) {
          case "_source", "_routing", "_ignored", "_field_names" -> true;
          case "_index", "_seq_no", "_version" -> !type.equals("exists");
          default -> false;
        };
    if (isUnsupported) {
      throw ErrorType.INVALID_QUERY.createException(
          "[%s] does not support field [%s]", type, field);
    }
    return field;
  }

  /** Leaves the body that {@link #enterField} entered. */
  static void leaveField(JsonCursor cursor, String type, String field) {
    String otherField = cursor.nextField();
    if (otherField != null) {
      throw rejectSecondField(type, field, otherField);
    }
  }

  static RuntimeException rejectSecondField(String type, String field, String otherField) {
    return createError(
        "[%s] query doesn't support multiple fields, found [%s] and [%s]", type, field, otherField);
  }
}
