package com.kavra.search.model.ranking;

import static com.google.common.base.Preconditions.checkState;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.kavra.search.model.ModelIds;
import com.kavra.search.model.cluster.StoredRankingFile;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a feature set or a model: one byte with the format's number, and then the JSON
 * that {@code GET} returns as {@code _source}. Its id in the cluster map is its checksum. Needs
 * feature version 6.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record RankingFile(String name, RankingDefinition definition, byte[] bytes) {
  public static final int MAX_BYTES = 16 << 20;
  private static final byte FORMAT = 1;

  public static RankingFile createFeatureSet(FeatureSet set) {
    return new RankingFile(
        set.name(),
        set,
        encodeFile(
            set.name(), StoredRankingFile.Kind.FEATURESET, set.formatJson().getBytes(UTF_8)));
  }

  /**
   * Reads the {@code model} member of a request, or throws a 400.
   *
   * @param pathName the name in the request's path, if it has one
   * @param pathSet the feature set in the request's path; null if the model has its own
   */
  public static RankingFile readModel(
      JsonCursor cursor, @Nullable String pathName, @Nullable FeatureSet pathSet) {
    String name = pathName;
    FeatureSet set = pathSet;
    byte[] model = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (key.equals("name")) {
        name = cursor.readString();
      } else if (key.equals("feature_set") && pathSet == null) {
        set = FeatureSet.read(cursor, "inline");
      } else if (key.equals("model") && cursor.isObject()) {
        model = copyValue(cursor);
      } else {
        throw rejectField("model", key);
      }
    }
    name = StoredRankingFile.checkName(require(name, "model", "name"));
    set = require(set, "model", "feature_set");
    RankingModel parsed = RankingModel.parse(require(model, "model", "model"), set);
    String prefix =
        "{\"name\":%s,\"feature_set\":%s,\"model\":"
            .formatted(Json.MAPPER.writeValueAsString(name), set.formatJson());
    return new RankingFile(
        name,
        parsed,
        encodeFile(
            name,
            StoredRankingFile.Kind.MODEL,
            Bytes.concat(
                prefix.getBytes(UTF_8), require(model, "model", "model"), new byte[] {'}'})));
  }

  /** Parses the {@code bytes} of a file that matches its checksum. */
  public static RankingDefinition decodeDefinition(byte[] bytes) {
    return JsonCursor.parsePage(
        extractJson(bytes),
        cursor -> {
          RankingDefinition definition = null;
          for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
            switch (key) {
              case "featureset" -> definition = FeatureSet.read(cursor, "");
              case "model" -> definition = readModel(cursor, null, null).definition;
              default -> cursor.skipValue();
            }
          }
          return requireNonNull(definition);
        });
  }

  public static byte[] extractJson(byte[] bytes) {
    checkState(
        bytes[0] == FORMAT, "expected a ranking file of format %s, got %s", FORMAT, bytes[0]);
    return Arrays.copyOfRange(bytes, 1, bytes.length);
  }

  /** Returns the entry of the cluster map that names this file. */
  public StoredRankingFile createEntry(long version) {
    return new StoredRankingFile(
        definition instanceof FeatureSet
            ? StoredRankingFile.Kind.FEATURESET
            : StoredRankingFile.Kind.MODEL,
        name,
        version,
        ModelIds.computeId(bytes),
        definition.estimateMemoryBytes());
  }

  /** Returns the bytes of the current object or array. */
  static byte[] copyValue(JsonCursor cursor) {
    int startOffset = cursor.getTokenOffset();
    cursor.skipValue();
    return cursor.copyBytesFrom(startOffset);
  }

  private static byte[] encodeFile(String name, StoredRankingFile.Kind kind, byte[] json) {
    String prefix =
        "{\"name\":%s,\"type\":\"%s\",\"%<s\":"
            .formatted(Json.MAPPER.writeValueAsString(name), kind.getTypeName());
    return Bytes.concat(new byte[] {FORMAT}, prefix.getBytes(UTF_8), json, new byte[] {'}'});
  }
}
