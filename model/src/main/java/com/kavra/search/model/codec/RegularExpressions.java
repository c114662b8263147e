package com.kavra.search.model.codec;

import com.google.common.base.Ascii;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import com.kavra.search.model.ErrorType;
import java.util.function.Supplier;

/**
 * Compiles the regular expressions of index definitions with RE2. Replicas apply them to committed
 * documents, where backtracking or a stack overflow in {@code java.util.regex} would stop a shard.
 */
public final class RegularExpressions {
  private static final int MAX_LENGTH = 1000;

  /** Bounds the work of compiling, which grows with the product of nested repetitions. */
  private static final int MAX_GROUP_REPETITIONS = 20;

  /** Matching takes time in proportion to this size. */
  private static final int MAX_INSTRUCTION_COUNT = 1000;

  private static final Pattern GROUP_REPETITION = Pattern.compile("\\)\\{(?:\\d+,)?(\\d{1,9}),?}");

  /** Far above the nodes of any program within the limit, and small enough to compile. */
  private static final int MAX_EXPANDED_NODE_COUNT = 100_000;

  /** Group 1 precedes the braces if they are no repetition, or if their operand may be compound. */
  private static final Pattern REPETITION =
      Pattern.compile("(\\\\x|\\)|\\\\Q\\\\E)?\\{(?:\\d{1,4},)?([1-9]\\d{0,2}|1000),?}");

  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\Q.*?(?:\\\\E|$)|\\\\.");
  private static final Pattern POSIX_CLASS = Pattern.compile("\\[:\\^?[a-z]+:]");
  private static final Pattern CHARACTER_CLASS = Pattern.compile("\\[(\\^?]?[^]]*)");

  private static final Pattern UNICODE_FLAG = Pattern.compile("\\(\\?[ims]*U");
  private static final Pattern LONG_OCTAL_ESCAPE = Pattern.compile("\\\\0[0-3][0-7]{2}");

  /** A matcher has up to one array of all groups for each instruction. */
  private static final int MAX_CACHED_CAPTURE_COUNT = 1024;

  static {
    CaseFolding.completeTable();
  }

  private RegularExpressions() {}

  /**
   * Runs {@code matching}, and drops the matcher that {@code pattern} has cached if it is large.
   */
  public static <T> T runMatching(Pattern pattern, Supplier<T> matching) {
    try {
      return matching.get();
    } finally {
      if (pattern.groupCount() * pattern.programSize() > MAX_CACHED_CAPTURE_COUNT) {
        pattern.reset();
      }
    }
  }

  /** Throws a 400 for syntax of Java that RE2 accepts with an unrelated meaning. */
  public static void checkJavaSyntax(String expression) {
    String prefix = Ascii.truncate(expression, MAX_LENGTH, "");
    String operators = ESCAPE.matcher(prefix).replaceAll("x");
    checkCharacterClasses(expression, POSIX_CLASS.matcher(operators).replaceAll("x"));
    if (UNICODE_FLAG.matcher(operators).find()
        || LONG_OCTAL_ESCAPE.matcher(prefix.replace("\\\\", "x")).find()) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the flag (?U) and an escape such as \\0101 have another meaning in RE2 than in Java, got [%.100s]; use a class such as \\p{L}, a lazy quantifier such as +?, or \\x41",
          expression);
    }
  }

  /** Throws a 400 for Java's union or intersection of classes, which RE2 reads as characters. */
  private static void checkCharacterClasses(String expression, String operators) {
    for (Matcher matcher = CHARACTER_CLASS.matcher(operators); matcher.find(); ) {
      if (matcher.group(1).contains("[") || matcher.group(1).contains("&&")) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "a character class may not contain && or an unescaped [, got [%.100s]; list its characters in one class",
            expression);
      }
    }
  }

  /** Returns about the most instructions that a valid {@code expression} compiles to. */
  public static long estimateProgramSize(String expression) {
    return (long)
        Math.min(
            MAX_INSTRUCTION_COUNT,
            estimateInstructionCount(Ascii.truncate(expression, MAX_LENGTH, "")));
  }

  /** A counted repetition is compiled to copies of its operand, each with at most one branch. */
  private static double estimateInstructionCount(String expression) {
    double instructionCount = expression.length();
    double copyCount = 1;
    for (Matcher matcher = REPETITION.matcher(expression.replace("\\\\", "/")); matcher.find(); ) {
      int repetitionCount = Integer.parseInt(matcher.group(2));
      if (matcher.group(1) == null) {
        instructionCount += 2.0 * repetitionCount;
      } else if (!matcher.group(1).equals("\\x")) {
        copyCount *= repetitionCount;
      }
    }
    return instructionCount * copyCount;
  }

  /** Returns the compiled form of {@code expression}, or throws a 400. */
  public static Pattern compile(String expression) {
    double repetitionCount = 1;
    for (Matcher matcher = GROUP_REPETITION.matcher(expression); matcher.find(); ) {
      repetitionCount *= Math.max(1, Integer.parseInt(matcher.group(1)));
    }
    if (expression.length() > MAX_LENGTH || repetitionCount > MAX_GROUP_REPETITIONS) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "a regular expression may have at most %d characters, and the repetition counts of its groups may multiply to at most %d",
          MAX_LENGTH, MAX_GROUP_REPETITIONS);
    }
    try {
      if (ExpressionTree.countExpandedNodes(expression) > MAX_EXPANDED_NODE_COUNT) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "a regular expression may expand to at most %d instructions, and the repetitions of [%.100s] exceed that",
            MAX_INSTRUCTION_COUNT, expression);
      }
      Pattern pattern = Pattern.compile(expression);
      if (pattern.programSize() > MAX_INSTRUCTION_COUNT) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "a regular expression may expand to at most %d instructions, got %d for [%.100s]",
            MAX_INSTRUCTION_COUNT, pattern.programSize(), expression);
      }
      return pattern;
    } catch (PatternSyntaxException e) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "%s; the syntax is RE2's, without backreferences", e.getMessage());
    }
  }
}
