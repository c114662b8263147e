package com.kavra.search.model.codec;

/**
 * Corrects the case folding of RE2/J 1.8. It follows a letter's other cases until it returns to
 * that letter. Its table lacks U+1C80 to U+1C88, whose other cases in the JDK do not lead back, so
 * a case-insensitive expression that includes one of them never compiles.
 */
final class CaseFolding {
  private static final char FIRST_VARIANT = 0x1C80;
  private static final char LAST_VARIANT = 0x1C88;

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
}
