package com.kavra.search.model.ranking;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.StoredRankingFile;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.search.SearchRequestParser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The inputs of a model, in order. */
public record FeatureSet(String name, List<Feature> features) implements RankingDefinition {
  public static final int MAX_FEATURE_COUNT = 500;
  private static final int MAX_JSON_LENGTH = 1 << 20;
  private static final long BYTES_PER_CHARACTER = 16;

  public FeatureSet {
    if (features.size() > MAX_FEATURE_COUNT) {
      throw createError(
          "a feature set may have at most %d features, got %d", MAX_FEATURE_COUNT, features.size());
    }
    Set<String> names = new HashSet<>();
    for (Feature feature : features) {
      if (!names.add(feature.name())) {
        throw createError("Feature [%s] defined twice in this set", feature.name());
      }
    }
    checkLength(features.stream().mapToInt(feature -> feature.json().length()).sum());
  }

  /** Reads a set whose {@code name} member is optional. */
  public static FeatureSet read(JsonCursor cursor, String defaultName) {
    String name = defaultName;
    List<Feature> features = List.of();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "name" -> name = cursor.readString();
        case "features" -> features = readFeatures(cursor);
        default -> throw rejectField("featureset", key);
      }
    }
    return new FeatureSet(StoredRankingFile.checkName(name), features);
  }

  /** Reads an array of features, with the limits of any other request. */
  public static List<Feature> readFeatures(JsonCursor cursor) {
    if (!cursor.isArray()) {
      throw cursor.rejectValue("an array");
    }
    int startOffset = cursor.getTokenOffset();
    cursor.skipValue();
    checkLength(cursor.getTokenOffset() - startOffset);
    return JsonCursor.parse(
        cursor.copyBytesFrom(startOffset), array -> array.readArray(() -> Feature.read(array)));
  }

  /**
   * Returns this set with {@code added}, each of which replaces the feature of its name if {@code
   * replacesFeatures}.
   */
  public FeatureSet addFeatures(List<Feature> added, boolean replacesFeatures) {
    List<Feature> combined = new ArrayList<>(features);
    for (Feature feature : added) {
      int index = replacesFeatures ? findIndex(feature.name()) : -1;
      if (index < 0) {
        combined.add(feature);
      } else {
        combined.set(index, feature);
      }
    }
    return new FeatureSet(name, combined);
  }

  /** Returns the index of a feature, or throws a 400. */
  int getIndex(String featureName) {
    int index = findIndex(featureName);
    if (index < 0) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "Feature [%.200s] is unknown in the feature set [%s]", featureName, name);
    }
    return index;
  }

  /**
   * Returns the members of a resolved {@code sltr} query: a JSON object with the query of each
   * feature, or throws a 4xx.
   *
   * @param activeNames the other features are missing in every document; null for all
   */
  public String renderQueries(ObjectNode params, @Nullable List<String> activeNames) {
    BitSet active = new BitSet();
    if (activeNames == null) {
      active.set(0, features.size());
    } else {
      activeNames.forEach(each -> active.set(getIndex(each)));
    }
    StringJoiner queries = new StringJoiner(",", "{", "}");
    for (int i = 0; i < features.size(); i++) {
      Feature feature = features.get(i);
      queries.add(
          Json.MAPPER.writeValueAsString(feature.name())
              + ":"
              + (active.get(i)
                  ? feature.renderQuery(
                      params, SearchRequestParser.MAX_BODY_BYTES - queries.length())
                  : "{\"match_none\":{}}"));
    }
    return queries.toString();
  }

  String formatJson() {
    return "{\"name\":%s,\"features\":[%s]}"
        .formatted(
            Json.MAPPER.writeValueAsString(name),
            String.join(",", Lists.transform(features, Feature::json)));
  }

  @Override
  public FeatureSet getFeatureSet() {
    return this;
  }

  @Override
  public long estimateMemoryBytes() {
    return BYTES_PER_CHARACTER
        * features.stream().mapToLong(feature -> feature.json().length()).sum();
  }

  private int findIndex(String featureName) {
    return Iterables.indexOf(features, feature -> feature.name().equals(featureName));
  }

  private static void checkLength(int length) {
    if (length > MAX_JSON_LENGTH) {
      throw createError(
          "the features of a set may have at most %d bytes, got %d", MAX_JSON_LENGTH, length);
    }
  }
}
