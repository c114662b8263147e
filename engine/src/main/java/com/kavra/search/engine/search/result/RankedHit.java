package com.kavra.search.engine.search.result;

import com.google.common.collect.ImmutableList;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.codec.Codec;
import java.util.List;

/**
 * A hit before its document is fetched.
 *
 * @param sourceOrdinal identifies the snapshot that holds the document; assigned by the caller
 * @param address locates the document in that snapshot
 * @param score NaN if the search does not compute scores
 * @param tieKey the hash of {@code _id}; of two otherwise equal hits the smaller key is first (I7)
 * @param indexId breaks the tie between documents with one id in several indices
 * @param sortValues one for each sort key of the request, followed by the key of a collapsed group
 *     or, below feature version 6, by the score of each rescore query, which is a string with the
 *     reason if that query fails on the hit
 */
public record RankedHit(
    int sourceOrdinal,
    long address,
    float score,
    long tieKey,
    IndexId indexId,
    List<SortValue> sortValues) {
  private static final long HIT_BYTES = 80;

  public static final Codec<RankedHit> CODEC =
      Codec.of(
          (writer, hit) ->
              writer
                  .writeVarInt(hit.sourceOrdinal)
                  .writeVarLong(hit.address)
                  .writeFloat(hit.score)
                  .writeLong(hit.tieKey)
                  .writeLong(hit.indexId.value())
                  .writeList(hit.sortValues, SortValue.CODEC::write),
          reader ->
              new RankedHit(
                  reader.readVarInt(),
                  reader.readVarLong(),
                  reader.readFloat(),
                  reader.readLong(),
                  new IndexId(reader.readLong()),
                  reader.readList(SortValue.CODEC::read)));

  /** Returns about how much memory the hit holds. */
  public long estimateMemoryBytes() {
    long byteCount = HIT_BYTES;
    for (SortValue value : sortValues) {
      byteCount += value.estimateMemoryBytes();
    }
    return byteCount;
  }

  /** Returns this hit with another source ordinal. */
  public RankedHit withSourceOrdinal(int ordinal) {
    return new RankedHit(ordinal, address, score, tieKey, indexId, sortValues);
  }

  /** Returns this hit with {@code value} after its other sort values. */
  public RankedHit appendSortValue(SortValue value) {
    return withSortValues(ImmutableList.<SortValue>builder().addAll(sortValues).add(value).build());
  }

  RankedHit withScore(float newScore) {
    return new RankedHit(sourceOrdinal, address, newScore, tieKey, indexId, sortValues);
  }

  public RankedHit withSortValues(List<SortValue> values) {
    return new RankedHit(sourceOrdinal, address, score, tieKey, indexId, values);
  }
}
