package com.kavra.search.cluster.write;

import com.kavra.search.model.ErrorType;

/** The heap that the JSON parser takes for the long strings of a document. */
final class DecodedText {
  /** The parser's buffers of two bytes a character, a builder, and the string. */
  private static final int BYTES_PER_ASCII_CHARACTER = 4;

  /** One other character doubles the builder and the string, after a narrow attempt at each. */
  private static final int BYTES_PER_WIDE_CHARACTER = 8;

  private DecodedText() {}

  static long estimateBytes(byte[] json) {
    return (long) BYTES_PER_ASCII_CHARACTER * json.length;
  }

  /**
   * Throws a 413 if decoding one string of {@code json} that is not ASCII needs over {@code
   * maxBytes}.
   */
  static void checkWideStrings(byte[] json, long maxBytes) {
    long maxCharacterCount = maxBytes / BYTES_PER_WIDE_CHARACTER;
    if (json.length <= maxCharacterCount) {
      return;
    }
    int characterCount = 0;
    boolean isWide = false;
    for (int offset = 0; offset < json.length - 1; offset++) {
      if (json[offset] == '"') {
        characterCount = 0;
        isWide = false;
        continue;
      }
      boolean isContinuationByte = (json[offset] & 0xC0) == 0x80;
      characterCount += isContinuationByte ? 0 : 1;
      isWide |= isContinuationByte;
      if (json[offset] == '\\' && json[++offset] == 'u') {
        isWide = true;
        offset += 4;
      }
      if (isWide && characterCount > maxCharacterCount) {
        throw ErrorType.TOO_LARGE.createException(
            "a string of over %d characters that is not ASCII needs more than the limit of %d bytes of memory, a third of the heap; shorten it, or raise the heap size",
            maxCharacterCount, maxBytes);
      }
    }
  }
}
