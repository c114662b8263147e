package com.kavra.search.model.search;

import static com.google.common.base.Preconditions.checkArgument;
import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;
import static java.util.Objects.requireNonNull;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.geo.DistanceMeasure;
import com.kavra.search.model.geo.DistanceUnits;
import com.kavra.search.model.geo.GeoPoint;
import com.kavra.search.model.geo.GeoPointParser;
import com.kavra.search.model.geo.ValidationMethod;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.script.ScriptRequest;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Parses the {@code sort} of a search. */
record SortParser(JsonCursor cursor, QueryParser queryParser) {
  private static final int MAX_KEY_COUNT = 16;
  private static final int MAX_ORIGIN_COUNT = 64;
  private static final Scalar MISSING_FIRST = new Scalar.Text("_first");

  /** Every document has these, so {@code unmapped_type} must not give them null values. */
  private static final List<String> UNSORTABLE_METADATA_FIELDS =
      List.of("_index", "_seq_no", "_primary_term", "_version");

  private static final Scalar MISSING_LAST = new Scalar.Text("_last");

  List<SortKey> readSort() {
    List<SortKey> keys = new ArrayList<>();
    cursor.readList(this::readEntry).forEach(keys::addAll);
    if (keys.size() > MAX_KEY_COUNT) {
      throw createError("[sort] may have at most %d keys, got %d", MAX_KEY_COUNT, keys.size());
    }
    return keys;
  }

  /** Reads a field name, or an object with one key for each of its fields. */
  private List<SortKey> readEntry() {
    if (!cursor.isObject()) {
      String field = cursor.readString();
      return List.of(createKey(field, field.equals("_score")));
    }
    List<SortKey> keys = new ArrayList<>();
    for (String field = cursor.firstField(); field != null; field = cursor.nextField()) {
      keys.add(
          cursor.isObject()
              ? readOptions(field)
              : createKey(field, cursor.readChoice("asc", "desc")));
    }
    return keys;
  }

