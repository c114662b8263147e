package com.kavra.search.model.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.ErrorType;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The rules for the names of indices and aliases, which are OpenSearch's. */
public final class IndexNames {
  private static final int MAX_LENGTH_BYTES = 255;
  private static final String FORBIDDEN_CHARACTERS = "\\/*?\"<>| ,#:";

  private IndexNames() {}

  /** Throws a 400 unless {@code name} can name an index. */
  public static void validateIndexName(String name) {
    String problem =
        name.toLowerCase(Locale.ROOT).equals(name) ? findProblem(name) : "must be lowercase";
    if (problem != null) {
      throw ErrorType.INVALID_INDEX_NAME.createException(
          "Invalid index name [%s], %s", name, problem);
    }
  }

  /** Throws a 400 unless {@code name} can name an alias. */
  public static void validateAliasName(String name) {
    checkNoProblem("alias name", name, findProblem(name));
  }

  static void validateTemplateName(String name) {
    checkNoProblem("template name", name, findProblem(name));
  }

  static void validateIndexPattern(String pattern) {
    checkNoProblem("index pattern", pattern, findProblem(pattern.replace('*', 'a')));
  }

  private static void checkNoProblem(String subject, String name, @Nullable String problem) {
    if (problem != null) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "Invalid %s [%s], %s", subject, name, problem);
    }
  }

  private static @Nullable String findProblem(String name) {
    if (name.isEmpty() || name.equals(".") || name.equals("..")) {
      return "must not be empty, '.' or '..'";
    }
    if ("_-+".indexOf(name.charAt(0)) >= 0) {
      return "must not start with '_', '-', or '+'";
    }
    if (name.chars()
        .anyMatch(c -> FORBIDDEN_CHARACTERS.indexOf(c) >= 0 || Character.isISOControl(c))) {
      return "must not contain a control character or any of [" + FORBIDDEN_CHARACTERS + "]";
    }
    if (name.getBytes(UTF_8).length > MAX_LENGTH_BYTES) {
      return "must be at most " + MAX_LENGTH_BYTES + " bytes long";
    }
    return null;
  }
}
