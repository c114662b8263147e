package com.kavra.search.cluster.search.query;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.SearchTrace;
import com.kavra.search.cluster.search.UsedStatistics;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.TotalHits;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The parts of the {@link SearchResponse} of a {@link ForwardedSearch} that its sender lacks.
 *
 * @param statistics parallel to the keys of the compiled search
 * @param documents parallel to {@code hits}
 * @param coordinatedRate the searches of the index that the coordinator runs in a second
 * @param excessLossPercent how much more of its CPU time than usual the coordinator loses
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ForwardedResult(
    long[] statistics,
    int shardCount,
    @Nullable TotalHits totalHits,
    float maxScore,
    List<RankedHit> hits,
    List<FetchedDocument> documents,
    SearchTrace trace,
    int coordinatedRate,
    int excessLossPercent) {
  private static final Codec<ForwardedResult> PRESENT_CODEC =
      Codec.of(
          (writer, result) -> {
            ReadMessages.COUNTS_CODEC.write(writer, result.statistics);
            writer
                .writeVarInt(result.shardCount)
                .writeNullable(
                    result.totalHits,
                    (_, total) -> writer.writeVarLong(total.value()).writeBoolean(total.isExact()))
                .writeFloat(result.maxScore)
                .writeList(result.hits, RankedHit.CODEC::write);
            QueryReply.DOCUMENTS_CODEC.write(writer, result.documents);
            SearchTrace.CODEC.write(writer, result.trace);
            writer.writeVarInt(result.coordinatedRate).writeVarInt(result.excessLossPercent);
          },
          reader ->
              new ForwardedResult(
                  ReadMessages.COUNTS_CODEC.read(reader),
                  reader.readVarInt(),
                  reader.readNullable(
                      _ -> new TotalHits(reader.readVarLong(), reader.readBoolean())),
                  reader.readFloat(),
                  reader.readList(RankedHit.CODEC::read),
                  QueryReply.DOCUMENTS_CODEC.read(reader),
                  SearchTrace.CODEC.read(reader),
                  reader.readVarInt(),
                  reader.readVarInt()));

  static final Codec<Optional<ForwardedResult>> CODEC =
      Codec.of(
          (writer, result) -> writer.writeNullable(result.orElse(null), PRESENT_CODEC::write),
          reader -> Optional.ofNullable(reader.readNullable(PRESENT_CODEC::read)));

  static ForwardedResult fromResponse(
      SearchResponse response, SearchTrace trace, int coordinatedRate, int excessLossPercent) {
    return new ForwardedResult(
        Longs.toArray(response.statistics().getFirst().values()),
        response.shardCount(),
        response.totalHits(),
        response.maxScore(),
        Lists.transform(response.hits(), SearchResponse.Hit::rank),
        Lists.transform(response.hits(), SearchResponse.Hit::document),
        trace,
        coordinatedRate,
        excessLossPercent);
  }

  SearchResponse toResponse(
      IndexMetadata index, SearchCompiler.IndexSearch search, SearchTrace shownTrace) {
    List<SearchResponse.Hit> responseHits = new ArrayList<>(hits.size());
    for (int i = 0; i < hits.size(); i++) {
      responseHits.add(
          new SearchResponse.Hit(
              index.name(), index.getPrimaryTerm(), hits.get(i), documents.get(i)));
    }
    String aliasFilter = search.aliasFilter();
    return new SearchResponse(
        List.of(index),
        List.of(
            new UsedStatistics(
                index.id(), search.compiled().getStatisticsKeys(), Longs.asList(statistics))),
        aliasFilter == null ? Map.of() : Map.of(index.id(), aliasFilter),
        shardCount,
        totalHits,
        maxScore,
        responseHits,
        /* aggregations= */ List.of(),
        /* aggregatedHits= */ Map.of(),
        shownTrace,
        /* suggestions= */ Map.of());
  }

  long estimateMemoryBytes() {
    long byteCount = QueryReply.sumMemoryBytes(documents);
    for (RankedHit hit : hits) {
      byteCount += hit.estimateMemoryBytes();
    }
    return byteCount;
  }
}
