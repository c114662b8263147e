package com.kavra.search.model.search;

import com.google.common.collect.Streams;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.query.KnnClause;
import com.kavra.search.model.query.LtrClause;
import com.kavra.search.model.query.MoreLikeThis;
import com.kavra.search.model.query.WrappedQuery;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A search together with its JSON form, which sub-requests carry to other nodes. {@link
 * SearchRequestParser#parse} of {@code json} equals {@code request}.
 *
 * @param aggregationMetadata the {@code meta} objects that the response echoes, by identity
 * @param isProfiled whether the response says where the time was spent
 * @param suggestions computed by the coordinator, after the search
 * @param pipeline null if the search has neither a {@code search_pipeline} nor a {@code hybrid}
 *     query
 * @param nowMillis the value of {@code now} and the default seed of {@code random_score}; null for
 *     the time of execution
 * @param sumsStatistics whether several indices are scored with the sums of their term statistics,
 *     as {@code dfs_query_then_fetch} asks; not part of {@code json}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and a copy would cost each search.
public record ParsedSearch(
    SearchRequest request,
    byte[] json,
    Map<Aggregation, byte[]> aggregationMetadata,
    boolean isProfiled,
    List<Suggestion> suggestions,
    @Nullable PointInTimeReference pointInTime,
    List<MoreLikeThis.Clause> moreLikeThisClauses,
    List<KnnClause> knnClauses,
    List<LtrClause> ltrClauses,
    @Nullable PipelineSelection pipeline,
    @Nullable Long nowMillis,
    boolean sumsStatistics) {
  /** A member of a body for {@link #parseDerived} that sets {@link #sumsStatistics}. */
  public static final String SUMS_STATISTICS_KEY = "_sums_statistics";

  /** Parses the body of a search. The caller must not change {@code json} afterwards. */
  public static ParsedSearch parse(byte[] json) {
    return SearchRequestParser.parseSearch(json, /* isDerived= */ false);
  }

  /** Parses a search that wraps the queries of a client's search, which may be at the limits. */
  public static ParsedSearch parseDerived(ObjectNode body) {
    ObjectNode marked = Json.MAPPER.createObjectNode().put(SearchRequestParser.DERIVED_KEY, true);
    boolean sumsStatistics = marked.setAll(body).remove(SUMS_STATISTICS_KEY) != null;
    ParsedSearch search =
        SearchRequestParser.parseSearch(
            Json.MAPPER.writeValueAsBytes(marked), /* isDerived= */ true);
    return sumsStatistics ? search.withSummedStatistics() : search;
  }

  /** Returns this search with {@code queries} in place of its {@link #moreLikeThisClauses}. */
  public ParsedSearch replaceMoreLikeThis(List<ObjectNode> queries) {
    List<WrappedQuery> replacements =
        Streams.zip(
                moreLikeThisClauses.stream(),
                queries.stream(),
                (clause, query) ->
                    new WrappedQuery(
                        clause.startOffset(),
                        clause.endOffset(),
                        Json.MAPPER.writeValueAsBytes(query)))
            .toList();
    return SearchRequestParser.parseSearch(
        WrappedQuery.unwrapQueries(json, replacements), request.isDerived());
  }

  /** Returns this search with {@code replacements} in place of its {@link #knnClauses}. */
  public ParsedSearch replaceKnnClauses(List<WrappedQuery> replacements) {
    byte[] replaced = WrappedQuery.unwrapQueries(json, replacements);
    return SearchRequestParser.parseSearch(
        request.isDerived() ? replaced : SearchRequestParser.markDerived(replaced),
        /* isDerived= */ true);
  }

  /** Returns this search with {@code replacements} in place of its {@link #ltrClauses}. */
  public ParsedSearch replaceLtrClauses(List<WrappedQuery> replacements) {
    ParsedSearch replaced = replaceKnnClauses(replacements).withNowMillis(nowMillis);
    return sumsStatistics ? replaced.withSummedStatistics() : replaced;
  }

  /** Returns this search at the time that all searches of one request, scroll or job share. */
  public ParsedSearch withNowMillis(@Nullable Long epochMillis) {
    return new ParsedSearch(
        request,
        json,
        aggregationMetadata,
        isProfiled,
        suggestions,
        pointInTime,
        moreLikeThisClauses,
        knnClauses,
        ltrClauses,
        pipeline,
        epochMillis,
        sumsStatistics);
  }

  public ParsedSearch withSummedStatistics() {
    return new ParsedSearch(
        request,
        json,
        aggregationMetadata,
        isProfiled,
        suggestions,
        pointInTime,
        moreLikeThisClauses,
        knnClauses,
        ltrClauses,
        pipeline,
        nowMillis,
        /* sumsStatistics= */ true);
  }
}
