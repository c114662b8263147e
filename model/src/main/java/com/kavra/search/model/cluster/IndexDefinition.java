package com.kavra.search.model.cluster;

import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.IndexSettings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** What a request or a template specifies for a new index. Its components are never modified. */
public record IndexDefinition(
    IndexSettings settings, JsonNode mappings, Map<String, AliasOptions> aliases) {
  public static final IndexDefinition EMPTY =
      new IndexDefinition(IndexSettings.DEFAULTS, Json.MAPPER.createObjectNode(), Map.of());

  /** Reads an object with {@code settings}, {@code mappings} and {@code aliases}. */
  public static IndexDefinition read(JsonCursor cursor, String context) {
    IndexDefinition definition = EMPTY;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      definition = definition.readPart(cursor, context, key);
    }
    return definition;
  }

  /** Returns this definition with the value of {@code key}, on which {@code cursor} stands. */
  IndexDefinition readPart(JsonCursor cursor, String context, String key) {
    return switch (key) {
      case "settings" ->
          new IndexDefinition(
              IndexSettings.parseForNewIndex(Json.MAPPER.readTree(cursor.readRawObject())),
              mappings,
              aliases);
      case "mappings" ->
          new IndexDefinition(settings, Json.MAPPER.readTree(cursor.readRawObject()), aliases);
      case "aliases" -> new IndexDefinition(settings, mappings, readAliases(cursor));
      default -> throw JsonCursor.rejectField(context, key);
    };
  }

  /** Returns this definition with {@code overrides} taking precedence. */
  IndexDefinition applyOverrides(IndexDefinition overrides, MappingOverlay overlay) {
    NavigableMap<String, List<String>> values = new TreeMap<>(settings.values());
    overrides.settings.resetKeys().forEach(values::remove);
    values.putAll(overrides.settings.values());
    Map<String, AliasOptions> mergedAliases = new LinkedHashMap<>(aliases);
    mergedAliases.putAll(overrides.aliases);
    return new IndexDefinition(
        new IndexSettings(values),
        overlay.mergeMappings(mappings, overrides.mappings),
        mergedAliases);
  }

  /** Replaces the placeholder <code>{index}</code> in the names of the aliases. */
  IndexDefinition expandAliasNames(String indexName) {
    Map<String, AliasOptions> expanded = new LinkedHashMap<>();
    aliases.forEach((alias, options) -> expanded.put(alias.replace("{index}", indexName), options));
    return new IndexDefinition(settings, mappings, expanded);
  }

  private static Map<String, AliasOptions> readAliases(JsonCursor cursor) {
    Map<String, AliasOptions> aliases = new LinkedHashMap<>();
    for (String name = cursor.firstField(); name != null; name = cursor.nextField()) {
      IndexNames.validateAliasName(name);
      aliases.put(name, AliasOptions.read(cursor));
    }
    return aliases;
  }
}
