package com.kavra.search.engine.analysis;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Splits a regular expression in Lucene's syntax, whose parser gives no editable tree. */
public final class RegexpTokens {
  /**
   * A character or a range of a character class. The groups are the bounds of a range, which an
   * escape cannot start.
   */
  static final Pattern CLASS_ITEM = Pattern.compile("(?s)(?:\\\\.|(.)(?:-(\\\\.|.))?+)");

  private static final String TOKEN_SYNTAX =
      "\\\\.|\"[^\"]*+\"|\\{[\\d,]*+}|\\[\\^?+%1$s(?:(?!])%1$s)*+]|.".formatted(CLASS_ITEM);

  private static final Pattern TOKEN = Pattern.compile(TOKEN_SYNTAX, Pattern.DOTALL);
  private static final Pattern TOKEN_OR_INTERVAL =
      Pattern.compile("<[^>]*+>|" + TOKEN_SYNTAX, Pattern.DOTALL);

  private RegexpTokens() {}

  /**
   * Returns the parts of {@code expression}. An escape, a quoted string, a repetition count, a
   * character class and a numeric interval are one token each, and so is any other character.
   */
  public static List<String> splitExpression(String expression, boolean hasOptionalOperators) {
    return (hasOptionalOperators ? TOKEN_OR_INTERVAL : TOKEN)
        .matcher(expression)
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
