package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.util.List;

/** The messages of the two phases of a search. */
final class QueryMessages {
  static final MessageType<ReadRequest<QueryRequest>, ReadResponse<QueryReply>> QUERY =
      ReadMessages.createReadType(
          "search.query", Lane.INTERACTIVE, QueryRequest.CODEC, QueryReply.CODEC);

  /** The response has one document for each hit, in order. */
  static final MessageType<FetchRequest, List<FetchedDocument>> FETCH =
      new MessageType<>("search.fetch", FetchRequest.CODEC, QueryReply.DOCUMENTS_CODEC);

  /** Asks for the documents of {@code hits} from the snapshots that a query has pinned (I5). */
  record FetchRequest(long queryRequestId, long executionId, List<RankedHit> hits) {
    static final Codec<FetchRequest> CODEC =
        Codec.of(
            (writer, request) ->
                writer
                    .writeLong(request.queryRequestId)
                    .writeLong(request.executionId)
                    .writeList(request.hits, RankedHit.CODEC::write),
            reader ->
                new FetchRequest(
                    reader.readLong(), reader.readLong(), reader.readList(RankedHit.CODEC::read)));
  }

  private QueryMessages() {}
}
