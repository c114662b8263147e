package com.kavra.search.model.codec;

import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.dataformat.smile.SmileFactory;
import tools.jackson.dataformat.smile.SmileMapper;
import tools.jackson.dataformat.smile.SmileWriteFeature;

/** Encodes a record as a length-prefixed Smile document. */
record RecordCodec<T>(Class<T> type) implements Codec<T> {
  /** Has no read limits: a value that was written, perhaps to a log, must always be readable. */
  private static final SmileFactory FACTORY =
      SmileFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .build())
          .disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .build();

  static final ObjectMapper MAPPER =
      SmileMapper.builder(FACTORY)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          // The default makes a byte array a seventh longer, which no size limit allows for.
          .disable(SmileWriteFeature.ENCODE_BINARY_AS_7BIT)
          .build();

  @Override
  public boolean isReflective() {
    return true;
  }

  @Override
  public void write(BinaryWriter writer, T value) {
    writer.writeByteArray(MAPPER.writerFor(type).writeValueAsBytes(value));
  }

  @Override
  public T read(BinaryReader reader) {
    return MAPPER.readValue(reader.readByteArray(), type);
  }
}
