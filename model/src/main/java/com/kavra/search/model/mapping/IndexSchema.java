package com.kavra.search.model.mapping;

import com.kavra.search.model.codec.Codec;

/**
 * What a shard needs in order to index and search an index's documents.
 *
 * @param epoch increases with every change of mapping or aliases; shards refuse older epochs (I1)
 */
public record IndexSchema(long epoch, Mapping mapping, AnalysisSettings analysis) {
  public static final Codec<IndexSchema> CODEC = Codec.ofRecord(IndexSchema.class);
}
