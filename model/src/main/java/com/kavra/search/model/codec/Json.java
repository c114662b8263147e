package com.kavra.search.model.codec;

import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.json.JsonMapper;

/** The JSON configuration for all input from clients. */
public final class Json {
  /** The deepest permitted nesting of objects and arrays. */
  public static final int MAX_NESTING_DEPTH = 100;

  /** Rejects duplicate keys, trailing tokens and nesting past {@link #MAX_NESTING_DEPTH}. */
  public static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  // The default pool is one shared deque, and contention on it took half the time
                  // to parse a small document (journal/http-layer.md).
                  .recyclerPool(JsonRecyclerPools.threadLocalPool())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
                  .build())
          .build();

  /**
   * A token of 2 bytes can become 100 bytes of objects, so a limit on bytes does not bound them.
   */
  private static final int MAX_REQUEST_TOKEN_COUNT = 300_000;

  /** Like {@link #MAPPER}'s factory, with a limit on the tokens of one document or request. */
  public static final JsonFactory REQUEST_FACTORY =
      MAPPER
          .tokenStreamFactory()
          .rebuild()
          .streamReadConstraints(
              MAPPER
                  .tokenStreamFactory()
                  .streamReadConstraints()
                  .rebuild()
                  .maxTokenCount(MAX_REQUEST_TOKEN_COUNT)
                  .build())
          .build();

  /** Like {@link #REQUEST_FACTORY}, with room for what a node adds to a request at the limits. */
  public static final JsonFactory DERIVED_FACTORY =
      REQUEST_FACTORY
          .rebuild()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxTokenCount(2L * MAX_REQUEST_TOKEN_COUNT)
                  .maxNestingDepth(MAX_NESTING_DEPTH + 8)
                  .build())
          .build();

  /** The objects of one parsed and compiled value, without its text. */
  private static final long PARSED_VALUE_BYTES = 128;

  private Json() {}

  /**
   * Returns about how much memory a request holds once {@code json}, which may have a value on each
   * line, is parsed into objects.
   */
  public static long estimateParsedBytes(byte[] json) {
    long valueCount = 0;
    int lineValueCount = 0;
    for (byte next : json) {
      if (next == '\n') {
        lineValueCount = 0;
      } else if ((next == ',' || next == '{') && lineValueCount++ < MAX_REQUEST_TOKEN_COUNT) {
        valueCount++;
      }
    }
    return json.length + valueCount * PARSED_VALUE_BYTES;
  }
}
