package com.kavra.search.cluster.search.statistics;

import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.cluster.shard.protocol.EmptiedShard;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.Codec;
import java.util.ArrayList;
import java.util.List;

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

  /**
   * Returns the progress of the shards of {@code views}, and of those that were emptied into them.
   */
  public static List<ShardProgress> readFromViews(List<ShardView> views) {
    List<ShardProgress> shards = new ArrayList<>(views.size());
    for (ShardView view : views) {
      EngineSnapshot engine = view.snapshot().engine();
      shards.add(
          new ShardProgress(
              view.shardId(),
              engine.getTextChangeCount(),
              engine.getLiveDocumentCount(),
              view.wholeShard()));
      for (EmptiedShard emptied : view.snapshot().emptiedShards()) {
        shards.add(
            new ShardProgress(
                emptied.shardId(),
                emptied.textChangeCount(),
                /* documentCount= */ 0,
                /* wholeShard= */ true));
      }
    }
    return shards;
  }
}
