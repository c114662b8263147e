package com.kavra.search.engine.search;

import com.kavra.search.engine.search.aggregation.FallbackFields;
import com.kavra.search.engine.search.plan.QueryPlanCodec;
import com.kavra.search.engine.search.plan.WeightTable;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.search.HitFields;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SortKey;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of an ordinary compiled search, which spares the node of each shard the parsing
 * and the text analysis. Other searches are compiled again from their JSON.
 */
public final class CompactSearch {
  private static final int INITIAL_BYTES = 256;

  private CompactSearch() {}

  /** Returns the binary form of {@code search}, or null if it has none. */
  public static byte @Nullable [] encodeSearch(CompiledSearch search) {
    SearchRequest request = search.getRequest();
    BinaryWriter writer =
        new BinaryWriter(INITIAL_BYTES)
            .writeVarInt(request.from())
            .writeVarInt(request.size())
            .writeList(request.sort(), CompactSearch::writeSortKey)
            .writeInt(request.trackTotalHitsUpTo())
            .writeBoolean(request.source().fetch())
            .writeList(request.source().includes(), BinaryWriter::writeString)
            .writeList(request.source().excludes(), BinaryWriter::writeString)
            .writeBoolean(request.version())
            .writeNullable(
                request.timeout(),
                (output, timeout) ->
                    output.writeLong(timeout.toSeconds()).writeVarInt(timeout.toNanosPart()));
    // Any option that was not written makes the requests differ.
    if (!readRequest(new BinaryReader(writer.getBuffer()), request.query()).equals(request)) {
      return null;
    }
    return search.getWeights().tryWriteTo(writer)
            && QueryPlanCodec.tryWritePlan(writer, search.getQuery())
        ? writer.toByteArray()
        : null;
  }

  /**
   * Returns the search that was encoded with the same schema. The query of its request is a
   * placeholder, since only the compiled plan is known.
   */
  public static CompiledSearch decodeSearch(byte[] bytes, IndexId indexId, IndexSchema schema) {
    BinaryReader reader = new BinaryReader(bytes);
    return new CompiledSearch(
        readRequest(reader, SearchQuery.MATCH_ALL),
        indexId,
        schema,
        FallbackFields.NONE,
        /* nowMillis= */ 0,
        WeightTable.readFrom(reader, schema),
        QueryPlanCodec.readPlan(reader));
  }

  private static SearchRequest readRequest(BinaryReader reader, SearchQuery query) {
    return new SearchRequest(
        query,
        /* postFilter= */ null,
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readList(CompactSearch::readSortKey),
        /* searchAfter= */ List.of(),
        reader.readInt(),
        /* trackScores= */ false,
        new SourceFilter(
            reader.readBoolean(),
            reader.readList(BinaryReader::readString),
            reader.readList(BinaryReader::readString)),
        reader.readBoolean(),
        /* seqNoPrimaryTerm= */ false,
        /* aggregations= */ List.of(),
        /* highlight= */ null,
        reader.readNullable(input -> Duration.ofSeconds(input.readLong(), input.readVarInt())),
        /* collapse= */ null,
        /* rescore= */ null,
        /* explain= */ false,
        /* innerHits= */ List.of(),
        HitFields.DEFAULT,
        /* namedQueries= */ List.of(),
        /* isDerived= */ false,
        /* hybrid= */ null);
  }

  private static void writeSortKey(BinaryWriter writer, SortKey key) {
    writer
        .writeNullable(
            key instanceof SortKey.Field field ? field.field() : null, BinaryWriter::writeString)
        .writeBoolean(key.descending());
  }

  private static SortKey readSortKey(BinaryReader reader) {
    String field = reader.readNullable(input -> input.readString());
    return field == null
        ? new SortKey.Score(reader.readBoolean())
        : SortKey.Field.of(field, reader.readBoolean());
  }
}