  private SortKey readDistance(JsonParser parser) {
    String field = null;
    List<GeoPoint> origins = List.of();
    boolean descending = false;
    SortKey.Mode mode = null;
    double unitMeters = 1;
    boolean isPlanar = false;
    boolean ignoresUnmapped = false;
    boolean normalizesPoints = false;
    SortKey.NestedSort nested = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "order" -> descending = cursor.readChoice("asc", "desc");
        case "mode" -> mode = cursor.readEnum(SortKey.Mode.values());
        case "unit" -> unitMeters = DistanceUnits.getUnitMeters(cursor.readString());
        case "distance_type" -> isPlanar = cursor.readChoice("arc", "plane");
        case "ignore_unmapped" -> ignoresUnmapped = cursor.readBoolean();
        case "validation_method" ->
            normalizesPoints =
                cursor.readEnum(ValidationMethod.values()) == ValidationMethod.COERCE;
        case "nested" -> nested = readNested();
        default -> {
          checkArgument(field == null, "expected one field, got [%s] and [%s]", field, key);
          field = key;
          origins = readOrigins(parser);
        }
      }
    }
    checkArgument(mode != SortKey.Mode.SUM, "[mode] must not be sum");
    checkArgument(
        !origins.isEmpty() && origins.size() <= MAX_ORIGIN_COUNT,
        "expected a field with 1 to %s points, got %s",
        MAX_ORIGIN_COUNT,
        origins.size());
    SortKey.Field defaults = SortKey.Field.of(requireNonNull(field), descending);
    return new SortKey.Distance(
        new SortKey.Field(
            defaults.field(),
            descending,
            mode == null ? defaults.mode() : mode,
            /* missingFirst= */ descending,
            null,
            null,
            nested),
        new DistanceMeasure(
            origins.stream()
                .map(normalizesPoints ? GeoPoint::normalize : GeoPoint::checkRange)
                .toList(),
            unitMeters,
            isPlanar),
        ignoresUnmapped);
  }

  private static List<GeoPoint> readOrigins(JsonParser parser) {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      return List.of(GeoPointParser.parsePoint(GeoPointParser.readText(parser)));
    }
    if (parser.nextToken().isNumeric()) {
      return List.of(GeoPointParser.parsePoint(GeoPointParser.readArrayElements(parser)));
    }
    List<GeoPoint> origins = new ArrayList<>();
    for (; parser.currentToken() != JsonToken.END_ARRAY; parser.nextToken()) {
      origins.add(GeoPointParser.parsePoint(GeoPointParser.readText(parser)));
    }
    return origins;
  }

  private SortKey readScript() {
    ScriptRequest script = null;
    Boolean isNumeric = null;
    boolean descending = false;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "script" -> script = ScriptRequest.read(cursor);
        case "type" -> isNumeric = cursor.readChoice("string", "number");
        case "order" -> descending = cursor.readChoice("asc", "desc");
        // A script has one result, which every mode selects.
        case "mode" -> cursor.readEnum(SortKey.Mode.values());
        default -> throw rejectField("_script", key);
      }
    }
    return new SortKey.Script(
        require(script, "_script", "script"), require(isNumeric, "_script", "type"), descending);
  }

  private SortKey readOptions(String field) {
    if (field.equals("_script")) {
      return readScript();
    }
    if (field.equals("_geo_distance")) {
      return cursor.readWithParser(field, this::readDistance);
    }
    checkSupported(field);
    boolean descending = field.equals("_score");
    SortKey.Mode mode = null;
    Scalar missing = MISSING_LAST;
    String unmappedType = null;
    SortKey.NestedSort nested = null;
    String nestedPath = null;
    SearchQuery nestedFilter = SearchQuery.MATCH_ALL;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "order" -> descending = cursor.readChoice("asc", "desc");
        case "mode" -> mode = cursor.readEnum(SortKey.Mode.values());
        case "missing" -> missing = Scalar.read(cursor);
        case "unmapped_type" -> unmappedType = cursor.readString();
        case "nested" -> nested = readNested();
        case "nested_path" -> nestedPath = cursor.readString();
        case "nested_filter" -> nestedFilter = queryParser.readQuery();
        default -> throw rejectField("sort", key);
      }
    }
    if (nestedPath != null) {
      if (nested != null) {
        throw createError("[sort] on [%s] may have only one of [nested] and [nested_path]", field);
      }
      nested = new SortKey.NestedSort(nestedPath, nestedFilter, Integer.MAX_VALUE, null);
    }
    if (unmappedType != null && UNSORTABLE_METADATA_FIELDS.contains(field)) {
      throw rejectField("sort", field);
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
        unmappedType,
        nested);
  }

  private SortKey.NestedSort readNested() {
    String path = null;
    SearchQuery filter = SearchQuery.MATCH_ALL;
    int maxElementCount = Integer.MAX_VALUE;
    SortKey.NestedSort inner = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "path" -> path = cursor.readString();
        case "filter" -> filter = queryParser.readQuery();
        case "max_children" -> maxElementCount = cursor.readInt(0, Integer.MAX_VALUE);
        case "nested" -> inner = readNested();
        default -> throw rejectField("nested", key);
      }
    }
    if (inner != null && maxElementCount != Integer.MAX_VALUE) {
      throw createError("[max_children] is supported only on the innermost level of a nested sort");
    }
    return new SortKey.NestedSort(require(path, "nested", "path"), filter, maxElementCount, inner);
  }

  private static SortKey createKey(String field, boolean descending) {
    checkSupported(field);
    return switch (field) {
      case "_score" -> new SortKey.Score(descending);
      case "_doc" -> new SortKey.Doc(descending);
      case "_shard_doc" -> new SortKey.ShardDoc(descending);

      default -> SortKey.Field.of(field, descending);
    };
  }

  private static void checkSupported(String field) {
    if (field.equals("_script") || field.equals("_geo_distance")) {
      throw rejectField("sort", field);
    }
  }
}
