package com.kavra.search.model.document;

import com.kavra.search.model.codec.Codec;

/**
 * Marks a write of a job. No attempt of the job will return to a document before {@code stage} and
 * {@code minOrderValue}, so a shard may forget those.
 *
 * @param needsReceipt whether the shard applies only one write of the stage to each id
 */
public record JobTag(
    long jobId, long attempt, int stage, long minOrderValue, boolean needsReceipt) {
  public static final Codec<JobTag> CODEC =
      Codec.of(
          (writer, tag) ->
              writer
                  .writeLong(tag.jobId)
                  .writeVarLong(tag.attempt)
                  .writeVarInt(tag.stage)
                  .writeLong(tag.minOrderValue)
                  .writeBoolean(tag.needsReceipt),
          reader ->
              new JobTag(
                  reader.readLong(),
                  reader.readVarLong(),
                  reader.readVarInt(),
                  reader.readLong(),
                  reader.readBoolean()));
}
