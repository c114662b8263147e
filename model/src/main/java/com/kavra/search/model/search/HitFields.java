package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.kavra.search.model.codec.JsonCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code stored_fields} and {@code docvalue_fields} of a search.
 *
 * @param showsId false for {@code "stored_fields": "_none_"}
 * @param storedFieldPatterns valid only if they match no field that is mapped with {@code store}
 * @param readsHiddenSource whether {@code _source} includes the fields that the mapping hides. Only
 *     the search of a job may set it, with {@link #HIDDEN_SOURCE_KEY}, from feature version 6.
 */
public record HitFields(
    boolean showsId,
    List<String> storedFieldPatterns,
    List<DocValueField> docValueFields,
    boolean readsHiddenSource) {
  public static final HitFields DEFAULT = new HitFields(true, List.of(), List.of(), false);

  public static final String HIDDEN_SOURCE_KEY = "_hidden_source";

  public static final int MAX_FIELD_COUNT = 100;

  /**
   * Fields whose indexed values each hit shows.
   *
   * @param format a date format in place of the mapping's
   */
  public record DocValueField(String pattern, @Nullable String format) {}

  /** Returns this with the value of {@code stored_fields}. */
  HitFields readStoredFields(JsonCursor cursor) {
    List<String> names = cursor.readList(cursor::readString);
    if (names.equals(List.of("_none_"))) {
      return new HitFields(false, List.of(), docValueFields, readsHiddenSource);
    }
    if (names.contains("_none_")) {
      throw createError("[stored_fields] cannot combine _none_ with other fields");
    }
    checkFieldCount("stored_fields", names.size());
    return new HitFields(true, names, docValueFields, readsHiddenSource);
  }

  /** Returns this with the value of {@code docvalue_fields}. */
  HitFields readDocValueFields(JsonCursor cursor) {
    List<DocValueField> fields = cursor.readList(() -> readField(cursor));
    checkFieldCount("docvalue_fields", fields.size());
    return new HitFields(showsId, storedFieldPatterns, fields, readsHiddenSource);
  }

  /** Returns this with the value of {@link #HIDDEN_SOURCE_KEY}. */
  HitFields readHiddenSource(JsonCursor cursor) {
    return new HitFields(showsId, storedFieldPatterns, docValueFields, cursor.readBoolean());
  }

  private static void checkFieldCount(String option, int fieldCount) {
    if (fieldCount > MAX_FIELD_COUNT) {
      throw createError(
          "[%s] may have at most %d entries, got %d", option, MAX_FIELD_COUNT, fieldCount);
    }
  }

  private static DocValueField readField(JsonCursor cursor) {
    if (!cursor.isObject()) {
      return new DocValueField(cursor.readString(), null);
    }
    String pattern = null;
    String format = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "field" -> pattern = cursor.readString();
        case "format" -> format = cursor.readString();
        default -> throw rejectField("docvalue_fields", key);
      }
    }
    return new DocValueField(
        require(pattern, "docvalue_fields", "field"),
        "use_field_mapping".equals(format) ? null : format);
  }
}
