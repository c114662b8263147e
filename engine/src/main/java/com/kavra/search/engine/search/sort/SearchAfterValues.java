package com.kavra.search.engine.search.sort;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.math.DoubleMath;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.DateFormat;
import com.kavra.search.model.query.Scalar;
import org.jspecify.annotations.Nullable;

/** Reads a {@code search_after} value, which a client may have converted to a string or double. */
final class SearchAfterValues {
  private static final double YEAR_10000_MILLIS = 253_402_300_800_000d;

  private SearchAfterValues() {}

  /** Throws an {@link IllegalArgumentException} if {@code value} is invalid or ambiguous. */
  static SortValue parseValue(SortColumn column, @Nullable Scalar value, FeatureVersion version) {
    if (value == null) {
      return column.parseValue(value);
    }
    SortValue parsed;
    try {
      parsed = column.parseValue(value);
    } catch (IllegalArgumentException e) {
      Long integer = tryParseInteger(value.asText());
      if (integer == null) {
        throw e;
      }
      return column.parseValue(new Scalar.Integral(integer));
    }
    if (!(value instanceof Scalar.Text)) {
      return parsed;
    }
    return version.isAtLeast(FeatureVersion.V6)
        ? resolveDate(column, value.asText(), parsed)
        : resolveVersion5Date(column, value.asText(), parsed);
  }

  /**
   * A string of digits may be the milliseconds of a hit, and also {@code parsed}, a date in a
   * format such as {@code epoch_second} or {@code yyyyMMddHH}. Returns the only plausible reading.
   */
  private static SortValue resolveDate(SortColumn column, String text, SortValue parsed) {
    SortColumn valueColumn =
        column instanceof CombinedSortColumn combined ? combined.column() : column;
    if (!(valueColumn instanceof NumericSortColumn numeric) || !numeric.isDate()) {
      return parsed;
    }
    Long millis = tryParseInteger(text);
    if (millis == null || parsed.equals(new SortValue.OfLong(millis))) {
      return parsed;
    }
    if (Math.abs(parsed.toDouble()) >= YEAR_10000_MILLIS) {
      return new SortValue.OfLong(millis);
    }
    DateFormat format = numeric.getDateFormat();
    boolean combinesValues =
        column instanceof CombinedSortColumn combined && !combined.mode().isExtreme();
    checkArgument(
        !combinesValues && !format.canRepresent(millis),
        "the string is both a date in the field's format and the milliseconds of another; send the milliseconds as a number");
    return parsed;
  }

  private static SortValue resolveVersion5Date(SortColumn column, String text, SortValue parsed) {
    Long millis = Longs.tryParse(text);
    return millis != null
            && column instanceof NumericSortColumn numeric
            && numeric.isDate()
            && Math.abs(parsed.toDouble()) >= YEAR_10000_MILLIS
        ? new SortValue.OfLong(millis)
        : parsed;
  }

  /** Accepts the forms of a double too, such as {@code 1.0E3}. */
  private static @Nullable Long tryParseInteger(String text) {
    Double number = Doubles.tryParse(text);
    return number == null || !DoubleMath.isMathematicalInteger(number)
        ? null
        : requireNonNullElse(Longs.tryParse(text), number.longValue());
  }
}
