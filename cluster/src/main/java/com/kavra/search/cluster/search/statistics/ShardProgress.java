package com.kavra.search.cluster.search.statistics;

import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.Codec;

/**
 * How far a shard's corpus has come. Every search reply carries this, which is how coordinators
 * notice that their statistics are out of date. All replicas agree on it at one log index.
 *
 * @param textChangeCount the writes that created, deleted or re-analysed a document
 * @param wholeShard false if {@code documentCount} includes partitions that the read did not cover
 */
public record ShardProgress(
    ShardId shardId, long textChangeCount, long documentCount, boolean wholeShard) {
  public static final Codec<ShardProgress> CODEC =
      Codec.of(
          (writer, progress) ->
              writer
                  .writeVarInt(progress.shardId.value())
                  .writeVarLong(progress.textChangeCount)
                  .writeVarLong(progress.documentCount)
                  .writeBoolean(progress.wholeShard),
          reader ->
              new ShardProgress(
                  new ShardId(reader.readVarInt()),
                  reader.readVarLong(),
                  reader.readVarLong(),
                  reader.readBoolean()));

  public static ShardProgress of(ShardView view) {
    EngineSnapshot engine = view.snapshot().engine();
    return new ShardProgress(
        view.shardId(),
        engine.getTextChangeCount(),
        engine.getLiveDocumentCount(),
        view.wholeShard());
  }
}
