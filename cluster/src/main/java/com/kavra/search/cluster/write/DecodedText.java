package com.kavra.search.cluster.write;

import com.kavra.search.engine.WriteBudget;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.scheduler.memory.HeapReservation;

/** The heap that the JSON parser takes for the long strings of a document. */
public final class DecodedText {
  /** The parser's buffers of two bytes a character, a builder, and the string. */
  private static final int BYTES_PER_ASCII_CHARACTER = 4;

  /** One other character doubles the builder and the string, after a narrow attempt at each. */
  private static final int BYTES_PER_WIDE_CHARACTER = 8;

  /** The strings of a script's parameters are also encoded, and copied into a growing buffer. */
  private static final int SCRIPT_COPY_COUNT = 2;

  private static final long MAX_SCRIPT_MEMORY_BYTES =
      WriteBudget.createForHeap(Runtime.getRuntime().maxMemory()).documentMemoryBytes();

  private DecodedText() {}

  /**
   * Reads the script of a request whose JSON is {@code length} bytes from {@code offset}. Throws a
   * 413 or 429 if the heap has no room for its strings.
   */
  public static ScriptRequest readScript(JsonCursor cursor, byte[] bytes, int offset, int length) {
    checkWideStrings(bytes, offset, length, MAX_SCRIPT_MEMORY_BYTES);
    try (var _ =
        HeapReservation.reserveBytes(
            (long) (BYTES_PER_ASCII_CHARACTER + SCRIPT_COPY_COUNT) * length)) {
      return ScriptRequest.read(cursor);
    }
  }

  static long estimateBytes(byte[] json) {
    return (long) BYTES_PER_ASCII_CHARACTER * json.length;
  }

  /**
   * Throws a 413 if decoding one string of {@code json} that is not ASCII needs over {@code
   * maxBytes}.
   */
  static void checkWideStrings(byte[] json, long maxBytes) {
    checkWideStrings(json, 0, json.length, maxBytes);
  }

  private static void checkWideStrings(byte[] json, int start, int length, long maxBytes) {
    long maxCharacterCount = maxBytes / BYTES_PER_WIDE_CHARACTER;
    if (length <= maxCharacterCount) {
      return;
    }
    int characterCount = 0;
    boolean isWide = false;
    for (int offset = start; offset < start + length - 1; offset++) {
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
