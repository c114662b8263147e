package com.kavra.search.model.search;

import static com.kavra.search.model.ErrorType.ILLEGAL_ARGUMENT;
import static com.kavra.search.model.ErrorType.TOO_LARGE;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.model.mapping.TimeValues;
import com.kavra.search.model.query.HybridClause;
import com.kavra.search.model.query.InnerHitsClause;
import com.kavra.search.model.query.NamedQuery;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.query.WrappedQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the body of a search. A field outside the supported subset is an error that names it. */
public final class SearchRequestParser {
  /** The largest body of one search, in bytes. */
  public static final int MAX_BODY_BYTES = 4 << 20;

  /** The first key of a derived search. Clients cannot send it. */
  static final String DERIVED_KEY = "_derived";

  private static final byte[] DERIVED_PREFIX = ("{\"" + DERIVED_KEY + "\":true").getBytes(UTF_8);
  private static final int MAX_WRAPPER_DEPTH = 4;
  private static final int DEFAULT_INNER_SIZE = 3;
  private static final int MAX_INNER_WINDOW = 100;
  private static final Set<String> HIT_QUERY_KEYS = Set.of("query", "post_filter", "rescore");
  private static final Set<String> HIT_OPTIONS =
      Set.of(
          "from",
          "size",
          "sort",
          "track_scores",
          "_source",
          "version",
          "seq_no_primary_term",
          "highlight",
          "docvalue_fields",
          "stored_fields",
          "fields",
          "script_fields");
  private static final List<SortKey> DEFAULT_SORT = List.of(new SortKey.Score(true));

  private final JsonCursor cursor;
  private final QueryParser queryParser;

  private SearchQuery query = SearchQuery.MATCH_ALL;
  private @Nullable SearchQuery postFilter;
  private int from;
  private int size = SearchRequest.DEFAULT_SIZE;
  private List<SortKey> sort = List.of();
  private List<@Nullable Scalar> searchAfter = List.of();
  private int trackTotalHitsUpTo = SearchRequest.DEFAULT_TRACK_TOTAL_HITS;
  private boolean trackScores;
  private boolean isProfiled;
  private @Nullable SourceFilter source;
  private final HitFields.Parser fields = new HitFields.Parser();
  private List<Suggestion> suggestions = List.of();
  private boolean version;
  private boolean seqNoPrimaryTerm;
  private List<Aggregation> aggregations = List.of();
  private Map<Aggregation, byte[]> aggregationMetadata = Map.of();
  private @Nullable Highlight highlight;
  private @Nullable Duration timeout;
  private @Nullable Float minScore;
  private @Nullable Collapse collapse;
  private List<Rescore.Stage> rescoreStages = List.of();
  private boolean explain;
  private @Nullable PointInTimeReference pointInTime;
  private @Nullable PipelineSelection pipeline;
  private boolean isDerived;
  private final List<NamedQuery> namedQueries = new ArrayList<>();
  private final List<InnerHitsClause> innerHits = new ArrayList<>();

  private SearchRequestParser(JsonCursor cursor, QueryParser queryParser) {
    this.cursor = cursor;
    this.queryParser = queryParser;
    cursor.acceptIntegralDecimals();
  }

  /** Parses a JSON object, and throws a 4xx {@code KavraException} if it is not a valid search. */
  public static SearchRequest parse(byte[] json) {
    return parseSearch(json, Arrays.mismatch(json, DERIVED_PREFIX) == DERIVED_PREFIX.length)
        .request();
  }

  /**
   * Returns {@code json}, an object with at least one member, with {@link #DERIVED_KEY} before
   * those.
   */
  static byte[] markDerived(byte[] json) {
    byte[] marked =
        Bytes.concat(
            DERIVED_PREFIX, Arrays.copyOfRange(json, Bytes.indexOf(json, (byte) '{'), json.length));
    marked[DERIVED_PREFIX.length] = ',';
    return marked;
  }

  static ParsedSearch parseSearch(byte[] json, boolean isDerived) {
    return parseSearch(json, isDerived, /* wrapperDepth= */ 0);
  }

  private static ParsedSearch parseSearch(byte[] json, boolean isDerived, int wrapperDepth) {
    if (wrapperDepth > MAX_WRAPPER_DEPTH) {
      throw ILLEGAL_ARGUMENT.createException(
          "[wrapper] queries may be nested at most %d levels deep", MAX_WRAPPER_DEPTH);
    }
    // A derived search may be twice as large.
    checkBodySize(isDerived ? json.length - MAX_BODY_BYTES : json.length);
    List<WrappedQuery> wrappers = new ArrayList<>();
    Function<JsonCursor, ParsedSearch> reader =
        cursor -> {
          SearchRequestParser parser =
              new SearchRequestParser(cursor, new QueryParser(cursor, wrappers::add));
          SearchRequest request = parser.readRequest(isDerived);
          request.checkWindow(SearchRequest.MAX_RESULT_WINDOW);
          return new ParsedSearch(
              request,
              json,
              parser.aggregationMetadata,
              parser.isProfiled,
              parser.suggestions,
              parser.pointInTime,
              parser.queryParser.listMoreLikeThisClauses(),
              parser.queryParser.listKnnClauses(),
              parser.queryParser.listLtrClauses(),
              parser.findPipeline(),
              /* nowMillis= */ null,
              /* sumsStatistics= */ false);
        };
    ParsedSearch search =
        isDerived ? JsonCursor.parseDerived(json, reader) : JsonCursor.parse(json, reader);

    return wrappers.isEmpty()
        ? search
        : parseSearch(WrappedQuery.unwrapQueries(json, wrappers), isDerived, wrapperDepth + 1);
  }

