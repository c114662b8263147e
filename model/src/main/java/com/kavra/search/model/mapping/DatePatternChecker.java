package com.kavra.search.model.mapping;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Refuses a date pattern with a part that would be parsed and then have no effect on the value. */
final class DatePatternChecker {
  private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*'");

  /** A pattern that has one of {@code letters} must have one of {@code requiredLetters}. */
  private record Rule(String letters, String requiredLetters, String reason) {}

  /** The rules that do not apply to a week date. */
  private static final List<Rule> WEEK_RULES =
      List.of(
          new Rule("Y", "yu", "[Y] is the week-based year; use [y] for the year"),
          new Rule("wWFEec", "dD", "a week or a day of the week needs the day [d]"));

  private static final List<Rule> RULES =
      List.of(
          new Rule("Qq", "MLD", "a quarter needs the month [M]"),
          new Rule("m", "HkhK", "[m] is the minute and needs the hour [H]; use [M] for the month"),
          new Rule("d", "ML", "the day [d] needs the month [M]"),
          new Rule("hK", "aB", "[h] and [K] need AM or PM [a]; use [H] for the hour from 0 to 23"),
          new Rule("aB", "HkhK", "AM or PM needs the hour [h]"),
          new Rule("s", "m", "the second [s] needs the minute [m]; [M] is the month"),
          new Rule("Sn", "s", "[S] is the fraction of a second; use [s] for the second"));

  private DatePatternChecker() {}

  /** Throws an {@link IllegalArgumentException} with the reason if {@code pattern} is refused. */
  static void checkPattern(String pattern) {
    Predicate<String> hasAny = createLetterTest(pattern);
    // A padded field cannot print every date.
    checkArgument(
        !hasAny.test("p"), "in date format [%s], padding with [p] is not supported", pattern);
    for (Rule rule : isWeekDate(pattern) ? RULES : Iterables.concat(WEEK_RULES, RULES)) {
      checkArgument(
          !hasAny.test(rule.letters()) || hasAny.test(rule.requiredLetters()),
          "in date format [%s], %s",
          pattern,
          rule.reason());
    }
    checkArgument(
        !hasAny.test("D") || !hasAny.test("ML") || hasAny.test("d"),
        "in date format [%s], [D] is the day of the year; use [d] for the day of the month",
        pattern);
  }

  /** Returns whether the week-based year and the week give the date, as in {@code YYYY-'W'ww}. */
  static boolean isWeekDate(String pattern) {
    Predicate<String> hasAny = createLetterTest(pattern);
    return hasAny.test("Y") && hasAny.test("w") && !hasAny.test("yuQqMLdDWF");
  }

  static boolean hasZoneName(String pattern) {
    return createLetterTest(pattern).test("Vvz");
  }

  static boolean hasWeekBasedYear(String pattern) {
    return createLetterTest(pattern).test("Y");
  }

  /** Returns a test for whether {@code pattern} has any of some letters outside quotes. */
  private static Predicate<String> createLetterTest(String pattern) {
    String letters = QUOTED_TEXT.matcher(pattern).replaceAll("");
    return candidates -> CharMatcher.anyOf(candidates).matchesAnyOf(letters);
  }
}
