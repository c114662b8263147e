package com.kavra.search.model.cluster;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.search.ParsedSearch;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * What an alias means for one of its indices.
 *
 * @param filter the JSON of a query that restricts searches through the alias
 * @param isWriteIndex null if the index takes the writes only while the alias has no other index
 */
public record AliasOptions(@Nullable String filter, @Nullable Boolean isWriteIndex) {
  public static final AliasOptions NONE = new AliasOptions(null, null);

  private static final int MAX_FILTER_BYTES = 64 << 10;

  /** Reads the definition of an alias, or throws a 400. */
  public static AliasOptions read(JsonCursor cursor) {
    AliasOptions options = NONE;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      options = options.readOption(cursor, "alias", key);
    }
    return options;
  }

  /** Returns these options with the value of {@code key}, on which {@code cursor} stands. */
  public AliasOptions readOption(JsonCursor cursor, String context, String key) {
    return switch (key) {
      case "filter" -> new AliasOptions(cursor.isNull() ? null : readFilter(cursor), isWriteIndex);
      case "is_write_index" ->
          new AliasOptions(filter, cursor.isNull() ? null : cursor.readBoolean());
      case "routing", "index_routing", "search_routing" -> {
        cursor.skipValue();
        yield this;
      }
      case "is_hidden" -> {
        if (!cursor.isNull()) {
          cursor.readConstant("false");
        }
        yield this;
      }
      default -> throw JsonCursor.rejectField(context, key);
    };
  }

  /** Inverts {@link #read}. */
  public ObjectNode toJson() {
    ObjectNode json = Json.MAPPER.createObjectNode();
    if (filter != null) {
      json.set("filter", RequestTrees.parseObject(filter.getBytes(StandardCharsets.UTF_8)));
    }
    return isWriteIndex == null ? json : json.put("is_write_index", isWriteIndex);
  }

  private static @Nullable String readFilter(JsonCursor cursor) {
    byte[] json = cursor.readRawObject();
    if (json.length > MAX_FILTER_BYTES) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the [filter] of an alias may have at most %d bytes, got %d",
          MAX_FILTER_BYTES, json.length);
    }
    ObjectNode query = RequestTrees.parseObject(json);
    if (query.isEmpty()) {
      return null;
    }
    ParsedSearch search = ParsedSearch.parse(toSearchJson(query));
    if (!search.request().innerHits().isEmpty()) {
      throw JsonCursor.rejectField("filter", "inner_hits");
    }
    if (!search.moreLikeThisClauses().isEmpty()) {
      throw JsonCursor.rejectField("filter", "more_like_this");
    }
    if (!search.knnClauses().isEmpty()) {
      throw JsonCursor.rejectField("filter", "knn");
    }
    if (!search.ltrClauses().isEmpty()) {
      throw JsonCursor.rejectField("filter", "sltr");
    }
    if (search.pipeline() != null) {
      throw JsonCursor.rejectField("filter", "hybrid");
    }
    if (!search.request().namedQueries().isEmpty()) {
      throw JsonCursor.rejectField("filter", "_name");
    }
    return Json.MAPPER.writeValueAsString(query);
  }

  private static byte[] toSearchJson(ObjectNode query) {
    return Json.MAPPER.writeValueAsBytes(Map.of("query", query));
  }
}
