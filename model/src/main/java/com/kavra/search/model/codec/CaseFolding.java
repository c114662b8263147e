package com.kavra.search.model.codec;

import com.google.common.base.Strings;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Corrects the case folding of RE2/J 1.8. It follows a letter's other cases until it returns to
 * that letter. Its table lacks U+1C80 to U+1C88, whose other cases in the JDK do not lead back, so
 * a case-insensitive expression that includes one of them never compiles.
 */
final class CaseFolding {
  private static final char FIRST_VARIANT = 0x1C80;
  private static final char LAST_VARIANT = 0x1C88;

  /** RE2/J does not fold a range that reaches from {@code A} to this code point. */
  private static final int MAX_FOLDED_CODE_POINT = 0x1044F;

  /** A quotation, a class, a change of flags, an escape or a character. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\\\Q.*?(?:\\\\E|$)|\\[\\^?]?(?:\\[:\\^?[a-z]+:]|\\\\.|[^]])*]"
              + "|\\(\\?([imsU]*)(?:-([imsU]*))?[:)]|\\\\x\\{\\w*}|\\\\.|.");

  private static final Pattern ESCAPE =
      Pattern.compile("(?s)\\\\(?:x\\{0*([0-9a-fA-F]{1,6})}|x([0-9a-fA-F]{2})|[0-7]{1,3}|.)");

  private CaseFolding() {}

  /** Makes each of those letters its own only case. No other expression changes its meaning. */
  static void completeTable() {
    try {
      var field = Class.forName("com.google.re2j.UnicodeTables").getDeclaredField("CASE_ORBIT");
      field.setAccessible(true);
      char[] nextCases = (char[]) field.get(null);
      for (char variant = FIRST_VARIANT; variant <= LAST_VARIANT; variant++) {
        nextCases[variant] = variant;
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("RE2/J has no table UnicodeTables.CASE_ORBIT", e);
    }
  }

  /** Returns whether {@code expression} compiles only after {@link #completeTable}. */
  static boolean needsCompleteTable(String expression) {
    Deque<Boolean> outerFlags = new ArrayDeque<>();
    boolean ignoresCase = false;
    for (Matcher matcher = TOKEN.matcher(expression); matcher.find(); ) {
      String token = matcher.group();
      if (token.startsWith("(") && !token.endsWith(")")) {
        outerFlags.push(ignoresCase);
      }
      if (matcher.group(1) != null) {
        ignoresCase =
            (ignoresCase || matcher.group(1).contains("i"))
                && !Strings.nullToEmpty(matcher.group(2)).contains("i");
      } else if (token.equals(")") && !outerFlags.isEmpty()) {
        ignoresCase = outerFlags.pop();
      } else if (ignoresCase && includesVariant(token)) {
        return true;
      }
    }
    return false;
  }

  private static boolean includesVariant(String token) {
    int[] codePoints =
        (token.startsWith("\\Q") ? token : decodeEscapes(token)).codePoints().toArray();
    boolean isClass = token.startsWith("[");
    for (int i = 0; i < codePoints.length; i++) {
      int first = codePoints[i];
      int last =
          isClass && i + 2 < codePoints.length && codePoints[i + 1] == '-'
              ? Math.max(first, codePoints[i + 2])
              : first;
      if (first <= LAST_VARIANT
          && last >= FIRST_VARIANT
          && (first > 'A' || last < MAX_FOLDED_CODE_POINT)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Replaces each hexadecimal escape with its character, and each other ASCII one with {@code x}.
   */
  private static String decodeEscapes(String expression) {
    StringBuilder decoded = new StringBuilder();
    int position = 0;
    for (Matcher matcher = ESCAPE.matcher(expression); matcher.find(); position = matcher.end()) {
      String digits = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
      int codePoint =
          digits != null
              ? Math.min(Integer.parseInt(digits, 16), Character.MAX_CODE_POINT)
              : expression.codePointBefore(matcher.end());
      decoded
          .append(expression, position, matcher.start())
          .appendCodePoint(digits == null && codePoint < 0x80 ? 'x' : codePoint);
    }
    return decoded.append(expression, position, expression.length()).toString();
  }
}
