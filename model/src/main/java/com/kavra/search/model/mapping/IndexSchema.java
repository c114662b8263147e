package com.kavra.search.model.mapping;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.kavra.search.model.codec.Codec;

/**
 * What a shard needs in order to index and search an index's documents.
 *
 * @param epoch increases with every change of mapping or aliases; shards refuse older epochs (I1)
 * @param maxResultWindow {@code index.max_result_window}; 0, as in stored format version 1, gives
 *     its default
 */
public record IndexSchema(
    long epoch,
    Mapping mapping,
    AnalysisSettings analysis,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int maxResultWindow) {
  public static final Codec<IndexSchema> CODEC = Codec.ofRecord(IndexSchema.class);

  public IndexSchema {
    if (maxResultWindow == 0) {
      maxResultWindow = (int) IndexSetting.MAX_RESULT_WINDOW.getDefaultValue();
    }
  }

  public IndexSchema(long epoch, Mapping mapping, AnalysisSettings analysis) {
    this(epoch, mapping, analysis, 0);
  }
}
