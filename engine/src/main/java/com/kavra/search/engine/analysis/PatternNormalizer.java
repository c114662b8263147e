package com.kavra.search.engine.analysis;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Applies the filters of an analyzer that suit a part of a word to the literals of a pattern. Its
 * operators never pass a filter, and no filter's output becomes an operator. Thread-safe.
 */
public record PatternNormalizer(TextAnalyzer analyzer) {
  private static final Pattern WILDCARD_LITERAL = Pattern.compile("(?s)(?:\\\\.|[^*?])++");
  private static final Pattern WILDCARD_OPERATOR = Pattern.compile("[*?\\\\]");
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(.)");
  private static final Pattern PUNCTUATION = Pattern.compile("\\p{Punct}");

  /** An escaped letter is a predefined class. */
  private static final Pattern REGEXP_CHARACTER = Pattern.compile("\\\\[^a-zA-Z]|[^\\\\]");

  private static final String QUANTIFIERS = "?*+{";
  private static final String OPERATORS = QUANTIFIERS + ".|()[\"";
  private static final String ALL_OPERATORS = OPERATORS + "#@&<";

  public String normalizeWildcard(String pattern) {
    return WILDCARD_LITERAL
        .matcher(pattern)
        .replaceAll(
            literal -> {
              String normalized =
                  analyzer.normalizeLiteral(
                      removeEscapes(literal.group()),
                      literal.start() == 0,
                      literal.end() == pattern.length());
              return Matcher.quoteReplacement(addEscapes(normalized, WILDCARD_OPERATOR));
            });
  }

  public String normalizeRegexp(String expression, boolean hasOptionalOperators) {
    List<String> tokens = RegexpTokens.splitExpression(expression, hasOptionalOperators);
    String operators = hasOptionalOperators ? ALL_OPERATORS : OPERATORS;
    IntPredicate isCharacter =
        index ->
            index < tokens.size()
                && REGEXP_CHARACTER.matcher(tokens.get(index)).matches()
                && !operators.contains(tokens.get(index));
    IntPredicate isQuantifier =
        index -> index < tokens.size() && QUANTIFIERS.indexOf(tokens.get(index).charAt(0)) >= 0;
    StringBuilder result = new StringBuilder();
    for (int start = 0, end; start < tokens.size(); start = end) {
      end = start + 1;
      // A quantifier applies to one character, which therefore is a literal of its own.
      while (isCharacter.test(start) && isCharacter.test(end) && !isQuantifier.test(end + 1)) {
        end++;
      }
      String text = String.join("", tokens.subList(start, end));
      boolean isQuoted = text.length() > 1 && text.startsWith("\"");
      if (isQuoted || isCharacter.test(start)) {
        String literal = isQuoted ? text.substring(1, text.length() - 1) : removeEscapes(text);
        String normalized = analyzer.normalizeLiteral(literal, start == 0, end == tokens.size());
        result.append(
            normalized.equals(literal) ? text : formatLiteral(normalized, isQuantifier.test(end)));
      } else {
        result.append(text.length() > 1 && text.startsWith("[") ? normalizeClass(text) : text);
      }
    }
    return result.toString();
  }

  private static String formatLiteral(String literal, boolean isQuantified) {
    String escaped = addEscapes(literal, PUNCTUATION);
    return literal.isEmpty() || (isQuantified && literal.length() > 1)
        ? "(" + escaped + ")"
        : escaped;
  }

  /** Keeps an item whose bounds do not become single characters in ascending order. */
  private String normalizeClass(String characterClass) {
    String opening = characterClass.startsWith("[^") ? "[^" : "[";
    String items = characterClass.substring(opening.length(), characterClass.length() - 1);
    return opening
        + RegexpTokens.CLASS_ITEM
            .matcher(items)
            .replaceAll(item -> Matcher.quoteReplacement(normalizeClassItem(item)))
        + "]";
  }

  private String normalizeClassItem(MatchResult item) {
    int lower = normalizeCharacter(item.group(1));
    int upper = item.group(2) == null ? lower : normalizeCharacter(item.group(2));
    return lower < 0 || upper < lower
        ? item.group()
        : IntStream.of(lower, upper)
            .distinct()
            .mapToObj(bound -> addEscapes(Character.toString(bound), PUNCTUATION))
            .collect(Collectors.joining("-"));
  }

  /** Returns the code point that {@code token} becomes, or -1 unless it becomes exactly one. */
  private int normalizeCharacter(String token) {
    String normalized =
        REGEXP_CHARACTER.matcher(token).matches()
            ? analyzer.normalizeLiteral(
                removeEscapes(token), /* isFirst= */ false, /* isLast= */ false)
            : "";
    return normalized.codePoints().count() == 1 ? normalized.codePointAt(0) : -1;
  }

  private static String removeEscapes(String text) {
    return ESCAPE.matcher(text).replaceAll("$1");
  }

  private static String addEscapes(String text, Pattern specialCharacter) {
    return specialCharacter.matcher(text).replaceAll("\\\\$0");
  }
}
