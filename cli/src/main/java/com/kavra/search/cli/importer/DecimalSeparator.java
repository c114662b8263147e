package com.kavra.search.cli.importer;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A convention for writing numbers. Each allows the other's separator between digit groups. */
public enum DecimalSeparator {
  POINT('.', ","),
  COMMA(',', ".");

  private static final String NEUTRAL_GROUP_SEPARATORS = "' \u00a0\u202f";

  private final char symbol;
  private final CharMatcher groupSeparator;
  private final Pattern syntax;

  DecimalSeparator(char symbol, String otherSymbol) {
    this.symbol = symbol;
    String groupSeparators = otherSymbol + NEUTRAL_GROUP_SEPARATORS;
    this.groupSeparator = CharMatcher.anyOf(groupSeparators);
    // Codes are not numbers: a barcode has a leading zero, a telephone number a leading plus sign,
    // and a SKU such as 12E3 lacks the sign that programs write in an exponent.
    String integer = "(0|[1-9]\\d{0,17}|[1-9]\\d{0,2}([%s]\\d{3}){1,5})".formatted(groupSeparators);
    String fraction = "([%s]\\d{1,30})".formatted(symbol);
    this.syntax =
        Pattern.compile(
            "(?!\\+[\\d%3$s]+$)[-+]?(%1$s%2$s?|%2$s)([eE][-+]\\d{1,2})?"
                .formatted(integer, fraction, NEUTRAL_GROUP_SEPARATORS));
  }

  /** Returns the number that {@code text} is under this convention, or null. */
  @Nullable BigDecimal parseNumber(String text) {
    return syntax.matcher(text).matches()
        ? new BigDecimal(groupSeparator.removeFrom(text).replace(symbol, '.'))
        : null;
  }
}
