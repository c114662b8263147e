package com.kavra.search.model.query;

import static java.util.Objects.requireNonNullElse;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.model.vector.VectorSpace;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses one {@code knn} query, as a client sends it or as the coordinator has resolved it. */
final class KnnQueryParser {
  private static final String TYPE = "knn";
  private static final int TYPICAL_DIMENSION = 384;

  private final JsonCursor cursor;
  private final QueryParser queries;
  private float @Nullable [] vector;
  private @Nullable Integer k;
  private @Nullable Float minScore;
  private @Nullable Float maxDistance;
  private @Nullable SearchQuery filter;
  private byte @Nullable [] filterJson;
  private boolean ignoresUnmapped;
  private boolean expandsElements;
  private @Nullable List<Neighbor> neighbors;
  private byte[] row = {};
  private boolean requiresSameVectors;
  private float boost = 1;

  KnnQueryParser(JsonCursor cursor, QueryParser queries) {
    this.cursor = cursor;
    this.queries = queries;
  }

  SearchQuery readQuery() {
    String field = QueryParser.enterField(cursor, TYPE);
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      readOption(key);
    }
    QueryParser.leaveField(cursor, TYPE, field);
    if (neighbors != null) {
      return new SearchQuery.Neighbors(field, row, neighbors, filter, requiresSameVectors, boost);
    }
    if (Stream.of(k, minScore, maxDistance).filter(Objects::nonNull).count() != 1) {
      throw JsonCursor.createError(
          "[knn] requires exactly one of [k], [min_score] and [max_distance]");
    }
    return new SearchQuery.Knn(
        new KnnClause(
            field,
            JsonCursor.require(vector, TYPE, "vector"),
            requireNonNullElse(k, KnnClause.MAX_K),
            minScore,
            maxDistance,
            filterJson,
            ignoresUnmapped,
            expandsElements,
            boost,
            /* name= */ null,
            /* startOffset= */ 0,
            /* endOffset= */ 0));
  }

  private void readOption(String key) {
    switch (key) {
      case "vector" ->
          vector =
              cursor.readWithParser(
                  "vector", parser -> VectorSpace.readValues(parser, TYPICAL_DIMENSION));
      case "k" -> k = cursor.readInt(1, KnnClause.MAX_K);
      case "min_score" -> {
        minScore = cursor.readFloat();
        if (minScore <= 0) {
          throw cursor.rejectValue("greater than 0");
        }
      }
      case "max_distance" -> maxDistance = cursor.readFloat();
      case "filter" -> readFilter();
      case "ignore_unmapped" -> ignoresUnmapped = cursor.readBoolean();
      case "expand_nested_docs" -> expandsElements = cursor.readBoolean();
      // These tune OpenSearch's graphs and quantizers.
      case "method_parameters", "rescore" -> cursor.skipValue();
      case KnnClause.NEIGHBORS_KEY, KnnClause.ROW_KEY, KnnClause.REQUIRES_SAME_VECTORS_KEY ->
          readResolvedOption(key);
      default -> boost = queries.readCommonOption(TYPE, key, boost);
    }
  }

  private void readResolvedOption(String key) {
    if (!queries.isDerived()) {
      throw JsonCursor.rejectField(TYPE, key);
    }
    try {
      switch (key) {
        case KnnClause.NEIGHBORS_KEY ->
            neighbors = Neighbor.LIST_CODEC.decode(Base64.getDecoder().decode(cursor.readString()));
        case KnnClause.ROW_KEY -> row = Base64.getDecoder().decode(cursor.readString());
        default -> requiresSameVectors = cursor.readBoolean();
      }
    } catch (RuntimeException _) {
      // A client can edit the derived search in a scroll id.
      throw cursor.rejectValue("what a coordinator has written");
    }
  }

  private void readFilter() {

    int startOffset = cursor.getTokenOffset();
    filter = queries.readFilterOfNeighbors(TYPE);
    filterJson = cursor.copyBytesFrom(startOffset);
  }
}
