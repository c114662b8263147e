package com.kavra.search.engine.search.postings;

/**
 * Compares two strings by code point, in time that is linear in their length and exponential in the
 * number of edits.
 *
 * @param transpositions whether swapping two adjacent code points is one edit
 */
record EditDistance(String left, String right, boolean transpositions) {
  /**
   * Returns the number of character classes that only one string has, each of which needs an edit.
   */
  int computeLowerBound() {
    long leftClasses = collectClasses(left);
    long rightClasses = collectClasses(right);
    return Math.max(
        Long.bitCount(leftClasses & ~rightClasses), Long.bitCount(rightClasses & ~leftClasses));
  }

  /** Returns whether the suffixes from the two offsets differ by at most {@code maxEdits}. */
  boolean isWithin(int leftStart, int rightStart, int maxEdits) {
    int leftOffset = leftStart;
    int rightOffset = rightStart;
    while (isEqualAt(leftOffset, rightOffset)) {
      leftOffset = skipCodePoint(left, leftOffset);
      rightOffset = skipCodePoint(right, rightOffset);
    }
    if (leftOffset == left.length() && rightOffset == right.length()) {
      return true;
    }
    if (maxEdits == 0) {
      return false;
    }
    int leftNext = skipCodePoint(left, leftOffset);
    int rightNext = skipCodePoint(right, rightOffset);
    return isWithin(leftNext, rightNext, maxEdits - 1)
        || isWithin(leftNext, rightOffset, maxEdits - 1)
        || isWithin(leftOffset, rightNext, maxEdits - 1)
        || (transpositions
            && isEqualAt(leftOffset, rightNext)
            && isEqualAt(leftNext, rightOffset)
            && isWithin(
                skipCodePoint(left, leftNext), skipCodePoint(right, rightNext), maxEdits - 1));
  }

  /** Returns a bit for the low six bits of each code point, which a low surrogate shares. */
  private static long collectClasses(String text) {
    long classes = 0;
    for (int i = 0; i < text.length(); i++) {
      classes |= Character.isHighSurrogate(text.charAt(i)) ? 0 : 1L << text.charAt(i);
    }
    return classes;
  }

  private boolean isEqualAt(int leftOffset, int rightOffset) {
    return leftOffset < left.length()
        && rightOffset < right.length()
        && left.codePointAt(leftOffset) == right.codePointAt(rightOffset);
  }

  /** Returns the offset of the next code point, or {@code offset} at the end of {@code text}. */
  private static int skipCodePoint(String text, int offset) {
    return offset == text.length()
        ? offset
        : offset + Character.charCount(text.codePointAt(offset));
  }
}
