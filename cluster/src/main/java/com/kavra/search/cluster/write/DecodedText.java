package com.kavra.search.cluster.write;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.ObjectMapping;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;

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

  /**
   * Applies the same limit to each value of a mapped field in a valid {@code action}. A follower
   * decodes it beside the documents that its own node has admitted, and cannot refuse it.
   */
  static void checkReplicatedValues(Mapping mapping, WriteAction action, long maxBytes) {
    switch (action) {
      case WriteAction.Index index -> checkMappedValues(mapping, index.source(), maxBytes);
      case WriteAction.Create create -> checkMappedValues(mapping, create.source(), maxBytes);
      case WriteAction.Update update -> {
        checkMappedValues(mapping, update.patch(), maxBytes);
        checkMappedValues(mapping, update.upsert(), maxBytes);
      }
      case WriteAction.Delete _ -> {}
    }
  }

  private static void checkMappedValues(Mapping mapping, byte @Nullable [] json, long maxBytes) {
    long maxValueBytes = maxBytes / BYTES_PER_WIDE_CHARACTER;
    if (json == null || json.length <= maxValueBytes) {
      return;
    }
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token != JsonToken.VALUE_STRING
            || measureLiteralBytes(json, (int) parser.currentTokenLocation().getByteOffset())
                <= maxValueBytes) {
          continue;
        }
        String path = buildPath(parser.streamReadContext());
        if (!mapping.findFieldsAt(path).isEmpty()) {
          throw ErrorType.TOO_LARGE.createException(
              "a value of over %d bytes in field [%s] needs more than the limit of %d bytes of memory, a third of the heap; shorten it, or raise the heap size",
              maxValueBytes, path, maxBytes);
        }
      }
    }
  }

  /**
   * Returns the length of the string whose quote is at {@code quoteOffset}, without decoding it.
   */
  private static int measureLiteralBytes(byte[] json, int quoteOffset) {
    int offset = quoteOffset + 1;
    while (json[offset] != '"') {
      offset += json[offset] == '\\' ? 2 : 1;
    }
    return offset - quoteOffset - 1;
  }

  private static String buildPath(TokenStreamContext context) {
    if (context.inRoot()) {
      return "";
    }
    String parentPath = buildPath(context.getParent());
    return context.inArray()
        ? parentPath
        : ObjectMapping.joinPath(parentPath, ObjectMapping.trimName(context.currentName()));
  }
}
