package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.query.Scalar;
import java.util.ArrayList;
import java.util.List;

/** Parses the {@code sort} of a search. */
final class SortParser {
  private static final int MAX_KEY_COUNT = 16;
  private static final Scalar MISSING_FIRST = new Scalar.Text("_first");
  private static final Scalar MISSING_LAST = new Scalar.Text("_last");

  private SortParser() {}

  static List<SortKey> readSort(JsonCursor cursor) {
    List<SortKey> keys = new ArrayList<>();
    cursor.readList(() -> readEntry(cursor)).forEach(keys::addAll);
    if (keys.size() > MAX_KEY_COUNT) {
      throw createError("[sort] may have at most %d keys, got %d", MAX_KEY_COUNT, keys.size());
    }
    return keys;
  }

  /** Reads a field name, or an object with one key for each of its fields. */
  private static List<SortKey> readEntry(JsonCursor cursor) {
    if (!cursor.isObject()) {
      String field = cursor.readString();
      return List.of(createKey(field, field.equals("_score")));
    }
    List<SortKey> keys = new ArrayList<>();
    for (String field = cursor.firstField(); field != null; field = cursor.nextField()) {
      keys.add(
          cursor.isObject()
              ? readOptions(cursor, field)
              : createKey(field, cursor.readChoice("asc", "desc")));
    }
    return keys;
  }

  private static SortKey readOptions(JsonCursor cursor, String field) {
    boolean descending = field.equals("_score");
    SortKey.Mode mode = null;
    Scalar missing = MISSING_LAST;
    String unmappedType = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "order" -> descending = cursor.readChoice("asc", "desc");
        case "mode" -> mode = cursor.readEnum(SortKey.Mode.values());
        case "missing" -> missing = Scalar.read(cursor);
        case "unmapped_type" -> unmappedType = cursor.readString();
        default -> throw rejectField("sort", key);
      }
    }
    SortKey key = createKey(field, descending);
    if (!(key instanceof SortKey.Field defaults)) {
      return key;
    }
    boolean missingFirst = missing.equals(MISSING_FIRST);
    return new SortKey.Field(
        field,
        descending,
        mode == null ? defaults.mode() : mode,
        missingFirst,
        missingFirst || missing.equals(MISSING_LAST) ? null : missing,
        unmappedType);
  }

  private static SortKey createKey(String field, boolean descending) {
    return switch (field) {
      case "_score" -> new SortKey.Score(descending);
      case "_doc" -> new SortKey.Doc(descending);
      case "_script", "_geo_distance", "_shard_doc" -> throw rejectField("sort", field);
      default -> SortKey.Field.of(field, descending);
    };
  }
}
