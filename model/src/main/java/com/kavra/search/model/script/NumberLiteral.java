package com.kavra.search.model.script;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import org.jspecify.annotations.Nullable;

/**
 * A JSON number that its value would not reproduce, such as {@code 19.90}. It occurs only inside
 * lists and maps, so that a number which no script assigns keeps its text.
 */
record NumberLiteral(String text) {
  /** Returns the number that {@code text} denotes, or a literal if that would change the text. */
  static Object parseNumber(String text) {
    Number number = tryParseValue(text);
    return number != null && number.toString().equals(text) ? number : new NumberLiteral(text);
  }

  /**
   * Returns an element of a list or map as a script sees it. From version 5 on, an integer outside
   * the range of {@code long} stays a literal, which a script can copy but not compute with.
   */
  static @Nullable Object unwrapValue(@Nullable Object element, WorkMeter meter) {
    if (!(element instanceof NumberLiteral(String text))) {
      return element;
    }
    Number number = tryParseValue(text);
    if (number == null && !meter.hasVersion5Rules()) {
      throw createRangeError();
    }
    return number == null ? element : number;
  }

  static ScriptException createRangeError() {
    return new ScriptException("an integer is outside the range of [long]");
  }

  @Override
  public String toString() {
    return text;
  }

  private static @Nullable Number tryParseValue(String text) {
    Long integer = Longs.tryParse(text);
    if (integer == null) {
      return CharMatcher.anyOf(".eE").matchesAnyOf(text) ? Double.valueOf(text) : null;
    }
    if (integer == integer.intValue()) {
      return integer.intValue();
    }
    return integer;
  }
}
