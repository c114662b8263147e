package com.kavra.search.model.query;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.require;
import static com.kavra.search.model.query.QueryParser.enterField;
import static com.kavra.search.model.query.QueryParser.leaveField;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the queries whose values are not analyzed. */
final class TermQueryParser {
  /** The most values of one {@code terms} or {@code ids} query. */
  static final int MAX_VALUE_COUNT = 65_536;

  /** The longest prefix or wildcard pattern, in characters. */
  static final int MAX_PATTERN_LENGTH = 1000;

  private TermQueryParser() {}

  /** Reads a {@code term}, {@code prefix}, {@code wildcard} or {@code regexp} query. */
  static SearchQuery readSingleValueQuery(JsonCursor cursor, QueryParser queryParser, String type) {
    String field = enterField(cursor, type);
    Scalar value = null;
    boolean caseInsensitive = false;
    boolean hasOptionalOperators = true;
    float boost = 1;
    if (cursor.isObject()) {
      for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
        if (key.equals("value") || key.equals(type)) {
          value = Scalar.read(cursor);
        } else if (key.equals("case_insensitive")) {
          caseInsensitive = cursor.readBoolean();
        } else if (key.equals("rewrite") && !type.equals("term")) {
          cursor.readConstant("constant_score");
        } else if (key.equals("flags") && type.equals("regexp")) {
          hasOptionalOperators = cursor.readChoice("none", "all");
        } else if (key.equals("flags_value") && type.equals("regexp")) {
          hasOptionalOperators = readFlagsValue(cursor);
        } else if (key.equals("max_determinized_states") && type.equals("regexp")) {
          cursor.skipValue();
        } else {
          boost = queryParser.readCommonOption(type, key, boost);
        }
      }
    } else {
      value = Scalar.read(cursor);
    }
    leaveField(cursor, type, field);
    value = require(value, type, "value");
    if (type.equals("term")) {
      return new SearchQuery.Term(field, value, caseInsensitive, boost);
    }
    String pattern = value.asText();
    if (pattern.length() > MAX_PATTERN_LENGTH) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the [%s] value for field [%s] may have at most %d characters, got %d",
          type, field, MAX_PATTERN_LENGTH, pattern.length());
    }
    return switch (type) {
      case "prefix" -> new SearchQuery.Prefix(field, pattern, caseInsensitive, boost);
      case "regexp" ->
          new SearchQuery.Regexp(field, pattern, hasOptionalOperators, caseInsensitive, boost);
      default -> new SearchQuery.Wildcard(field, pattern, caseInsensitive, boost);
    };
  }

  /** Reads Lucene's bit mask of {@code flags}, and returns whether it is {@code ALL}. */
  private static boolean readFlagsValue(JsonCursor cursor) {
    return switch (cursor.readInt(0, Integer.MAX_VALUE)) {
      case 0 -> false;
      case 0xff, 0xffff -> true;
      default -> throw cursor.rejectValue("0 (NONE), or 255 or 65535 (ALL)");
    };
  }

  static SearchQuery readTerms(JsonCursor cursor, QueryParser queryParser) {
    String field = null;
    List<Scalar> values = List.of();
    boolean isNormalized = false;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (cursor.isObject()) {
        throw createError("[terms] does not support a terms lookup, found one for [%s]", key);
      } else if (!cursor.isArray() && key.equals("_normalized") && queryParser.isDerived()) {
        isNormalized = cursor.readBoolean();
      } else if (!cursor.isArray()) {
        boost = queryParser.readCommonOption("terms", key, boost);
      } else if (field != null) {
        throw QueryParser.rejectSecondField("terms", field, key);
      } else {
        field = QueryParser.checkSearchable("terms", key);
        values = checkValueCount("terms", PackedScalars.readScalars(cursor));
      }
    }
    return new SearchQuery.Terms(
        require(field, "terms", "a field with an array"), values, isNormalized, boost);
  }

  static SearchQuery readIds(JsonCursor cursor, QueryParser queryParser) {
    List<String> ids = List.of();
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (key.equals("values")) {
        ids = checkValueCount("ids", PackedStrings.readStrings(cursor, cursor::appendString));
      } else {
        boost = queryParser.readCommonOption("ids", key, boost);
      }
    }
    return new SearchQuery.Ids(ids, boost);
  }

  private static <T> List<T> checkValueCount(String type, List<T> values) {
    if (values.size() > MAX_VALUE_COUNT) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "a [%s] query may have at most %d values, got %d", type, MAX_VALUE_COUNT, values.size());
    }
    return values;
  }

  static SearchQuery readExists(JsonCursor cursor, QueryParser queryParser) {
    String field = null;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (key.equals("field")) {
        field = QueryParser.checkSearchable("exists", cursor.readString());
      } else {
        boost = queryParser.readCommonOption("exists", key, boost);
      }
    }
    return new SearchQuery.Exists(require(field, "exists", "field"), boost);
  }

  static SearchQuery readRange(JsonCursor cursor, QueryParser queryParser) {
    String field = enterField(cursor, "range");
    Scalar lower = null;
    Scalar upper = null;
    boolean includeLower = true;
    boolean includeUpper = true;
    String format = null;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "gt", "gte" -> {
          lower = readBound(cursor, lower, key);
          includeLower = key.equals("gte");
        }
        case "lt", "lte" -> {
          upper = readBound(cursor, upper, key);
          includeUpper = key.equals("lte");
        }
        case "from" -> lower = readBound(cursor, lower, key);
        case "to" -> upper = readBound(cursor, upper, key);
        case "include_lower" -> includeLower = cursor.readBoolean();
        case "include_upper" -> includeUpper = cursor.readBoolean();
        case "format" -> format = cursor.readString();
        case "relation" -> cursor.readConstant("intersects");
        default -> boost = queryParser.readCommonOption("range", key, boost);
      }
    }
    leaveField(cursor, "range", field);
    return new SearchQuery.Range(field, lower, includeLower, upper, includeUpper, format, boost);
  }

  private static @Nullable Scalar readBound(
      JsonCursor cursor, @Nullable Scalar previous, String key) {
    if (previous != null) {
      throw createError("[range] has [%s] and another bound on the same side", key);
    }
    return cursor.isNull() ? null : Scalar.read(cursor);
  }
}
