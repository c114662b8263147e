package com.kavra.search.model;

/** Matches field and index names against patterns in which {@code *} stands for any text. */
public final class NamePatterns {
  private NamePatterns() {}

  /** Returns whether {@code name} matches, in time proportional to the product of the lengths. */
  public static boolean matches(String pattern, String name) {
    int starIndex = pattern.indexOf('*');
    if (starIndex < 0) {
      return pattern.equals(name);
    }
    if (!name.regionMatches(0, pattern, 0, starIndex)) {
      return false;
    }
    int position = starIndex;
    for (int next; (next = pattern.indexOf('*', starIndex + 1)) >= 0; starIndex = next) {
      String literal = pattern.substring(starIndex + 1, next);
      position = name.indexOf(literal, position);
      if (position < 0) {
        return false;
      }
      position += literal.length();
    }
    String suffix = pattern.substring(starIndex + 1);
    return name.length() - suffix.length() >= position && name.endsWith(suffix);
  }
}
