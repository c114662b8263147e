package com.kavra.search.model.script;

import com.kavra.search.model.document.DocumentParser;

/**
 * A string of a script that is longer than any document. It is not copied unless a function needs
 * its characters, because an entry of version 4 has no limit that depends on the heap. Each level
 * costs over 15 million units of work, so the work limit bounds the depth.
 */
record LongConcatenation(CharSequence left, CharSequence right, int length)
    implements CharSequence {
  /** Returns a {@code String}, unless no document can hold the result. */
  static CharSequence concatenateText(CharSequence left, CharSequence right) {
    int length = left.length() + right.length();
    return length > DocumentParser.MAX_DOCUMENT_BYTES
        ? new LongConcatenation(left, right, length)
        : left.toString() + right;
  }

  @Override
  public char charAt(int index) {
    return index < left.length() ? left.charAt(index) : right.charAt(index - left.length());
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return toString().substring(start, end);
  }

  @Override
  public String toString() {
    return left.toString() + right;
  }
}
