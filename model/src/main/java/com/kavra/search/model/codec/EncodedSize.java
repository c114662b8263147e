package com.kavra.search.model.codec;

import tools.jackson.core.JsonParser;

/**
 * The size of a record in the encoding of {@link Codec#ofRecord}.
 *
 * @param tokenCount its names, values and brackets, each of which may become an object on the heap
 */
public record EncodedSize(int byteCount, int tokenCount) {
  public static EncodedSize measureRecord(Record value) {
    byte[] bytes = RecordCodec.MAPPER.writeValueAsBytes(value);
    int tokenCount = 0;
    try (JsonParser parser = RecordCodec.MAPPER.createParser(bytes)) {
      while (parser.nextToken() != null) {
        tokenCount++;
      }
    }
    return new EncodedSize(bytes.length, tokenCount);
  }
}
