package com.kavra.search.model.script;

import static com.kavra.search.model.script.ScriptType.BOOLEAN;
import static com.kavra.search.model.script.ScriptType.INT;
import static com.kavra.search.model.script.ScriptType.STRING;

import java.util.Locale;
import java.util.regex.Pattern;

/** The methods of strings. */
final class StringFunctions {
  /**
   * The characters whose case does not depend on the JDK's Unicode version: common Latin, Greek and
   * Cyrillic letters, scripts without case, punctuation and emoji.
   */
  private static final Pattern STABLE_CASE_TEXT =
      Pattern.compile(
          "[\\x{0}-\\x{17F}\\x{1A0}\\x{1A1}\\x{1AF}\\x{1B0}\\x{218}-\\x{21B}\\x{300}-\\x{36F}\\x{386}-\\x{3CE}"
              + "\\x{400}-\\x{52F}\\x{590}-\\x{109F}\\x{1EA0}-\\x{1EF9}\\x{2000}-\\x{2BFF}"
              + "\\x{2E80}-\\x{9FFF}\\x{AC00}-\\x{D7A3}\\x{FE00}-\\x{FFEF}\\x{1F000}-\\x{1FAFF}]*+");

  /** Its lower case depends on the JDK's rules for word boundaries. */
  private static final char CAPITAL_SIGMA = 'Σ';

  /** A search compares up to the product of the two lengths, many characters at a time. */
  private static final int COMPARISONS_PER_UNIT = 64;

  private StringFunctions() {}

  static void addFunctions(Builtins builtins) {
    builtins.addFunction(
        "String.valueOf/1",
        STRING,
        call -> ScriptValues.formatValue(call.getValue(0), call.meter()));
    builtins.addFunction("length/0", INT, call -> ScriptValues.asText(call.getValue(0)).length());
    builtins.addOverload("isEmpty/0", STRING, call -> "".equals(call.getValue(0)));
    builtins.addOverload("indexOf/1", STRING, StringFunctions::findSubstring);
    builtins.addOverload("contains/1", STRING, call -> findSubstring(call) >= 0);
    builtins.addFunction(
        "startsWith/1", BOOLEAN, call -> call.getString(0).startsWith(call.getString(1)));
    builtins.addFunction(
        "endsWith/1", BOOLEAN, call -> call.getString(0).endsWith(call.getString(1)));
    builtins.addFunction(
        "compareTo/1", INT, call -> call.getString(0).compareTo(call.getString(1)));
    builtins.addFunction("trim/0", STRING, call -> call.getString(0).trim());
    builtins.addFunction("substring/1", STRING, StringFunctions::extractSubstring);
    builtins.addFunction("substring/2", STRING, StringFunctions::extractSubstring);
    builtins.addFunction("replace/2", STRING, StringFunctions::replaceSubstrings);
    builtins.addFunction(
        "toLowerCase/0", STRING, call -> convertCase(call.getString(0), /* isLower= */ true));
    builtins.addFunction(
        "toUpperCase/0", STRING, call -> convertCase(call.getString(0), /* isLower= */ false));
  }

  private static int findSubstring(Invocation call) {
    String text = call.getString(0);
    String target = call.getString(1);
    call.meter().chargeUnits((long) text.length() * target.length() / COMPARISONS_PER_UNIT);
    return text.indexOf(target);
  }

  private static String extractSubstring(Invocation call) {
    String text = call.getString(0);
    int end =
        call.arguments().size() > 2
            ? ScriptValues.checkIndex(call.getInt(2), text.length() + 1)
            : text.length();
    return text.substring(ScriptValues.checkIndex(call.getInt(1), end + 1), end);
  }

  private static String replaceSubstrings(Invocation call) {
    String text = ScriptValues.asString(call.getValue(0));
    String target = call.getString(1);
    String replacement = call.getString(2);
    int index = findSubstring(call);
    while (index >= 0) {
      call.meter().chargeUnits(replacement.length() + 1L);
      index =
          index == text.length() ? -1 : text.indexOf(target, index + Math.max(1, target.length()));
    }
    return text.replace(target, replacement);
  }

  /**
   * Converts one character at a time, because the JDK takes quadratic time for those that expand.
   */
  private static String convertCase(String text, boolean isLower) {
    if (!STABLE_CASE_TEXT.matcher(text).matches()
        || (isLower && text.indexOf(CAPITAL_SIGMA) >= 0)) {
      throw new ScriptException(
          "the string has a character whose case depends on the Java version; convert it in the client");
    }
    StringBuilder result = new StringBuilder(text.length());
    text.codePoints()
        .mapToObj(Character::toString)
        .forEach(
            character ->
                result.append(
                    isLower
                        ? character.toLowerCase(Locale.ROOT)
                        : character.toUpperCase(Locale.ROOT)));
    return result.toString();
  }
}
