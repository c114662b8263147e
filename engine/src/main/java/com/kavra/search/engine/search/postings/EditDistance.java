package com.kavra.search.engine.search.postings;

/**
 * Compares two strings by code point, in time that is linear in their length and exponential in the
 * number of edits.
 *
 * @param transpositions whether swapping two adjacent code points is one edit
 */
record EditDistance(String left, String right, boolean transpositions) {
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

  private boolean isEqualAt(int leftOffset, int rightOffset) {
    return leftOffset < left.length()
        && rightOffset < right.length()
        && left.codePointAt(leftOffset) == right.codePointAt(rightOffset);
  }

  /** Returns the offset of the next code point, or {@code offset} at the end of {@code text}. */
  private static int skipCodePoint(String text, int offset) {
    return offset == text.length() ? offset : text.offsetByCodePoints(offset, 1);
  }
}
