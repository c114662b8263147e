package com.kavra.search.cluster.search.query;

import com.google.common.base.Suppliers;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.aggregation.FallbackFields;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.SearchClass;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The query phase of a search, for one node.
 *
 * @param json may be empty in an item of a frame, if there is a {@code compactSearch}
 * @param nowMillis the coordinator's time, which fixes the meaning of {@code now} in date ranges
 * @param statistics the cluster-wide value of each of the search's statistics keys (I7)
 * @param costClass see {@link SearchedIndex#computeCostClass}
 * @param leaseMillis how long the node keeps the snapshots for a follow-up
 * @param compiled spares the coordinator's own node a second compilation; never serialized
 * @param compactSearch supplies the {@link CompactSearch} form for other nodes, if there is one
 */
public record QueryRequest(
    byte[] json,
    long nowMillis,
    FallbackFields fallbackFields,
    long[] statistics,
    SearchClass searchClass,
    int costClass,
    QueryLimits limits,
    long leaseMillis,
    @Nullable CompiledSearch compiled,
    Supplier<Optional<byte[]>> compactSearch) {

  private static final SearchClass[] SEARCH_CLASSES = SearchClass.values();
  private static final byte[] NO_JSON = new byte[0];
  private static final int JSON_SAMPLING_PERIOD = 8;

  static final Codec<QueryRequest> CODEC = createCodec(request -> request.json);

  /**
   * Omits the JSON of a search that has a compact form, except in a sample for {@link
   * SearchReplay}.
   */
  static final Codec<QueryRequest> ITEM_CODEC =
      createCodec(
          request ->
              request.compactSearch.get().isEmpty() || request.nowMillis % JSON_SAMPLING_PERIOD == 0
                  ? request.json
                  : NO_JSON);

  private static Codec<QueryRequest> createCodec(Function<QueryRequest, byte[]> jsonSelector) {
    return Codec.of(
        (writer, request) -> {
          writer.writeByteArray(jsonSelector.apply(request)).writeLong(request.nowMillis);
          FallbackFields.CODEC.write(writer, request.fallbackFields);
          ReadMessages.COUNTS_CODEC.write(writer, request.statistics);
          QueryLimits.CODEC.write(
              writer.writeEnum(request.searchClass).writeVarInt(request.costClass), request.limits);
          writer
              .writeVarLong(request.leaseMillis)
              .writeNullable(
                  request.compactSearch.get().orElse(null), BinaryWriter::writeByteArray);
        },
        reader ->
            new QueryRequest(
                reader.readByteArray(),
                reader.readLong(),
                FallbackFields.CODEC.read(reader),
                ReadMessages.COUNTS_CODEC.read(reader),
                reader.readEnum(SEARCH_CLASSES),
                reader.readVarInt(),
                QueryLimits.CODEC.read(reader),
                reader.readVarLong(),
                null,
                Suppliers.ofInstance(
                    Optional.ofNullable(reader.readNullable(input -> input.readByteArray())))));
  }

  /**
   * Returns the request of the {@link GroupSearch} for {@code groups}, with the {@code
   * usedStatistics} of this request, whose compiled form is {@code collapsed}. It is never sent.
   */
  QueryRequest toGroupRequest(
      CompiledSearch collapsed,
      long[] usedStatistics,
      IndexSchema schema,
      QueryMessages.GroupSelection groups) {
    ParsedSearch search = GroupSearch.createSearch(json, groups.keys());
    CurrentTask.reserveMemory(Json.estimateParsedBytes(search.json()));
    CompiledSearch groupSearch =
        CompiledSearch.compile(
            search.request(), collapsed.getIndexId(), schema, groups.fallbackFields(), nowMillis);
    List<StatisticsKey> keys = collapsed.getStatisticsKeys();
    return new QueryRequest(
        search.json(),
        nowMillis,
        groups.fallbackFields(),
        groupSearch.getStatisticsKeys().stream()
            .mapToLong(key -> usedStatistics[keys.indexOf(key)])
            .toArray(),
        searchClass,
        costClass,
        QueryLimits.NONE,
        leaseMillis,
        groupSearch,
        Optional::empty);
  }

  /**
   * Returns this request for a replay in two phases, with the priority of an expensive search. It
   * retains no compiled search: {@code compactSearch} refers to one as long as {@code compiled}
   * does.
   */
  QueryRequest toLowPriorityReplay(Duration lease) {
    return new QueryRequest(
        json,
        nowMillis,
        fallbackFields,
        statistics,
        SearchClass.EXPENSIVE,
        costClass,
        new QueryLimits(
            limits.sharedDocumentCount(),
            null,
            QueryLimits.NONE.bucketLimit(),
            QueryLimits.FetchMode.NONE,
            null),
        lease.toMillis(),
        /* compiled= */ null,
        compiled == null ? compactSearch : Optional::empty);
  }

  /** Returns this replay as a search of several shards asks for it. Needs feature version 6. */
  QueryRequest toGuessedReplay(SearchClass replayClass) {
    QueryLimits replayLimits = limits.withFetchMode(QueryLimits.FetchMode.CANDIDATES);
    return new QueryRequest(
        json,
        nowMillis,
        fallbackFields,
        statistics,
        replayClass,
        costClass,
        statistics.length == 0 ? replayLimits : replayLimits.withCounts(),
        leaseMillis,
        /* compiled= */ null,
        compactSearch);
  }

  /** See {@link SearchShape}. Needs the JSON. */
  public int computeShape() {
    return limits.isCountsOnly() ? 0 : SearchShape.computeShape(json, costClass, statistics.length);
  }
}
