package com.kavra.search.benchmark.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.benchmark.check.Check;
import com.kavra.search.benchmark.check.Probe;
import com.kavra.search.benchmark.check.ResponseChecker;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.cluster.search.protocol.ReadTiming;
import com.kavra.search.cluster.search.query.PartialResult;
import com.kavra.search.cluster.search.query.QueryLimits;
import com.kavra.search.cluster.search.query.QueryMessages;
import com.kavra.search.cluster.search.query.QueryReply;
import com.kavra.search.cluster.search.query.QueryRequest;
import com.kavra.search.cluster.search.query.SearchedIndex;
import com.kavra.search.engine.search.CompactSearch;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Sends the messages that one coordinator sends to one of an index's shards for a search. Ids are
 * hashed, so each rank of the merged page is this shard's with equal probability; drawing those
 * ranks decides whether the result is extended, and how many hits are fetched. Only a query of a
 * replica that is behind is retried. Confined to the I/O thread of its transport.
 */
final class SubRequestSender {
  private static final Duration LEASE = Duration.ofSeconds(2);

  /** The hits of one search in this many are checked. */
  private static final int CHECK_PERIOD = 16;

  private final TrafficContext context;
  private final RemoteShard shard;
  private final Transport transport;
  private final Executor executor;
  private final SplittableRandom random;
  private final ReplyChecker checker;
  private List<Long> releasedIds = new ArrayList<>();
  private long nextRequestId;

  /** {@code executor} runs the steps that send a message, on the transport's thread. */
  SubRequestSender(TrafficContext context, Transport transport, Executor executor, long seed) {
    this.context = context;
    this.transport = transport;
    this.executor = executor;
    shard = context.shard();
    random = new SplittableRandom(seed);
    checker =
        new ReplyChecker(new ResponseChecker(context.state().getListings(), context.checks()));
    nextRequestId = random.nextLong();
  }

  void sendSearch(Search search, long arrivalNanos) {
    int rankCount = 0;
    for (int rank = 0; rank < search.size(); rank++) {
      rankCount += random.nextInt(context.getCorpus().shareCount()) == 0 ? 1 : 0;
    }
    Exchange exchange = new Exchange(search, rankCount);
    LatencyRecorder recorder = context.recorder();
    exchange.start(
        timing -> {
          recorder.recordDuration(Stage.QUERY, System.nanoTime() - arrivalNanos);
          recorder.recordDuration(Stage.BARRIER, timing.barrierNanos());
          recorder.recordDuration(Stage.QUEUE, timing.queueNanos());
          recorder.recordDuration(Stage.EXECUTION, timing.executionNanos());
        },
        (result, documents) -> {
          recorder.recordDuration(Stage.SUB_REQUEST, System.nanoTime() - arrivalNanos);
          if (random.nextInt(CHECK_PERIOD) == 0) {
            checker.checkReply(search, result, documents);
          }
        });
  }

  /** {@code isConclusive} is false once a later write could explain another answer. */
  void sendProbe(Probe probe, BooleanSupplier isConclusive) {
    new Exchange(probe.search(), probe.search().size())
        .start(
            _ -> {},
            (result, documents) ->
                checker
                    .checkReply(probe.search(), result, documents)
                    .filter(_ -> isConclusive.getAsBoolean())
                    .ifPresent(
                        response ->
                            probe.checkHits(
                                response.hits(), Check.READ_AFTER_WRITE, context.checks())));
  }

  /** A query and its follow-ups. */
  private final class Exchange {
    private final long deadlineNanos = System.nanoTime() + ReadMessages.DEFAULT_TIMEOUT.toNanos();
    private final byte[] json;
    private final int rankCount;
    private long requestId;

    /** {@code rankCount} is the number of hits of the page that come from this shard. */
    Exchange(Search search, int rankCount) {
      this.json = search.toJson().getBytes(UTF_8);
      this.rankCount = rankCount;
    }

