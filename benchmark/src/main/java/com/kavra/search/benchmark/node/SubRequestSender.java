package com.kavra.search.benchmark.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.benchmark.check.Check;
import com.kavra.search.benchmark.check.Probe;
import com.kavra.search.benchmark.check.ResponseChecker;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.cluster.search.protocol.ItemOutcome;
import com.kavra.search.cluster.search.protocol.ReadMessages;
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
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Sends the messages that one coordinator sends to one of an index's shards for a search. Ids are
 * hashed, so each rank of the merged page is this shard's with equal probability; drawing those
 * ranks decides whether the result is extended, and how many hits are fetched. Every guess of the
 * statistics is taken to be right. Confined to the I/O thread of its transport.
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
  private final FrameSender frames;

  /** {@code executor} runs the steps that send a message, on the transport's thread. */
  SubRequestSender(TrafficContext context, Transport transport, Executor executor, long seed) {
    this.context = context;
    this.transport = transport;
    this.executor = executor;
    shard = context.shard();
    random = new SplittableRandom(seed);
    checker =
        new ReplyChecker(new ResponseChecker(context.state().getListings(), context.checks()));
    frames = new FrameSender(shard, transport, context.getCorpus().shareCount(), random.nextLong());
  }

  void sendDueFrames() {
    frames.sendDueFrames();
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
      shard
          .compileSearch(json)
          .thenComposeAsync(
              index ->
                  frames.addItem(
                      createQuery(index),
                      itemReply -> {
                        requestId = itemReply.requestId();
                        return awaitReply(itemReply.outcome(), queryListener)
                            .thenCompose(reply -> completePage(reply, pageListener));
                      }),
              executor)
          .exceptionally(
              failure -> {
                context.recorder().recordFailure("search", failure);
                return null;
              });
    }

    private CompletableFuture<QueryReply> awaitReply(
        ItemOutcome<QueryReply> outcome, Consumer<ReadTiming> queryListener) {
      return switch (outcome) {
        case ItemOutcome.Answered<QueryReply> answered -> {
          queryListener.accept(answered.timing());
          yield completedFuture(answered.body());
        }
        case ItemOutcome.Deferred<QueryReply> deferred ->
            sendFollowUp(deferred.executionId(), QueryMessages.DEFERRED_ITEM, true)
                .whenComplete((_, _) -> queryListener.accept(ReadTiming.NONE));
        case ItemOutcome.Failed<QueryReply> failed ->
            CompletableFuture.failedFuture(failed.failure());
      };
    }

    private QueryRequest createQuery(SearchedIndex index) {
      QueryLimits limits =
          new QueryLimits(
              index.documentCount(),
              null,
              TermsSelection.computeBucketLimit(context.getCorpus().shareCount()),
              QueryLimits.FetchMode.CANDIDATES,
              null);
      Optional<byte[]> compactSearch =
          Optional.ofNullable(CompactSearch.encodeSearch(index.compiled()));
      return new QueryRequest(
          json,
          System.currentTimeMillis(),
          index.compiled().getFallbackFields(),
          index.statistics().values(),
          index.isExpensive() ? SearchClass.EXPENSIVE : SearchClass.SIMPLE,
          index.computeCostClass(),
          index.isGuessed() ? limits.withCounts() : limits,
          LEASE.toMillis(),
          index.compiled(),
          () -> compactSearch);
    }

    private CompletableFuture<Void> completePage(
        QueryReply reply, BiConsumer<QueryResult, List<FetchedDocument>> pageListener) {
      PartialResult first = reply.result();
      boolean mayLackHits = first.cutoff() != null && rankCount >= first.result().hits().size();
      CompletableFuture<PartialResult> extension =
          mayLackHits
              ? sendFollowUp(
                  reply.executionId(),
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
      List<FetchedDocument> documents = reply.documents();
      if (page.size() <= documents.size()) {
        return completedFuture(documents.subList(0, page.size()));
      }
      return sendFollowUp(
              reply.executionId(), QueryMessages.FETCH, page.subList(documents.size(), page.size()))
          .thenApply(fetched -> Stream.concat(documents.stream(), fetched.stream()).toList());
    }

    private <B, R> CompletableFuture<R> sendFollowUp(
        long executionId, MessageType<QueryMessages.FollowUp<B>, R> type, B body) {
      return completedFuture(new QueryMessages.FollowUp<>(requestId, executionId, body))
          .thenComposeAsync(
              message ->
                  transport.send(shard.getNode().id(), type, message, ReadMessages.DEFAULT_TIMEOUT),
              executor);
    }
  }
}
