package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestStrings;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.model.script.ScriptRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What each hit of a search shows besides its source.
 *
 * @param showsId false for {@code "stored_fields": "_none_"}
 * @param storedFieldPatterns valid only if they match no field that is mapped with {@code store}
 * @param sourceFields the {@code fields}, which need feature version 6
 * @param scriptFields need feature version 6
 * @param showsQueryScores whether {@code matched_queries} has scores; needs feature version 6
 * @param readsHiddenSource whether {@code _source} includes the fields that the mapping hides. Only
 *     the search of a job may set it, with {@link #HIDDEN_SOURCE_KEY}, from feature version 6.
 */
public record HitFields(
    boolean showsId,
    List<String> storedFieldPatterns,
    List<DocValueField> docValueFields,
    List<DocValueField> sourceFields,
    List<ScriptedField> scriptFields,
    List<FeatureLog> featureLogs,
    boolean showsQueryScores,
    boolean readsHiddenSource) {
  public static final HitFields DEFAULT = new Parser().build();

  public static final String HIDDEN_SOURCE_KEY = "_hidden_source";
  public static final String QUERY_SCORES_KEY = "include_named_queries_score";

  public static final int MAX_FIELD_COUNT = 100;
  private static final int MAX_SCRIPT_FIELD_COUNT = 32;

  /**
   * Fields whose values each hit shows.
   *
   * @param format a date format in place of the mapping's
   */
  public record DocValueField(String pattern, @Nullable String format) {}

  /** One entry of {@code script_fields}. */
  public record ScriptedField(String name, ScriptRequest script, boolean ignoresFailure) {}

  /** Collects the options of one search. */
  static final class Parser {
    private boolean showsId = true;
    private List<String> storedFieldPatterns = List.of();
    private List<DocValueField> docValueFields = List.of();
    private List<DocValueField> sourceFields = List.of();
    private List<ScriptedField> scriptFields = List.of();
    private List<FeatureLog> featureLogs = List.of();
    private boolean showsQueryScores;
    private boolean readsHiddenSource;
    private boolean hasStoredFields;

    /** Reads the value of the option {@code key}. */
    void readOption(String key, JsonCursor cursor) {
      switch (key) {
        case "stored_fields" -> readStoredFields(cursor);
        case "docvalue_fields" -> docValueFields = readFields(cursor, key);
        case "fields" -> sourceFields = readFields(cursor, key);
        case "script_fields" -> scriptFields = readScriptFields(cursor);
        case "ext" -> featureLogs = FeatureLog.readExtensions(cursor);
        case QUERY_SCORES_KEY -> showsQueryScores = cursor.readBoolean();
        case HIDDEN_SOURCE_KEY -> readsHiddenSource = cursor.readBoolean();
        default -> throw rejectField("search", key);
      }
    }

    /** Returns the filter of a search without {@code _source}. */
    SourceFilter getDefaultSource() {
      return storedFieldPatterns.contains("_source") || (!hasStoredFields && scriptFields.isEmpty())
          ? SourceFilter.ALL
          : SourceFilter.NONE;
    }

    HitFields build() {
      if (!showsId && !sourceFields.isEmpty()) {
        throw createError("[stored_fields] cannot be disabled when using the [fields] option");
      }
      if (!featureLogs.isEmpty()
          && scriptFields.stream().anyMatch(field -> field.name().equals(FeatureLog.FIELD_NAME))) {
        throw createError(
            "[script_fields] cannot have the name [%s] beside [ltr_log]", FeatureLog.FIELD_NAME);
      }
      return new HitFields(
          showsId,
          storedFieldPatterns,
          docValueFields,
          sourceFields,
          scriptFields,
          featureLogs,
          showsQueryScores,
          readsHiddenSource);
    }

    private void readStoredFields(JsonCursor cursor) {
      List<String> names = cursor.readList(cursor::readString);
      hasStoredFields = true;
      showsId = !names.equals(List.of("_none_"));
      if (showsId && names.contains("_none_")) {
        throw createError("[stored_fields] cannot combine _none_ with other fields");
      }
      checkFieldCount("stored_fields", names.size());
      storedFieldPatterns = showsId ? names : List.of();
    }
  }

  private static List<DocValueField> readFields(JsonCursor cursor, String option) {
    List<DocValueField> fields = cursor.readList(() -> readField(cursor, option));
    checkFieldCount(option, fields.size());
    return fields;
  }

  private static List<ScriptedField> readScriptFields(JsonCursor cursor) {
    List<ScriptedField> fields = new ArrayList<>();
    for (String name = cursor.firstField(); name != null; name = cursor.nextField()) {
      if (fields.size() == MAX_SCRIPT_FIELD_COUNT) {
        throw createError("[script_fields] may have at most %d entries", MAX_SCRIPT_FIELD_COUNT);
      }
      RequestStrings.checkSurrogates("script_fields", name);
      ScriptRequest script = null;
      boolean ignoresFailure = false;
      for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
        switch (key) {
          case "script" -> script = ScriptRequest.read(cursor);
          case "ignore_failure" -> ignoresFailure = cursor.readBoolean();
          default -> throw rejectField("script_fields", key);
        }
      }
      fields.add(
          new ScriptedField(name, require(script, "script_fields", "script"), ignoresFailure));
    }
    return fields;
  }

  private static void checkFieldCount(String option, int fieldCount) {
    if (fieldCount > MAX_FIELD_COUNT) {
      throw createError(
          "[%s] may have at most %d entries, got %d", option, MAX_FIELD_COUNT, fieldCount);
    }
  }

  private static DocValueField readField(JsonCursor cursor, String option) {
    if (!cursor.isObject()) {
      return new DocValueField(cursor.readString(), null);
    }
    String pattern = null;
    String format = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "field" -> pattern = cursor.readString();
        case "format" -> format = cursor.readString();
        default -> throw rejectField(option, key);
      }
    }
    return new DocValueField(
        require(pattern, option, "field"), "use_field_mapping".equals(format) ? null : format);
  }
}
