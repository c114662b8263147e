package com.kavra.search.model.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.model.vector.SpaceType;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * A {@code knn} query of a search. The coordinator finds its neighbors in each index, and replaces
 * the query in the JSON of the search by a {@link SearchQuery.Neighbors}.
 *
 * @param k the most documents that match, in the whole index
 * @param filterJson the query that every neighbor must match
 * @param expandsElements whether all nested vectors of a neighbor match, and not only its best
 * @param name its {@code _name}
 * @param startOffset where the query's object starts in the search
 * @param endOffset where it ends, exclusive
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record KnnClause(
    String field,
    float[] vector,
    int k,
    @Nullable Float minScore,
    @Nullable Float maxDistance,
    byte @Nullable [] filterJson,
    boolean ignoresUnmapped,
    boolean expandsElements,
    float boost,
    @Nullable String name,
    int startOffset,
    int endOffset) {
  /**
   * The highest {@code k}, and the most documents within a {@code min_score} or {@code
   * max_distance}.
   */
  public static final int MAX_K = 10_000;

  /** The key of the resolved form that holds the encoded neighbors. Clients cannot send it. */
  static final String NEIGHBORS_KEY = "_neighbors";

  /** The key of the resolved form for {@link SearchQuery.Neighbors#row}. */
  static final String ROW_KEY = "_row";

  /** The key of the resolved form for {@link SearchQuery.Neighbors#requiresSameVectors}. */
  static final String REQUIRES_SAME_VECTORS_KEY = "_requires_same_vectors";

  KnnClause withPosition(@Nullable String newName, int newStartOffset, int newEndOffset) {
    return new KnnClause(
        field,
        vector,
        k,
        minScore,
        maxDistance,
        filterJson,
        ignoresUnmapped,
        expandsElements,
        boost,
        newName,
        newStartOffset,
        newEndOffset);
  }

  /** Returns this query for the documents that also match the query {@code json}. */
  public KnnClause withAddedFilter(byte[] json) {
    return new KnnClause(
        field,
        vector,
        k,
        minScore,
        maxDistance,
        filterJson == null
            ? json
            : "{\"bool\":{\"filter\":[%s,%s]}}"
                .formatted(new String(filterJson, UTF_8), new String(json, UTF_8))
                .getBytes(UTF_8),
        ignoresUnmapped,
        expandsElements,
        boost,
        name,
        startOffset,
        endOffset);
  }

  /** Returns the lowest similarity that a neighbor may have, or throws a 400. */
  public float findMinSimilarity(SpaceType space) {
    if (space != SpaceType.INNERPRODUCT
        && ((minScore != null && minScore > 1) || (maxDistance != null && maxDistance < 0))) {
      throw ErrorType.INVALID_QUERY.createException(
          "[knn] requires %s for space type [%s]",
          minScore != null ? "[min_score] to be at most 1" : "[max_distance] to be at least 0",
          space);
    }
    if (maxDistance != null) {
      return space.toSimilarity(maxDistance);
    }
    return minScore == null ? Float.NEGATIVE_INFINITY : space.findMinSimilarity(minScore);
  }

  /**
   * Returns the replacement of this query by the one that matches {@code neighbors}. A limit on the
   * distance always requires the same vectors, because a new one may be beyond it.
   */
  public WrappedQuery createReplacement(
      byte[] row, List<Neighbor> neighbors, boolean requiresSameVectors) {
    ObjectNode query = Json.MAPPER.createObjectNode();
    ObjectNode options =
        query
            .putObject("knn")
            .putObject(field)
            .put(NEIGHBORS_KEY, Neighbor.LIST_CODEC.encode(neighbors))
            .put(ROW_KEY, row)
            .put(
                REQUIRES_SAME_VECTORS_KEY,
                requiresSameVectors || minScore != null || maxDistance != null)
            .put("boost", boost);
    if (filterJson != null) {
      options.putRawValue("filter", new RawValue(new String(filterJson, UTF_8)));
    }
    if (name != null) {
      options.put("_name", name);
    }
    return new WrappedQuery(startOffset, endOffset, Json.MAPPER.writeValueAsBytes(query));
  }
}
