package com.kavra.search.model.cluster;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.IndexSettings;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stored definition for new indices.
 *
 * @param patterns the index names to which it applies; none for a component
 * @param priority {@code priority}, or the {@code order} of a legacy template
 * @param componentNames the component templates that apply before it, in order
 * @param mappings JSON as the client sent it, because a parsed mapping cannot tell an omitted
 *     parameter from its default
 * @param metadata the JSON of {@code _meta}
 */
public record IndexTemplate(
    Key key,
    List<String> patterns,
    @Nullable Long priority,
    List<String> componentNames,
    IndexSettings settings,
    String mappings,
    Map<String, AliasOptions> aliases,
    @Nullable Long version,
    @Nullable String metadata) {
  private static final int MAX_LIST_SIZE = 100;

  /** Each kind has its own names. */
  public enum Kind {
    COMPOSABLE("index_template"),
    COMPONENT("component_template"),
    LEGACY("template");

    private final String apiName;

    Kind(String apiName) {
      this.apiName = apiName;
    }

    public String getApiName() {
      return apiName;
    }
  }

  /** Identifies a template. */
  public record Key(Kind kind, String name) {}

  /** Reads the body of a request that stores a template, or throws a 400. */
  public static IndexTemplate read(JsonCursor cursor, Key key) {
    IndexNames.validateTemplateName(key.name());
    Kind kind = key.kind();
    List<String> patterns = List.of();
    List<String> componentNames = List.of();
    IndexDefinition definition = IndexDefinition.EMPTY;
    Long priority = null;
    Long version = null;
    String metadata = null;
    for (String field = cursor.firstField(); field != null; field = cursor.nextField()) {
      if (field.equals("version")) {
        version = cursor.readLong();
      } else if (field.equals("index_patterns") && kind != Kind.COMPONENT) {
        patterns = readNames(cursor, field);
      } else if (field.equals("order") && kind == Kind.LEGACY) {
        priority = cursor.readLong();
      } else if (kind == Kind.LEGACY) {
        definition = definition.readPart(cursor, kind.getApiName(), field);
      } else if (field.equals("template")) {
        definition = IndexDefinition.read(cursor, field);
      } else if (field.equals("_meta")) {
        metadata = new String(cursor.readRawObject(), StandardCharsets.UTF_8);
      } else if (field.equals("priority") && kind == Kind.COMPOSABLE) {
        priority = (long) cursor.readInt(0, Integer.MAX_VALUE);
      } else if (field.equals("composed_of") && kind == Kind.COMPOSABLE) {
        componentNames = readNames(cursor, field);
      } else {
        throw JsonCursor.rejectField(kind.getApiName(), field);
      }
    }
    if (patterns.isEmpty() && kind != Kind.COMPONENT) {
      throw ErrorType.VALIDATION.createException(
          "[%s] requires [index_patterns]", kind.getApiName());
    }
    patterns.forEach(IndexNames::validateIndexPattern);
    return new IndexTemplate(
        key,
        patterns,
        priority,
        componentNames,
        definition.settings(),
        definition.mappings().toString(),
        definition.aliases(),
        version,
        metadata);
  }

  public IndexDefinition toDefinition() {
    return new IndexDefinition(settings, Json.MAPPER.readTree(mappings), aliases);
  }

  public long getEffectivePriority() {
    return priority == null ? 0 : priority;
  }

  /** Returns whether this template matches the shortest name of a pattern of {@code other}. */
  public boolean matchesShortestName(IndexTemplate other) {
    return other.patterns.stream().anyMatch(pattern -> matchesName(pattern.replace("*", "")));
  }

  boolean matchesName(String indexName) {
    return patterns.stream().anyMatch(pattern -> NamePatterns.matches(pattern, indexName));
  }

  private static List<String> readNames(JsonCursor cursor, String field) {
    List<String> names = cursor.readList(cursor::readString);
    if (names.size() > MAX_LIST_SIZE) {
      throw ErrorType.VALIDATION.createException(
          "[%s] may have at most %d entries, got %d", field, MAX_LIST_SIZE, names.size());
    }
    return names;
  }
}
