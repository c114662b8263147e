package com.kavra.search.cluster.search.neighbor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.engine.search.ShardLimits;
import com.kavra.search.engine.search.plan.NeighborFilter;
import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.WeightTable;
import com.kavra.search.engine.vector.CellRanking;
import com.kavra.search.engine.vector.CellRoute;
import com.kavra.search.engine.vector.Codebook;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.SearchClass;
import org.jspecify.annotations.Nullable;

/**
 * Asks a node for the best neighbors in its shards.
 *
 * @param row the query's vector, as {@link RowFormat} encodes it
 * @param sharedDocumentCount the size of the index, if each shard returns only its likely share of
 *     {@code k}; otherwise 0
 * @param filterJson the filter of the query
 * @param nowMillis the meaning of {@code now} in the filters
 * @param route the first cells of the codebook, if the coordinator has ranked them
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record NeighborRequest(
    int fieldOrdinal,
    byte[] row,
    int k,
    long sharedDocumentCount,
    float minRank,
    byte @Nullable [] filterJson,
    @Nullable String aliasFilter,
    long nowMillis,
    boolean expandsElements,
    long codebookId,
    SearchClass searchClass,
    @Nullable CellRoute route) {
  private static final SearchClass[] SEARCH_CLASSES = SearchClass.values();
  private static final int MIN_ROUTE_CELL_COUNT = 256;
  private static final int ROUTE_CELLS_PER_NEIGHBOR = 4;
  private static final int FILTERED_ROUTE_FACTOR = 4;

  /** About 28 KB for each node. */
  private static final int MAX_ROUTE_CELL_COUNT = 4096;

  static final Codec<NeighborRequest> CODEC =
      Codec.of(
          (writer, request) ->
              writer
                  .writeVarInt(request.fieldOrdinal)
                  .writeByteArray(request.row)
                  .writeVarInt(request.k)
                  .writeVarLong(request.sharedDocumentCount)
                  .writeFloat(request.minRank)
                  .writeNullable(request.filterJson, BinaryWriter::writeByteArray)
                  .writeNullable(request.aliasFilter, BinaryWriter::writeString)
                  .writeLong(request.nowMillis)
                  .writeBoolean(request.expandsElements)
                  .writeLong(request.codebookId)
                  .writeEnum(request.searchClass)
                  .writeNullable(request.route, CellRoute.CODEC::write),
          reader ->
              new NeighborRequest(
                  reader.readVarInt(),
                  reader.readByteArray(),
                  reader.readVarInt(),
                  reader.readVarLong(),
                  reader.readFloat(),
                  reader.readNullable(input -> input.readByteArray()),
                  reader.readNullable(input -> input.readString()),
                  reader.readLong(),
                  reader.readBoolean(),
                  reader.readLong(),
                  reader.readEnum(SEARCH_CLASSES),
                  reader.readNullable(CellRoute.CODEC::read)));

  /** Returns this request for up to {@code k} neighbors from each shard. */
  NeighborRequest withoutShares(long newCodebookId) {
    return new NeighborRequest(
        fieldOrdinal,
        row,
        k,
        0,
        minRank,
        filterJson,
        aliasFilter,
        nowMillis,
        expandsElements,
        newCodebookId,
        searchClass,
        newCodebookId == codebookId ? route : null);
  }

  /** Returns this request with more cells of {@code codebook} than most shards will probe. */
  NeighborRequest withRoute(Codebook codebook) {
    int cellCount =
        (MIN_ROUTE_CELL_COUNT + ROUTE_CELLS_PER_NEIGHBOR * k)
            * (filterJson == null && aliasFilter == null ? 1 : FILTERED_ROUTE_FACTOR);
    return new NeighborRequest(
        fieldOrdinal,
        row,
        k,
        sharedDocumentCount,
        minRank,
        filterJson,
        aliasFilter,
        nowMillis,
        expandsElements,
        codebookId,
        searchClass,
        CellRanking.createRoute(codebook, row, Math.min(cellCount, MAX_ROUTE_CELL_COUNT)));
  }

  /** Returns the most neighbors that a shard of {@code documentCount} documents returns. */
  int computeLimit(long documentCount) {
    return sharedDocumentCount == 0
        ? k
        : Math.max(
            1,
            ShardLimits.computeHitLimit(k, (documentCount + 1.0) / (double) sharedDocumentCount));
  }

  /** Compiles the filters, or throws a 400. */
  NeighborFilter compileFilter(IndexSchema schema) {
    QueryCompiler compiler =
        new QueryCompiler(schema, new WeightTable(schema), nowMillis, /* isDerived= */ true);
    NeighborFilter filter =
        NeighborFilter.compile(
            filterJson == null ? null : parseQuery(filterJson),
            schema.mapping().getFields().get(fieldOrdinal),
            compiler);
    return aliasFilter == null
        ? filter
        : filter.restrictDocuments(
            compiler.compileUnweightedFilter(parseQuery(aliasFilter.getBytes(UTF_8))));
  }

  private static SearchQuery parseQuery(byte[] json) {
    CurrentTask.reserveMemory(Json.estimateParsedBytes(json));
    return JsonCursor.parseDerived(
        json,
        cursor -> {
          cursor.acceptIntegralDecimals();
          QueryParser parser = new QueryParser(cursor);
          parser.allowDerivedClauses();
          return parser.readQuery();
        });
  }
}