    void start(
        Consumer<ReadTiming> queryListener,
        BiConsumer<QueryResult, List<FetchedDocument>> pageListener) {
      CompletableFuture<SearchedIndex> compilation = shard.compileSearch(json);
      compilation
          .thenComposeAsync(this::sendUntilCaughtUp, executor)
          .thenCompose(
              response -> {
                QueryReply reply = response.body();
                if (reply == null || !response.isComplete()) {
                  throw new KavraException(
                      ErrorType.UNAVAILABLE, response.status() + " " + response.covers());
                }
                queryListener.accept(response.timing());
                return completePage(reply, pageListener)
                    .whenComplete(
                        (_, _) -> {
                          if (response.pinned()) {
                            releasedIds.add(requestId);
                          }
                        });
              })
          .exceptionally(
              failure -> {
                context.recorder().recordFailure("search", failure);
                return null;
              });
    }

    /** The replica's read barrier spaces the attempts. */
    private CompletableFuture<ReadResponse<QueryReply>> sendUntilCaughtUp(SearchedIndex index) {
      requestId = nextRequestId++;
      return sendQuery(index)
          .thenCompose(
              response ->
                  response.status() == ReadResponse.Status.ANSWERED
                          && !response.isComplete()
                          && System.nanoTime() - deadlineNanos < 0
                      ? completedFuture(index).thenComposeAsync(this::sendUntilCaughtUp, executor)
                      : completedFuture(response));
    }

    private CompletableFuture<ReadResponse<QueryReply>> sendQuery(SearchedIndex index) {
      QueryRequest query =
          new QueryRequest(
              json,
              /* nowMillis= */ 0,
              index.compiled().getFallbackFields(),
              index.statistics().values(),
              index.isExpensive() ? SearchClass.EXPENSIVE : SearchClass.SIMPLE,
              index.computeCostClass(),
              new QueryLimits(
                  index.documentCount(),
                  null,
                  TermsSelection.computeBucketLimit(context.getCorpus().shareCount()),
                  QueryLimits.FetchMode.NONE,
                  null),
              LEASE.toMillis(),
              index.compiled(),
              () -> Optional.ofNullable(CompactSearch.encodeSearch(index.compiled())));
      ReadRequest<QueryRequest> request =
          new ReadRequest<>(
              requestId,
              /* searchId= */ requestId,
              shard.getIndex().id(),
              shard.getIndex().schema().epoch(),
              /* toleratesNextEpoch= */ false,
              index.plan().newestGeneration(),
              ReadMessages.DEFAULT_TIMEOUT.toMillis(),
              /* toleratesQueueing= */ false,
              /* isLaterRound= */ false,
              List.of(shard.getTarget()),
              releasedIds,
              query);
      releasedIds = new ArrayList<>();
      return transport.send(
          shard.getNode().id(), QueryMessages.QUERY, request, ReadMessages.DEFAULT_TIMEOUT);
    }

    private CompletableFuture<Void> completePage(
        QueryReply reply, BiConsumer<QueryResult, List<FetchedDocument>> pageListener) {
      PartialResult first = reply.result();
      boolean mayLackHits = first.cutoff() != null && rankCount >= first.result().hits().size();
      CompletableFuture<PartialResult> extension =
          mayLackHits
              ? sendFollowUp(
                  reply,
                  QueryMessages.EXTEND,
                  new QueryMessages.Extension(/* needsHits= */ true, null, /* needsCount= */ false))
              : completedFuture(first);
      return extension
          .thenApply(extended -> extended.result().withHitCountOf(first.result()))
          .thenCompose(
              result ->
                  fetchDocuments(reply, result.hits())
                      .thenAccept(documents -> pageListener.accept(result, documents)));
    }

    private CompletableFuture<List<FetchedDocument>> fetchDocuments(
        QueryReply reply, List<RankedHit> hits) {
      List<RankedHit> page = hits.subList(0, Math.min(rankCount, hits.size()));
      return page.isEmpty()
          ? completedFuture(List.of())
          : sendFollowUp(reply, QueryMessages.FETCH, page);
    }

    private <B, R> CompletableFuture<R> sendFollowUp(
        QueryReply reply, MessageType<QueryMessages.FollowUp<B>, R> type, B body) {
      return completedFuture(new QueryMessages.FollowUp<>(requestId, reply.executionId(), body))
          .thenComposeAsync(
              message ->
                  transport.send(shard.getNode().id(), type, message, ReadMessages.DEFAULT_TIMEOUT),
              executor);
    }
  }
}
