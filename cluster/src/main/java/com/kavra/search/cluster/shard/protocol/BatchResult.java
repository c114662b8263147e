package com.kavra.search.cluster.shard.protocol;

import com.kavra.search.model.codec.Codec;

/**
 * What a shard's log decided about a {@link WriteBatch}. Every later attempt gets the same answer.
 *
 * @param encodedResults if the batch was applied, one {@link ItemResult} for each write
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record BatchResult(Status status, byte[] encodedResults) {
  private static final Status[] STATUSES = Status.values();

  public static final Codec<BatchResult> CODEC =
      Codec.of(
          (writer, result) -> writer.writeEnum(result.status).writeByteArray(result.encodedResults),
          reader -> new BatchResult(reader.readEnum(STATUSES), reader.readByteArray()));

  /** Stored by ordinal. */
  public enum Status {
    APPLIED,
    /** The shard has another schema epoch, or the index is deleted. No write was applied. */
    SCHEMA_MISMATCH,
    /**
     * The session has expired, or the batch is below its low watermark. This attempt applied
     * nothing and no later one will, but the shard no longer knows about earlier ones.
     */
    EXPIRED
  }

  /** Returns the result of a batch that was not applied. */
  public static BatchResult of(Status status) {
    return new BatchResult(status, new byte[0]);
  }
}
