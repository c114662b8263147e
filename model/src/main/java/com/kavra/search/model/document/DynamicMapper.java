package com.kavra.search.model.document;

import com.google.common.primitives.Longs;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.DateFormat;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldOptions;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.LongWidening;
import com.kavra.search.model.mapping.MappingOptions;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.core.JsonToken;
import tools.jackson.core.io.NumberInput;

/** Infers the mapping of an unmapped field from its first value. */
public final class DynamicMapper {
  /** Excludes strings such as "2026", which are more often not dates. */
  private static final Pattern DATE_PREFIX = Pattern.compile("\\d{4}[-/]\\d\\d[-/]\\d\\d");

  /** A month of the years 1900 to 2099, which excludes part numbers such as "1001-12". */
  private static final Pattern YEAR_MONTH = Pattern.compile("(19|20)\\d\\d-(0[1-9]|1[0-2])");

  private static final String SLASH_DATE_PATTERN = "yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis";
  private static final FieldOptions SLASH_DATE_OPTIONS =
      FieldOptions.DEFAULTS.withFormat(SLASH_DATE_PATTERN);
  private static final FieldOptions KEYWORD_OPTIONS = FieldOptions.DEFAULTS.withIgnoreAbove(256);
  private static final FieldOptions NUMBER_OPTIONS = FieldOptions.DEFAULTS.asInferred();

  private DynamicMapper() {}

  /**
   * Returns the field for a scalar at {@code path}, followed by its multi-fields.
   *
   * @param hasFractions whether the writes that add the field have a fraction among its values
   * @param version selects the rules. The type decides which template applies, and so whether a
   *     logged write needed a new field.
   */
  public static List<FieldMapping> inferFields(
      MappingOptions options,
      String path,
      JsonToken token,
      String text,
      boolean hasFractions,
      FeatureVersion version) {
    return switch (detectToken(options, token, text)) {
      case VALUE_NUMBER_INT -> List.of(inferIntegerField(path, text, hasFractions, version));
      case VALUE_NUMBER_FLOAT -> List.of(inferFractionField(path, text, version));
      case VALUE_TRUE, VALUE_FALSE -> List.of(createField(path, FieldType.BOOLEAN));
      default -> {
        if (!options.detectsDates()) {
          yield createTextFields(path);
        }
        yield version.isAtLeast(FeatureVersion.V3) && YEAR_MONTH.matcher(text).matches()
            ? List.of(createField(path, FieldType.DATE))
            : inferStringFields(path, text);
      }
    };
  }

  /** Returns {@code token}, or that of a number for a string that is to be read as one. */
  static JsonToken detectToken(MappingOptions options, JsonToken token, String text) {
    if (token != JsonToken.VALUE_STRING
        || !options.detectsNumbers()
        || !NumberInput.looksLikeValidNumber(text)) {
      return token;
    }
    return Longs.tryParse(text) != null ? JsonToken.VALUE_NUMBER_INT : JsonToken.VALUE_NUMBER_FLOAT;
  }

  private static FieldMapping inferIntegerField(
      String path, String text, boolean hasFractions, FeatureVersion version) {
    if (hasFractions && !version.isAtLeast(FeatureVersion.V4)) {
      return createNumberField(path, FieldType.DOUBLE);
    }
    FieldMapping field = createNumberField(path, FieldType.LONG);
    return hasFractions && !LongWidening.isUnsafeInteger(text)
        ? LongWidening.widenField(field)
        : field;
  }

  /** From version 4 on, a field gets the same type whether an integer or a fraction comes first. */
  private static FieldMapping inferFractionField(String path, String text, FeatureVersion version) {
    return version.isAtLeast(FeatureVersion.V4)
        ? LongWidening.widenField(createNumberField(path, FieldType.LONG))
        : createNumberField(path, fitsFloat(text) ? FieldType.FLOAT : FieldType.DOUBLE);
  }

  private static boolean fitsFloat(String text) {
    try {
      return !FieldType.FLOAT.dropsFraction(text);
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static FieldMapping createNumberField(String path, FieldType type) {
    return new FieldMapping(0, path, type, NUMBER_OPTIONS, null);
  }

  /** Returns the field for the string {@code text}, followed by its multi-fields. */
  public static List<FieldMapping> inferStringFields(String path, String text) {
    if (DATE_PREFIX.matcher(text).lookingAt()) {
      if (DateFormat.forPattern(DateFormat.DEFAULT_PATTERN).matches(text)) {
        return List.of(createField(path, FieldType.DATE));
      }
      if (DateFormat.forPattern(SLASH_DATE_PATTERN).matches(text)) {
        return List.of(new FieldMapping(0, path, FieldType.DATE, SLASH_DATE_OPTIONS, null));
      }
    }
    return createTextFields(path);
  }

  private static List<FieldMapping> createTextFields(String path) {
    return List.of(
        createField(path, FieldType.TEXT),
        new FieldMapping(0, path + ".keyword", FieldType.KEYWORD, KEYWORD_OPTIONS, path));
  }

  private static FieldMapping createField(String path, FieldType type) {
    return new FieldMapping(0, path, type, FieldOptions.DEFAULTS, null);
  }
}
