package com.kavra.search.server.rest.snapshot;

import com.google.common.base.Splitter;
import com.kavra.search.cluster.snapshot.RestoreOptions;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.server.rest.common.IndexSelector;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Parses the bodies that create and restore a snapshot. */
final class SnapshotBodies {
  private static final int MAX_METADATA_BYTES = 1024;

  /** {@code metadata} is the client's own JSON object, if it gave one. */
  record Creation(IndexSelector indices, @Nullable String metadata) {}

  private SnapshotBodies() {}

  static Creation readCreation(JsonCursor json) {
    IndexSelector indices = new IndexSelector("_all", false);
    String metadata = null;
    for (String field = json.firstField(); field != null; field = json.nextField()) {
      switch (field) {
        case "metadata" -> metadata = json.isNull() ? null : readMetadata(json);
        // The Java high-level client repeats the path's names.
        case "repository", "snapshot" -> json.readString();
        case "settings" -> {
          String key = json.firstField();
          if (key != null) {
            throw JsonCursor.rejectField("settings", key);
          }
        }
        default -> indices = readCommonField(json, "create snapshot", field, indices);
      }
    }
    return new Creation(indices, metadata);
  }

  private static String readMetadata(JsonCursor json) {
    byte[] object = json.readRawObject();
    if (object.length > MAX_METADATA_BYTES) {
      throw ErrorType.VALIDATION.createException(
          "[metadata] may have at most %d bytes, got %d", MAX_METADATA_BYTES, object.length);
    }
    return Json.MAPPER.readTree(object).toString();
  }

  static RestoreOptions readRestore(JsonCursor json) {
    IndexSelector indices = new IndexSelector("_all", false);
    Map<String, String> renames = new HashMap<>();
    boolean includeAliases = true;
    ObjectNode resets = Json.MAPPER.createObjectNode();
    IndexSettings overrides = IndexSettings.DEFAULTS;
    for (String field = json.firstField(); field != null; field = json.nextField()) {
      switch (field) {
        case "rename_pattern",
            "rename_replacement",
            "rename_alias_pattern",
            "rename_alias_replacement" ->
            renames.put(field, json.readString());
        case "include_aliases" -> includeAliases = json.readBoolean();
        case "storage_type" -> json.readConstant("local");
        case "alias_write_index_policy" -> json.readConstant("preserve");
        case "index_settings" ->
            overrides = IndexSettings.parse(Json.MAPPER.readTree(json.readRawObject()));
        case "ignore_index_settings" ->
            Splitter.on(',').omitEmptyStrings().split(readCommaList(json)).forEach(resets::putNull);
        default -> indices = readCommonField(json, "restore snapshot", field, indices);
      }
    }
    IndexSettings changes =
        new IndexSettings(
            overrides.values(),
            Stream.concat(
                    IndexSettings.parse(resets).resetKeys().stream(),
                    overrides.resetKeys().stream())
                .toList());
    changes.checkExactResetKeys();
    return new RestoreOptions(
        indices::resolve,
        Renaming.parse("rename", renames),
        includeAliases,
        Renaming.parse("rename_alias", renames),
        changes);
  }

  /**
   * There is no global state and no throttled index, and a snapshot is never partial, so those
   * fields change nothing.
   */
  private static IndexSelector readCommonField(
      JsonCursor json, String context, String field, IndexSelector indices) {
    return switch (field) {
      case "indices" -> {
        String expression = readCommaList(json);
        yield new IndexSelector(
            expression.isEmpty() ? "_all" : expression, indices.ignoreUnavailable());
      }
      case "ignore_unavailable" -> new IndexSelector(indices.expression(), json.readBoolean());
      case "allow_no_indices" -> {
        json.readConstant("true");
        yield indices;
      }
      case "expand_wildcards" -> {
        if (!IndexSelector.includesOpenIndices(readCommaList(json))) {
          throw JsonCursor.createError("[expand_wildcards] of [%s] must include [open]", context);
        }
        yield indices;
      }
      case "include_global_state", "partial", "ignore_throttled" -> {
        json.readBoolean();
        yield indices;
      }
      default -> throw JsonCursor.rejectField(context, field);
    };
  }

  private static String readCommaList(JsonCursor json) {
    return String.join(",", json.readList(json::readString));
  }
}
