package com.kavra.search.model.query;

import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * An {@code sltr} query, which the coordinator replaces in the JSON of its search by the queries of
 * its features.
 *
 * @param storedName that of a model if {@code hasModel}, and otherwise that of a feature set
 * @param activeFeatures null for all
 * @param startOffset where the query's object starts in the search
 * @param endOffset where it ends, exclusive
 */
public record LtrClause(
    String storedName,
    boolean hasModel,
    ObjectNode params,
    @Nullable List<String> activeFeatures,
    float boost,
    @Nullable String queryName,
    int startOffset,
    int endOffset) {
  /** In a derived search, the queries of the features by name. */
  public static final String FEATURES_KEY = "_features";

  /** Reads the body of an {@code sltr} query, resolved or not. */
  static SearchQuery read(JsonCursor cursor, QueryParser parser) {
    String model = null;
    String featureSet = null;
    ObjectNode params = Json.MAPPER.createObjectNode();
    List<String> activeFeatures = null;
    Map<String, SearchQuery> features = null;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "model" -> model = cursor.readString();
        case "featureset" -> featureSet = cursor.readString();
        case "params" -> params = RequestTrees.readObject(cursor);
        case "active_features" -> activeFeatures = cursor.readArray(cursor::readString);
        case "cache" -> cursor.skipValue();
        case FEATURES_KEY -> {
          if (!parser.isDerived()) {
            throw rejectField("sltr", key);
          }
          features = new LinkedHashMap<>();
          for (String name = cursor.firstField(); name != null; name = cursor.nextField()) {
            features.put(name, parser.readQuery());
          }
        }
        default -> boost = parser.readCommonOption("sltr", key, boost);
      }
    }
    if (features != null) {
      return new SearchQuery.Features(model, features, boost);
    }
    String storedName =
        require(model != null ? model : featureSet, "sltr", "model] or [featureset");
    return new SearchQuery.Ltr(
        new LtrClause(storedName, model != null, params, activeFeatures, boost, null, 0, 0));
  }

  LtrClause withPosition(@Nullable String name, int start, int end) {
    return new LtrClause(storedName, hasModel, params, activeFeatures, boost, name, start, end);
  }

  /** Returns the resolved query, given the JSON object of the queries of its features. */
  public WrappedQuery createReplacement(String featureQueries) {
    ObjectNode query = Json.MAPPER.createObjectNode();
    ObjectNode body =
        query
            .putObject("sltr")
            .put("boost", boost)
            .putRawValue(FEATURES_KEY, new RawValue(featureQueries));
    if (hasModel) {
      body.put("model", storedName);
    }
    if (queryName != null) {
      body.put("_name", queryName);
    }
    return new WrappedQuery(startOffset, endOffset, Json.MAPPER.writeValueAsBytes(query));
  }
}
