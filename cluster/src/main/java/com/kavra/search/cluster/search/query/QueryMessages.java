package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.cluster.search.protocol.ItemOutcome;
import com.kavra.search.cluster.search.protocol.PointInTimeRequest;
import com.kavra.search.cluster.search.protocol.PreparedRequest;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.engine.search.aggregation.FallbackFields;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The messages of a search: the query, and its follow-ups on the same snapshots (I5). */
public final class QueryMessages {
  public static final MessageType<ReadRequest<QueryRequest>, ReadResponse<QueryReply>> QUERY =
      ReadMessages.createReadType(
          "search.query", Lane.INTERACTIVE, QueryRequest.CODEC, QueryReply.CODEC);

  /** The query of a second wave. */
  public static final MessageType<PreparedRequest<QueryRequest>, ReadResponse<QueryReply>>
      PREPARED_QUERY = ReadMessages.createPreparedType("search.prepared_query", QUERY);

  public static final MessageType<PointInTimeRequest<QueryRequest>, ReadResponse<QueryReply>>
      POINT_IN_TIME_QUERY = PointInTimeRequest.createType("point_in_time.query", QUERY);

  /** The queries of several searches. Needs feature version 6. */
  public static final MessageType<
          ReadRequest<Frame<QueryRequest>>, ReadResponse<List<ItemOutcome<QueryReply>>>>
      FRAME =
          ReadMessages.createFrameType(
              "search.frame", QueryRequest.ITEM_CODEC, ItemReplyCodec::new);

  /**
   * Waits for the result of a {@linkplain ItemOutcome.Deferred deferred} item of a {@link #FRAME}.
   * The body has no content.
   */
  public static final MessageType<FollowUp<Boolean>, QueryReply> DEFERRED_ITEM =
      new MessageType<>(
          "search.deferred_item",
          FollowUp.createCodec(Codec.of((_, _) -> {}, _ -> true)),
          QueryReply.CODEC);

  /**
   * Asks a node to coordinate a search. Without a result, the search is not suitable for that node.
   * A 429 is the answer to the client, and any other error is that node's. Needs feature version 6.
   */
  public static final MessageType<ForwardedSearch, Optional<ForwardedResult>> FORWARD =
      new MessageType<>("search.forward", ForwardedSearch.CODEC, ForwardedResult.CODEC);

  /** Only the requested parts of the response are valid. */
  public static final MessageType<FollowUp<Extension>, PartialResult> EXTEND =
      new MessageType<>(
          "search.extend", FollowUp.createCodec(Extension.CODEC), PartialResult.CODEC);

  /** The response has only the selected aggregation. */
  public static final MessageType<FollowUp<TermsSelection>, QueryResult> AGGREGATE =
      new MessageType<>(
          "search.aggregate",
          Lane.BULK,
          FollowUp.createCodec(TermsSelection.CODEC),
          QueryResult.CODEC);

  /** The response has one document for each hit, in order. */
  public static final MessageType<FollowUp<List<RankedHit>>, List<FetchedDocument>> FETCH =
      new MessageType<>(
          "search.fetch",
          FollowUp.createCodec(
              Codec.of(
                  (writer, hits) -> writer.writeList(hits, RankedHit.CODEC::write),
                  reader -> reader.readList(RankedHit.CODEC::read))),
          QueryReply.DOCUMENTS_CODEC);

  /** The response is that of the {@link GroupSearch}. Needs feature version 6. */
  public static final MessageType<FollowUp<GroupSelection>, QueryResult> SEARCH_GROUPS =
      new MessageType<>(
          "search.groups", FollowUp.createCodec(GroupSelection.CODEC), QueryResult.CODEC);

  /** Like {@link #FETCH}, for hits of {@link #SEARCH_GROUPS}. Needs feature version 6. */
  public static final MessageType<FollowUp<GroupHits>, List<FetchedDocument>> FETCH_GROUP_HITS =
      new MessageType<>(
          "search.fetch_group_hits",
          FollowUp.createCodec(GroupHits.CODEC),
          QueryReply.DOCUMENTS_CODEC);

  /**
   * The response is the result of {@link SnapshotSearcher#startRescore}. Needs feature version 6.
   */
  public static final MessageType<FollowUp<WindowPart>, WindowScores> RESCORE =
      new MessageType<>(
          "search.rescore", FollowUp.createCodec(WindowPart.CODEC), WindowScores.CODEC);

