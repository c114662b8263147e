package com.kavra.search.engine.analysis;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  /** A digit and a letter, since a filter may remove either kind. */
  private static final List<String> PLACEHOLDERS = List.of("7", "q");

  private static final Pattern REQUIRING_QUANTIFIER = Pattern.compile("\\+|\\{[1-9].*");
  private static final String QUANTIFIERS = "?*+{";
  private static final String OPERATORS = QUANTIFIERS + ".|()[\"";
  private static final String ALL_OPERATORS = OPERATORS + "#@&<";

  public String normalizeWildcard(String pattern) {
    String result =
        WILDCARD_LITERAL
            .matcher(pattern)
            .replaceAll(
                literal -> {
                  String normalized =
                      normalizeLiteral(
                          removeEscapes(literal.group()),
                          literal.start() == 0,
                          literal.end() == pattern.length());
                  return Matcher.quoteReplacement(addEscapes(normalized, WILDCARD_OPERATOR));
                });
    // A separator may vanish, as it does from the values, unless that leaves only an open pattern.
    return result.contains("*") && !WILDCARD_LITERAL.matcher(result).find() ? pattern : result;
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
    IntPredicate isOptional =
        index ->
            IntStream.iterate(index, isQuantifier, next -> next + 1)
                .anyMatch(next -> !REQUIRING_QUANTIFIER.matcher(tokens.get(next)).matches());
    RegexpBuilder result = new RegexpBuilder();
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
        String normalized = normalizeLiteral(literal, start == 0, end == tokens.size());
        if (normalized.isEmpty()) {
          result.addRemovedLiteral(text);
        } else {
          result.addLiteral(
              normalized.equals(literal) ? text : formatLiteral(normalized, isQuantifier.test(end)),
              isOptional.test(end));
        }
      } else {
        result.addOperator(
            text.length() > 1 && text.startsWith("[") ? normalizeClass(text) : text,
            text.equals(")") && isOptional.test(end));
      }
    }
    return result.buildExpression();
  }

  /**
   * Filters {@code literal} with a placeholder on each side on which the pattern continues, so that
   * {@code trim} or an anchored replacement does not take that side for an end of the value.
   */
  private String normalizeLiteral(String literal, boolean isFirst, boolean isLast) {
    String isolated = analyzer.normalizeTerm(literal);
    List<String> embeddedResults = new ArrayList<>();
    for (String placeholder : PLACEHOLDERS) {
      String marker = analyzer.normalizeTerm(placeholder);
      String prefix = isFirst ? "" : marker;
      String suffix = isLast ? "" : marker;
      String text =
          analyzer.normalizeTerm(
              (isFirst ? "" : placeholder) + literal + (isLast ? "" : placeholder));
      if (!marker.isEmpty()
          && text.startsWith(prefix)
          && text.substring(prefix.length()).endsWith(suffix)) {
        embeddedResults.add(text.substring(prefix.length(), text.length() - suffix.length()));
      }
    }
    if (embeddedResults.isEmpty()) {
      // A filter such as truncate has removed the placeholders.
      return isFirst ? isolated : literal;
    }
    return embeddedResults.contains(isolated) ? isolated : embeddedResults.getFirst();
  }

  private static String formatLiteral(String literal, boolean isQuantified) {
    String escaped = addEscapes(literal, PUNCTUATION);
    return isQuantified && literal.length() > 1 ? "(" + escaped + ")" : escaped;
  }

  private String normalizeClass(String characterClass) {
    String opening = characterClass.startsWith("[^") ? "[^" : "[";
    String items = characterClass.substring(opening.length(), characterClass.length() - 1);
    return opening
        + RegexpTokens.CLASS_ITEM
            .matcher(items)
            .replaceAll(item -> Matcher.quoteReplacement(normalizeClassItem(item)))
        + "]";
  }

  /**
   * Keeps an item unless it becomes one character, or a range of letters or digits of equal size.
   */
  private String normalizeClassItem(MatchResult item) {
    if (item.group(2) == null) {
      int character = normalizeCharacter(item.group());
      return character < 0 || Character.toString(character).equals(item.group())
          ? item.group()
          : addEscapes(Character.toString(character), PUNCTUATION);
    }
    int lower = normalizeCharacter(item.group(1));
    int upper = normalizeCharacter(item.group(2));
    return Character.isLetterOrDigit(lower)
            && Character.isLetterOrDigit(upper)
            && upper - lower == item.group(2).codePointAt(0) - item.group(1).codePointAt(0)
        ? Character.toString(lower) + "-" + Character.toString(upper)
        : item.group();
  }

  /** Returns the code point that {@code token} becomes, or -1 unless it becomes exactly one. */
  private int normalizeCharacter(String token) {
    String normalized =
        REGEXP_CHARACTER.matcher(token).matches()
            ? normalizeLiteral(removeEscapes(token), /* isFirst= */ false, /* isLast= */ false)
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