  /** Reads the options of {@code top_hits} or {@code inner_hits}, as a search without a query. */
  static SearchRequest readHitOptions(
      JsonCursor cursor, QueryParser queryParser, String context, List<InnerHitsClause> innerHits) {
    SearchRequestParser parser = new SearchRequestParser(cursor, queryParser);
    parser.innerHits.addAll(innerHits);
    parser.size = DEFAULT_INNER_SIZE;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (key.equals("explain")) {
        cursor.readConstant("false");
      } else if (HIT_OPTIONS.contains(key)) {
        parser.readField(key);
      } else {
        throw rejectField(context, key);
      }
    }
    if ((long) parser.from + parser.size > MAX_INNER_WINDOW) {
      throw ILLEGAL_ARGUMENT.createException(
          "from + size of [%s] must be at most %d, got %d",
          context, MAX_INNER_WINDOW, (long) parser.from + parser.size);
    }
    return parser.buildRequest(/* hybridClause= */ null);
  }

  /** Fails if {@code byteCount} is past {@link #MAX_BODY_BYTES}. */
  public static void checkBodySize(int byteCount) {
    if (byteCount > MAX_BODY_BYTES) {
      throw TOO_LARGE.createException(
          "a search body may have at most %d bytes, got %d", MAX_BODY_BYTES, byteCount);
    }
  }

  private SearchRequest readRequest(boolean isDerived) {
    this.isDerived = isDerived;
    String key = cursor.firstField();
    if (isDerived) {
      queryParser.allowDerivedClauses();
      key = cursor.nextField();
    }
    boolean hasQuery = false;
    for (; key != null; key = cursor.nextField()) {
      hasQuery |= key.equals("query");
      readField(key);
    }
    if (!hasQuery && aggregations.isEmpty() && !suggestions.isEmpty()) {
      query = new SearchQuery.MatchNone(1);
    }
    return buildRequest(queryParser.findHybridClause());
  }

  private @Nullable PipelineSelection findPipeline() {
    return pipeline == null && queryParser.findHybridClause() != null
        ? new PipelineSelection.IndexDefault()
        : pipeline;
  }

  /** Returns null where the union of the queries has the same response: without fused scores. */
  private @Nullable Hybrid findHybrid(HybridClause clause, boolean isByRelevance) {
    if (!isByRelevance) {
      Hybrid.checkSort(sort, trackScores, minScore);
      return null;
    }
    return size == 0 && minScore == null ? null : Hybrid.create(clause, from, size, minScore);
  }

  private SearchRequest buildRequest(@Nullable HybridClause hybridClause) {
    checkPaging();
    boolean isDefaultSort = sort.equals(DEFAULT_SORT) && searchAfter.isEmpty();
    Rescore rescore = rescoreStages.isEmpty() ? null : new Rescore(rescoreStages, from, size);
    if (rescore != null && !sort.isEmpty() && !isDefaultSort) {
      throw ILLEGAL_ARGUMENT.createException(
          "Cannot use [sort] option in conjunction with [rescore].");
    }
    checkCollapse();
    List<InnerHitsRequest> innerRequests = InnerHitsRequest.parseAll(innerHits);

    Hybrid hybrid =
        hybridClause == null ? null : findHybrid(hybridClause, sort.isEmpty() || isDefaultSort);
    return new SearchRequest(
        minScore == null || hybrid != null
            ? query
            : SearchQuery.FunctionScore.requireScore(query, minScore),
        postFilter,
        rescore == null ? from : 0,
        rescore == null ? size : rescore.getHitCount(),
        isDefaultSort ? List.of() : sort,
        searchAfter,
        trackTotalHitsUpTo,
        trackScores,
        requireNonNullElse(source, fields.getDefaultSource()),
        version,
        seqNoPrimaryTerm,
        aggregations,
        highlight,
        timeout,
        collapse,
        rescore,
        explain,
        innerRequests,
        fields.build(),
        List.copyOf(namedQueries),
        isDerived,
        hybrid);
  }

  private void readField(String key) {
    int previousNameCount = queryParser.getNamedQueryCount();
    readValue(key);
    for (NamedQuery named : queryParser.listNamedQueries(previousNameCount)) {
      namedQueries.add(
          HIT_QUERY_KEYS.contains(key)
              ? named
              : new NamedQuery(named.name(), new SearchQuery.MatchNone(1), named.level()));
    }
  }

  private void readValue(String key) {
    switch (key) {
      case "query" -> query = readQueryOfHits(queryParser::readRootQuery);
      case "post_filter" -> postFilter = readQueryOfHits(queryParser::readQuery);
      case "from" -> from = readNonNegativeInt(key);
      case "size" -> size = readNonNegativeInt(key);
      case "sort" -> sort = new SortParser(cursor, queryParser).readSort();
      case "search_after" -> searchAfter = cursor.<@Nullable Scalar>readArray(this::readSortValue);
      case "track_total_hits" -> trackTotalHitsUpTo = readTrackTotalHits();
      case "track_scores" -> trackScores = cursor.readBoolean();
      case "_source" -> source = SourceFilter.read(cursor);
      case "docvalue_fields",
          "stored_fields",
          "fields",
          "script_fields",
          "ext",
          HitFields.QUERY_SCORES_KEY ->
          fields.readOption(key, cursor);
      case "suggest" -> suggestions = SuggestionParser.readSuggestions(cursor);
      case "version" -> version = cursor.readBoolean();
      case "seq_no_primary_term" -> seqNoPrimaryTerm = cursor.readBoolean();
      case "aggs", "aggregations" -> {
        AggregationParser parser = new AggregationParser(cursor, queryParser);
        aggregations = parser.readAggregations();
        aggregationMetadata = parser.getMetadata();
      }
      case "highlight" -> highlight = HighlightParser.readHighlight(cursor);
      case "timeout" -> timeout = TimeValues.parse(key, cursor.readString());
      case "min_score" -> minScore = cursor.readFloat();
      case "collapse" -> collapse = Collapse.read(cursor, queryParser);
      case "rescore" -> rescoreStages = Rescore.readStages(cursor, queryParser);
      case "explain" -> explain = cursor.readBoolean();
      case "pit" -> pointInTime = PointInTimeReference.read(cursor);
      case "search_pipeline" -> pipeline = PipelineSelection.read(cursor);
      case "profile" -> isProfiled = cursor.readBoolean();
      case HitFields.HIDDEN_SOURCE_KEY -> {
        if (!isDerived) {
          throw rejectField("search", key);
        }
        fields.readOption(key, cursor);
      }
      default -> throw rejectField("search", key);
    }
  }

  private SearchQuery readQueryOfHits(Supplier<SearchQuery> reader) {
    // Those in an aggregation or a sort select nothing.
    var _ = queryParser.takeInnerHits();
    SearchQuery result = reader.get();
    innerHits.addAll(queryParser.takeInnerHits());
    return result;
  }

  private @Nullable Scalar readSortValue() {
    return cursor.isNull() ? null : Scalar.read(cursor);
  }

  private int readNonNegativeInt(String key) {
    int value = cursor.readInt(Integer.MIN_VALUE, Integer.MAX_VALUE);
    if (value < 0) {
      throw ILLEGAL_ARGUMENT.createException(
          "[%s] parameter cannot be negative, found [%d]", key, value);
    }
    return value;
  }

  private int readTrackTotalHits() {
    return switch (cursor.readString()) {
      case "true" -> SearchRequest.TRACK_ALL_HITS;
      case "false" -> SearchRequest.TRACK_NO_HITS;
      default -> {
        int limit = cursor.readInt(Integer.MIN_VALUE, Integer.MAX_VALUE);
        if (limit < SearchRequest.TRACK_NO_HITS) {
          throw ILLEGAL_ARGUMENT.createException(
              "[track_total_hits] parameter must be positive or equals to -1, got %d", limit);
        }
        yield limit;
      }
    };
  }

  private void checkCollapse() {
    if (collapse == null) {
      return;
    }

    // In any other order, a later page would repeat the groups of earlier ones.
    if (!searchAfter.isEmpty()
        && !(sort.size() == 1
            && sort.getFirst() instanceof SortKey.Field key
            && key.field().equals(collapse.field()))) {
      throw ILLEGAL_ARGUMENT.createException(
          "cannot use `collapse` in conjunction with `search_after`, unless [%s] is the only sort key",
          collapse.field());
    }
  }

  private void checkPaging() {
    if (pointInTime == null && Iterables.any(sort, SortKey.ShardDoc.class::isInstance)) {
      throw ErrorType.VALIDATION.createException(
          "[_shard_doc] is only supported with point-in-time, in the top-level [sort]; add [pit] or sort by [_id]");
    }

    if (searchAfter.isEmpty()) {
      return;
    }
    if (searchAfter.size() != sort.size()) {
      throw ILLEGAL_ARGUMENT.createException(
          "[search_after] has %d value(s) but [sort] has %d", searchAfter.size(), sort.size());
    }
    if (from != 0) {
      throw ILLEGAL_ARGUMENT.createException(
          "[from] must be 0 when [search_after] is used, got [%d]", from);
    }
  }
}
