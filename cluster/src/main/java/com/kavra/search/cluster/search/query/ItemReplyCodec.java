package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.statistics.ShardCounts;
import com.kavra.search.cluster.search.statistics.ShardProgress;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import java.util.List;

/**
 * Writes or reads the replies to the items of one frame, in order. They have the same snapshots and
 * index, so each omits what equals its predecessor's. Needs feature version 6. Not thread-safe.
 */
final class ItemReplyCodec implements Codec<QueryReply> {
  // The flags of a reply.
  private static final int HAS_NEW_SNAPSHOTS = 1;
  private static final int IS_COUNT_EXACT = 2;
  private static final int HAS_MAX_SCORE = 4;
  private static final int ENDS_AT_LAST_HIT = 8;
  private static final int HAS_OTHER_CUTOFF = 16;
  private static final int HAS_AGGREGATIONS = 32;
  private static final int HAS_DOCUMENTS = 64;

  // The flags of a hit, which share a number with its source ordinal.
  private static final int HAS_NEW_INDEX = 1;
  private static final int HAS_SCORE = 2;
  private static final int HAS_SORT_VALUES = 4;
  private static final int HIT_FLAG_COUNT = 3;

  private long executionId;
  private List<ShardProgress> shards = List.of();
  private IndexId indexId = new IndexId(0);

  @Override
  public void write(BinaryWriter writer, QueryReply reply) {
    QueryResult result = reply.result().result();
    RankedHit cutoff = reply.result().cutoff();
    boolean endsAtLastHit = !result.hits().isEmpty() && result.hits().getLast().equals(cutoff);
    int flags =
        (reply.executionId() != executionId || !reply.shards().equals(shards)
                ? HAS_NEW_SNAPSHOTS
                : 0)
            | (result.isHitCountExact() ? IS_COUNT_EXACT : 0)
            | (Float.isNaN(result.maxScore()) ? 0 : HAS_MAX_SCORE)
            | (endsAtLastHit ? ENDS_AT_LAST_HIT : cutoff == null ? 0 : HAS_OTHER_CUTOFF)
            | (result.aggregations().isEmpty() ? 0 : HAS_AGGREGATIONS)
            | (reply.documents().isEmpty() && reply.firstDocumentIndex() == 0 ? 0 : HAS_DOCUMENTS);
    writer.writeByte(flags);
    if ((flags & HAS_NEW_SNAPSHOTS) != 0) {
      executionId = reply.executionId();
      shards = reply.shards();
      writer.writeLong(executionId).writeList(shards, ShardProgress.CODEC::write);
    }
    writer.writeVarLong(result.hitCount());
    if ((flags & HAS_MAX_SCORE) != 0) {
      writer.writeFloat(result.maxScore());
    }
    writer.writeList(result.hits(), this::writeHit);
    if (cutoff != null && !endsAtLastHit) {
      writeHit(writer, cutoff);
    }
    if ((flags & HAS_AGGREGATIONS) != 0) {
      writer.writeList(result.aggregations(), PartialAggregation.CODEC::write);
    }
    if ((flags & HAS_DOCUMENTS) != 0) {
      QueryReply.DOCUMENTS_CODEC.write(
          writer.writeVarInt(reply.firstDocumentIndex()), reply.documents());
    }
    writer.writeList(reply.counts(), ShardCounts.CODEC::write);
  }

  @Override
  public QueryReply read(BinaryReader reader) {
    int flags = reader.readByte();
    if ((flags & HAS_NEW_SNAPSHOTS) != 0) {
      executionId = reader.readLong();
      shards = reader.readList(ShardProgress.CODEC::read);
    }
    long hitCount = reader.readVarLong();
    float maxScore = (flags & HAS_MAX_SCORE) == 0 ? Float.NaN : reader.readFloat();
    List<RankedHit> hits = reader.readList(this::readHit);
    RankedHit cutoff =
        (flags & ENDS_AT_LAST_HIT) != 0
            ? hits.getLast()
            : (flags & HAS_OTHER_CUTOFF) != 0 ? readHit(reader) : null;
    List<PartialAggregation> aggregations =
        (flags & HAS_AGGREGATIONS) == 0
            ? List.of()
            : reader.readList(PartialAggregation.CODEC::read);
    int firstDocumentIndex = (flags & HAS_DOCUMENTS) == 0 ? 0 : reader.readVarInt();
    List<FetchedDocument> documents =
        (flags & HAS_DOCUMENTS) == 0 ? List.of() : QueryReply.DOCUMENTS_CODEC.read(reader);
    return new QueryReply(
        executionId,
        new PartialResult(
            new QueryResult(hitCount, (flags & IS_COUNT_EXACT) != 0, maxScore, hits, aggregations),
            cutoff),
        shards,
        firstDocumentIndex,
        documents,
        reader.readList(ShardCounts.CODEC::read));
  }

  private void writeHit(BinaryWriter writer, RankedHit hit) {
    int flags =
        (hit.indexId().equals(indexId) ? 0 : HAS_NEW_INDEX)
            | (Float.isNaN(hit.score()) ? 0 : HAS_SCORE)
            | (hit.sortValues().isEmpty() ? 0 : HAS_SORT_VALUES);
    writer.writeVarLong((long) hit.sourceOrdinal() << HIT_FLAG_COUNT | flags);
    if ((flags & HAS_NEW_INDEX) != 0) {
      indexId = hit.indexId();
      writer.writeLong(indexId.value());
    }
    writer.writeVarLong(hit.address());
    if ((flags & HAS_SCORE) != 0) {
      writer.writeFloat(hit.score());
    }
    writer.writeLong(hit.tieKey());
    if ((flags & HAS_SORT_VALUES) != 0) {
      writer.writeList(hit.sortValues(), SortValue.CODEC::write);
    }
  }

  private RankedHit readHit(BinaryReader reader) {
    long header = reader.readVarLong();
    if ((header & HAS_NEW_INDEX) != 0) {
      indexId = new IndexId(reader.readLong());
    }
    return new RankedHit(
        (int) (header >> HIT_FLAG_COUNT),
        reader.readVarLong(),
        (header & HAS_SCORE) == 0 ? Float.NaN : reader.readFloat(),
        reader.readLong(),
        indexId,
        (header & HAS_SORT_VALUES) == 0 ? List.of() : reader.readList(SortValue.CODEC::read));
  }
}