  /** The hits of a rescore stage's window that are in one of a node's snapshots. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record WindowPart(int stageIndex, int viewIndex, long[] addresses) {
    static final Codec<WindowPart> CODEC =
        Codec.of(
            (writer, part) ->
                ReadMessages.COUNTS_CODEC.write(
                    writer.writeVarInt(part.stageIndex).writeVarInt(part.viewIndex),
                    part.addresses),
            reader ->
                new WindowPart(
                    reader.readVarInt(),
                    reader.readVarInt(),
                    ReadMessages.COUNTS_CODEC.read(reader)));
  }

  /** For each query of a rescore stage, the score of each hit of a {@link WindowPart}. */
  public record WindowScores(List<float[]> rows) {
    static final Codec<WindowScores> CODEC =
        Codec.of(
            (writer, scores) ->
                writer.writeList(
                    scores.rows,
                    (_, row) -> {
                      ByteBuffer bytes =
                          ByteBuffer.allocate(Float.BYTES * row.length)
                              .order(ByteOrder.LITTLE_ENDIAN);
                      bytes.asFloatBuffer().put(row);
                      writer.writeByteArray(bytes.array());
                    }),
            reader ->
                new WindowScores(
                    reader.readList(
                        _ -> {
                          byte[] bytes = reader.readByteArray();
                          float[] row = new float[bytes.length / Float.BYTES];
                          ByteBuffer.wrap(bytes)
                              .order(ByteOrder.LITTLE_ENDIAN)
                              .asFloatBuffer()
                              .get(row);
                          return row;
                        })));

    long estimateMemoryBytes() {
      return rows.stream().mapToLong(row -> (long) Float.BYTES * row.length).sum();
    }
  }

  /** The collapsed groups of a page, and the fallback fields of their {@link GroupSearch}. */
  public record GroupSelection(List<SortValue> keys, FallbackFields fallbackFields) {
    static final Codec<GroupSelection> CODEC =
        Codec.of(
            (writer, groups) ->
                FallbackFields.CODEC.write(
                    writer.writeList(groups.keys, SortValue.CODEC::write), groups.fallbackFields),
            reader ->
                new GroupSelection(
                    reader.readList(SortValue.CODEC::read), FallbackFields.CODEC.read(reader)));
  }

  /** The inner hits to fetch, which the search for {@code groups} has found. */
  public record GroupHits(GroupSelection groups, List<RankedHit> hits) {
    static final Codec<GroupHits> CODEC =
        Codec.of(
            (writer, request) -> {
              GroupSelection.CODEC.write(writer, request.groups);
              writer.writeList(request.hits, RankedHit.CODEC::write);
            },
            reader ->
                new GroupHits(
                    GroupSelection.CODEC.read(reader), reader.readList(RankedHit.CODEC::read)));
  }

  /** Addresses {@code body} to the snapshots that one execution of a query has pinned. */
  public record FollowUp<B>(long queryRequestId, long executionId, B body) {
    static <B> Codec<FollowUp<B>> createCodec(Codec<B> bodyCodec) {
      return Codec.of(
          (writer, request) ->
              bodyCodec.write(
                  writer.writeLong(request.queryRequestId).writeLong(request.executionId),
                  request.body),
          reader -> new FollowUp<>(reader.readLong(), reader.readLong(), bodyCodec.read(reader)));
    }
  }

  /**
   * Asks for what the {@link QueryLimits} of a query left out.
   *
   * @param needsHits whether to return the first {@code from + size} hits, up to {@code threshold}
   * @param needsCount whether to count up to the request's whole limit
   */
  public record Extension(boolean needsHits, @Nullable RankedHit threshold, boolean needsCount) {
    static final Codec<Extension> CODEC =
        Codec.of(
            (writer, extension) ->
                writer
                    .writeBoolean(extension.needsHits)
                    .writeNullable(extension.threshold, RankedHit.CODEC::write)
                    .writeBoolean(extension.needsCount),
            reader ->
                new Extension(
                    reader.readBoolean(),
                    reader.readNullable(RankedHit.CODEC::read),
                    reader.readBoolean()));
  }

  private QueryMessages() {}
}
