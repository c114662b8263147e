package com.kavra.search.cluster.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.cluster.search.protocol.ItemOutcome;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.cluster.search.query.SearchReplay.RecordedSearch;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Sends recorded searches to one replica, one message at a time, and discards the results. Futures
 * order its steps.
 */
final class ReplaySender {
  private static final int MAX_FETCHED_HIT_COUNT = 4;

  /** One message in this many is a single query with its fetch, even if frames are sent. */
  private static final int SINGLE_QUERY_PERIOD = 3;

  private final SearchEnvironment environment;
  private final Transport transport;
  private final ReadDispatcher dispatcher;
  private final NodeId node;
  private final ShardTarget target;
  private final Iterator<RecordedSearch> searches;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final long deadlineNanos;
  private final int frameItemCount;
  private long messageCount;

  /**
   * Sends no frame if {@code frameItemCount} is 0. Otherwise the searches must have one schema
   * epoch.
   */
  ReplaySender(
      SearchEnvironment environment,
      ReadDispatcher dispatcher,
      NodeId node,
      ShardTarget target,
      Iterator<RecordedSearch> searches,
      int frameItemCount) {
    this.environment = environment;
    this.dispatcher = dispatcher;
    this.node = node;
    this.target = target;
    this.searches = searches;
    this.frameItemCount = frameItemCount;
    transport = environment.transport();
    deadlineNanos = environment.executor().getMonotonicNanos() + SearchReplay.TIME_LIMIT.toNanos();
  }

  /** Completes normally after the last search, at the first failure, or at the time limit. */
  CompletableFuture<Void> start() {
    sendNextMessage();
    return completion;
  }

  private void sendNextMessage() {
    if (!searches.hasNext() || !getTimeout().isPositive()) {
      completion.complete(null);
      return;
    }
    boolean sendsFrame = frameItemCount > 0 && ++messageCount % SINGLE_QUERY_PERIOD != 0;
    var _ =
        (sendsFrame ? sendFrame() : sendQuery())
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    sendNextMessage();
                  } else {
                    completion.complete(null);
                  }
                },
                environment.executor());
  }

  private CompletableFuture<?> sendQuery() {
    RecordedSearch search = searches.next();
    return sendRead(QueryMessages.QUERY, search, search.request(), this::fetchTopHits);
  }

  private CompletableFuture<?> sendFrame() {
    List<RecordedSearch> members = ImmutableList.copyOf(Iterators.limit(searches, frameItemCount));
    // The items have no shape, so that their cold costs do not become those of clients' searches.
    List<Frame.Item<QueryRequest>> items =
        members.stream()
            .map(it -> new Frame.Item<>(dispatcher.createRequestId(), /* shape= */ 0, it.request()))
            .toList();
    return sendRead(
        QueryMessages.FRAME, members.getFirst(), new Frame<>(items), this::awaitDeferredItems);
  }

  /** {@code followUp} gets the request id and the reply, if that has pinned its snapshot. */
  private <Q, R> CompletableFuture<?> sendRead(
      MessageType<ReadRequest<Q>, ReadResponse<R>> type,
      RecordedSearch search,
      Q body,
      BiFunction<Long, R, CompletableFuture<?>> followUp) {
    long requestId = dispatcher.createRequestId();
    ReadRequest<Q> request =
        new ReadRequest<>(
            requestId,
            /* searchId= */ requestId,
            search.indexId(),
            search.schemaEpoch(),
            /* toleratesNextEpoch= */ false,
            /* newestGeneration= */ Integer.MAX_VALUE,
            getTimeout().toMillis(),
            /* hasCredit= */ false,
            /* isLaterRound= */ false,
            List.of(target),
            /* releasedIds= */ List.of(),
            body);
    return transport
        .send(node, type, recodeIfLocal(type.requestCodec(), request), getTimeout())
        .thenCompose(
            response -> {
              R reply = recodeIfLocal(type.responseCodec(), response).body();
              return reply == null || !response.pinned()
                  ? completedFuture(null)
                  : followUp
                      .apply(requestId, reply)
                      .handle((_, _) -> requestId)
                      .thenAccept(
                          id -> transport.sendOneWay(node, ReadMessages.RELEASE, List.of(id)));
            });
  }

  /** A message to this node is not encoded, which would leave its codec cold. */
  private <T> T recodeIfLocal(Codec<T> codec, T message) {
    return node.equals(transport.getLocalNodeId()) ? codec.decode(codec.encode(message)) : message;
  }

  private CompletableFuture<?> fetchTopHits(long requestId, QueryReply reply) {
    List<RankedHit> hits =
        reply.result().result().hits().stream().limit(MAX_FETCHED_HIT_COUNT).toList();
    return transport.send(
        node,
        QueryMessages.FETCH,
        new QueryMessages.FollowUp<>(requestId, reply.executionId(), hits),
        getTimeout());
  }

  /** The slow items are those that fill caches, so the release must not cancel them. */
  private CompletableFuture<?> awaitDeferredItems(
      long requestId, List<ItemOutcome<QueryReply>> outcomes) {
    List<CompletableFuture<QueryReply>> replies = new ArrayList<>();
    for (int index = 0; index < outcomes.size(); index++) {
      if (outcomes.get(index) instanceof ItemOutcome.Deferred<QueryReply>(long executionId)) {
        replies.add(
            transport.send(
                node,
                QueryMessages.DEFERRED_ITEM,
                new QueryMessages.FollowUp<>(
                    Frame.computeItemRequestId(requestId, index), executionId, true),
                getTimeout()));
      }
    }
    return Futures.collectAll(replies);
  }

  private Duration getTimeout() {
    return Duration.ofNanos(
        Math.max(0, deadlineNanos - environment.executor().getMonotonicNanos()));
  }
}
