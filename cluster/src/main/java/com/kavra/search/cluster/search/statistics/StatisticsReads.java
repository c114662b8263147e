package com.kavra.search.cluster.search.statistics;

import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadOperation;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.protocol.PointInTimeRequest;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.cluster.search.serving.ActiveRead;
import com.kavra.search.cluster.search.serving.ReadHandler;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.cluster.search.serving.ViewSource;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;

/**
 * Both sides of the two reads that count live documents: the keys of one search, and every key of
 * an index. They have exact cover like any search, so their sums do not depend on placement, and
 * they agree with each other. Thread-safe.
 */
final class StatisticsReads {
  private static final Codec<List<StatisticsKey>> KEYS_CODEC =
      Codec.of(
          (writer, keys) -> writer.writeList(keys, StatisticsKey.CODEC::write),
          reader -> reader.readList(StatisticsKey.CODEC::read));
  private static final MessageType<ReadRequest<List<StatisticsKey>>, ReadResponse<CountTable>>
      COUNT_KEYS =
          ReadMessages.createReadType(
              "statistics.count_keys", Lane.INTERACTIVE, KEYS_CODEC, CountTable.CODEC);

  private static final MessageType<
          PointInTimeRequest<List<StatisticsKey>>, ReadResponse<CountTable>>
      POINT_IN_TIME_COUNT_KEYS =
          PointInTimeRequest.createType("point_in_time.count_keys", COUNT_KEYS);

  private static final MessageType<ReadRequest<List<StatisticsKey>>, ReadResponse<CountReply>>
      COUNT_KEYS_WITH_PROGRESS =
          ReadMessages.createReadType(
              "statistics.count_keys_with_progress",
              Lane.INTERACTIVE,
              KEYS_CODEC,
              Codec.of(
                  (writer, reply) ->
                      CountTable.CODEC.write(
                          writer.writeList(reply.shards, ShardProgress.CODEC::write), reply.table),
                  reader ->
                      new CountReply(
                          reader.readList(ShardProgress.CODEC::read),
                          CountTable.CODEC.read(reader))));
  private static final MessageType<ReadRequest<Summarize>, ReadResponse<CorpusSummary>> SUMMARIZE =
      ReadMessages.createReadType(
          "statistics.summarize", Lane.BULK, Codec.ofRecord(Summarize.class), CorpusSummary.CODEC);

  private static final MessageType<ReadRequest<ReadProgress>, ReadResponse<List<ShardProgress>>>
      READ_PROGRESS =
          ReadMessages.createReadType(
              "statistics.read_progress",
              Lane.INTERACTIVE,
              Codec.of((_, _) -> {}, _ -> new ReadProgress()),
              Codec.of(
                  (writer, shards) -> writer.writeList(shards, ShardProgress.CODEC::write),
                  reader -> reader.readList(ShardProgress.CODEC::read)));

  /** Bounds the memory of the node that receives the summaries of all shards. */
  private static final long MAX_BYTES_PER_READ = Runtime.getRuntime().maxMemory() / 16;

  private static final int MAX_SHARDS_PER_READ = 16;

  /** A scan that slept for longer could outlast its timeout, and start again for ever. */
  private static final long MAX_PACED_NANOS = ReadMessages.MAX_TIMEOUT.dividedBy(4).toNanos();

  /**
   * Asks for a table of at most {@code maxBytes}.
   *
   * @param isPaced whether the scan sleeps while searches queue, because an older version still
   *     serves
   */
  record Summarize(long maxBytes, boolean isPaced) {}

  record ReadProgress() {}

  record CountReply(List<ShardProgress> shards, CountTable table) {}

  /** The exact values of some keys, and the state in which they were counted. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record CountedValues(long[] values, CorpusState state) {}

  private final ReadDispatcher dispatcher;
  private final SnapshotSearcher searcher;
  private final Scheduler scheduler;
  private final Executor backgroundExecutor;
  private final SerialExecutor executor;
  private final LongAdder countRoundCount = new LongAdder();

  StatisticsReads(
      ReadDispatcher dispatcher,
      ReadServer server,
      SnapshotSearcher searcher,
      Scheduler scheduler,
      SerialExecutor executor) {
    this.dispatcher = dispatcher;
    this.searcher = searcher;
    this.scheduler = scheduler;
    this.backgroundExecutor = scheduler.getBackgroundExecutor();
    this.executor = executor;
    server.register(COUNT_KEYS, new CountKeysHandler());
    server.register(COUNT_KEYS_WITH_PROGRESS, new CountWithProgressHandler());
    server.register(SUMMARIZE, new SummarizeHandler());
    server.register(READ_PROGRESS, new ProgressHandler());
  }

  void registerPointsInTime(ReadServer server, ViewSource source) {
    server.registerPointInTime(POINT_IN_TIME_COUNT_KEYS, source, new CountKeysHandler());
  }

  /** Returns the exact value of each of {@code keys} over the partitions of {@code plan}. */
  CompletableFuture<long[]> countKeys(ReadScope scope, ReadPlan plan, List<StatisticsKey> keys) {
    if (plan.pointInTime() == null) {
      countRoundCount.increment();
    }
    return countTable(scope, plan, keys)
        .thenCompose(table -> KeyLookup.lookUpValues(scope, keys, table::getValue));
  }

  /** Like {@link #countKeys}, outside a point in time. Requires feature version 5. */
  CompletableFuture<CountedValues> countKeysWithProgress(
      ReadScope scope, ReadPlan plan, List<StatisticsKey> keys) {
    countRoundCount.increment();
    return scope
        .readPartitions(
            plan,
            new ReadOperation<>(
                COUNT_KEYS_WITH_PROGRESS, StatisticsKey.hashTexts(keys), _ -> 0, _ -> keys))
        .thenCompose(
            replies -> {
              CorpusState state =
                  CorpusState.of(
                      replies.stream().flatMap(reply -> reply.body().shards.stream()).toList());
              return TableSum.addTables(
                      replies.stream().map(reply -> reply.body().table).toList(), scope::submitTask)
                  .thenCompose(table -> KeyLookup.lookUpValues(scope, keys, table::getValue))
                  .thenApply(values -> new CountedValues(values, state));
            });
  }

  /** Returns how often the keys of a search were counted outside a point in time. */
  long getCountRoundCount() {
    return countRoundCount.sum();
  }

  /** Like {@link #countKeys}, and keeps the terms of fuzzy keys. */
  CompletableFuture<CountTable> countTable(
      ReadScope scope, ReadPlan plan, List<StatisticsKey> keys) {
    return scope
        .readPartitions(
            plan,
            new ReadOperation<>(
                COUNT_KEYS, POINT_IN_TIME_COUNT_KEYS, ReadOperation.NO_AFFINITY, _ -> 0, _ -> keys))
        .thenCompose(
            replies ->
                TableSum.addTables(
                    replies.stream().map(NodeReply::body).toList(), scope::submitTask));
  }

  /**
   * Returns the progress of the shards of {@code plan}, which includes every acknowledged write.
   */
  CompletableFuture<List<ShardProgress>> readProgress(ReadPlan plan) {
    return dispatcher.runRead(
        ReadMessages.DEFAULT_TIMEOUT,
        (scope, _) ->
            scope
                .readPartitions(plan, new ReadOperation<>(READ_PROGRESS, _ -> new ReadProgress()))
                .thenApply(
                    replies -> replies.stream().flatMap(reply -> reply.body().stream()).toList()));
  }

  /** Returns the summary of the partitions of {@code plan}, reading a few shards at a time. */
  CompletableFuture<CorpusSummary> summarize(ReadPlan plan, boolean isPaced) {
    Summarize request = new Summarize(CorpusSummary.MAX_TABLE_BYTES, isPaced);
    return addSummaries(
        request, plan, plan.routes(), CorpusSummary.EMPTY, CorpusSummary.MAX_TABLE_BYTES);
  }

  /** Adds {@code routes} to {@code subtotal}, expecting at most {@code shardBytes} from each. */
  private CompletableFuture<CorpusSummary> addSummaries(
      Summarize request,
      ReadPlan plan,
      List<ReadPlan.Route> routes,
      CorpusSummary subtotal,
      long shardBytes) {
    if (routes.isEmpty()) {
      return CompletableFuture.completedFuture(subtotal);
    }
    int routeCount =
        Math.clamp(
            MAX_BYTES_PER_READ / shardBytes, 1, Math.min(routes.size(), MAX_SHARDS_PER_READ));
    return summarizeRoutes(request, plan, routes.subList(0, routeCount))
        .thenApplyAsync(
            replies -> replies.stream().map(NodeReply::body).reduce(subtotal, CorpusSummary::add),
            backgroundExecutor)
        .thenComposeAsync(
            sum ->
                addSummaries(
                    request,
                    plan,
                    routes.subList(routeCount, routes.size()),
                    sum,
                    Math.max(sum.counts().getMemoryBytes(), CorpusSummary.MAX_TABLE_BYTES / 4)),
            executor);
  }

  private CompletableFuture<List<NodeReply<CorpusSummary>>> summarizeRoutes(
      Summarize request, ReadPlan plan, List<ReadPlan.Route> routes) {
    return dispatcher.runRead(
        ReadMessages.MAX_TIMEOUT,
        (scope, map) -> {
          IndexMetadata index = map.findIndex(plan.index().id());
          if (index == null) {
            throw IndexNameResolver.createNotFoundException(plan.index().name());
          }
          scope.markExpensive();
          return scope.readPartitions(
              new ReadPlan(index, plan.newestGeneration(), routes),
              new ReadOperation<>(SUMMARIZE, _ -> request));
        });
  }

  private final class CountKeysHandler implements ReadHandler<List<StatisticsKey>, CountTable> {
    @Override
    public boolean precedesQuery() {
      return true;
    }

    @Override
    public int computeShape(List<StatisticsKey> keys) {
      return keys.stream().mapToInt(key -> key.kind().name().hashCode()).sum();
    }

    @Override
    public CompletableFuture<CountTable> executeRead(ActiveRead read, List<StatisticsKey> keys) {
      return read.submitTaskForEachView(
              SearchClass.SIMPLE,
              viewIndex -> {
                ShardView view = read.getViews().get(viewIndex);
                return searcher.startStatistics(
                    keys, view.snapshot().engine(), view.getPartitionFilter());
              })
          .thenCompose(
              tables ->
                  TableSum.addTables(
                      tables,
                      sum ->
                          read.submitTask(
                              read.getViews().getFirst(), SearchClass.SIMPLE, () -> sum)));
    }
  }

  private final class CountWithProgressHandler
      implements ReadHandler<List<StatisticsKey>, CountReply> {
    private final CountKeysHandler countHandler = new CountKeysHandler();

    @Override
    public boolean precedesQuery() {
      return true;
    }

    @Override
    public int computeShape(List<StatisticsKey> keys) {
      return countHandler.computeShape(keys);
    }

    @Override
    public CompletableFuture<CountReply> executeRead(ActiveRead read, List<StatisticsKey> keys) {
      List<ShardProgress> shards = ShardProgress.readFromViews(read.getViews());
      return countHandler.executeRead(read, keys).thenApply(table -> new CountReply(shards, table));
    }
  }

  private static final class ProgressHandler
      implements ReadHandler<ReadProgress, List<ShardProgress>> {
    @Override
    public CompletableFuture<List<ShardProgress>> executeRead(
        ActiveRead read, ReadProgress request) {
      return CompletableFuture.completedFuture(ShardProgress.readFromViews(read.getViews()));
    }

    @Override
    public boolean isSheddable(ReadProgress request) {
      return false;
    }
  }

  private final class SummarizeHandler implements ReadHandler<Summarize, CorpusSummary> {
    @Override
    public CompletableFuture<CorpusSummary> executeRead(ActiveRead read, Summarize request) {
      // The reply leaves from the serial executor, since a background thread may not send.
      return CompletableFuture.supplyAsync(() -> summarizeViews(read, request), backgroundExecutor)
          .whenCompleteAsync((_, _) -> {}, executor);
    }

    /** A new version ends the extra round of searches, so it is worth building under overload. */
    @Override
    public boolean isSheddable(Summarize request) {
      return false;
    }

    private CorpusSummary summarizeViews(ActiveRead read, Summarize request) {
      Runnable pacer = scheduler.createBackgroundPacer();
      long startNanos = executor.getMonotonicNanos();
      Runnable stepAction =
          () -> {
            read.checkOpen();
            if (request.isPaced() && executor.getMonotonicNanos() - startNanos < MAX_PACED_NANOS) {
              pacer.run();
            }
          };
      return read.getViews().stream()
          .map(view -> summarizeView(view, request.maxBytes(), stepAction))
          .reduce(CorpusSummary.EMPTY, CorpusSummary::add);
    }

    private CorpusSummary summarizeView(ShardView view, long maxBytes, Runnable stepAction) {
      CountTable.Builder builder = new CountTable.Builder(maxBytes);
      long[] largestFieldDocumentCount = {0};
      searcher.visitStatistics(
          view.snapshot().schema(),
          view.snapshot().engine(),
          view.getPartitionFilter(),
          (key, count) -> {
            stepAction.run();
            builder.addCount(key, count);
            if (key.kind() == StatisticsKey.Kind.DOCUMENT_COUNT) {
              largestFieldDocumentCount[0] = Math.max(largestFieldDocumentCount[0], count);
            }
          });
      CorpusState state = CorpusState.of(ShardProgress.readFromViews(List.of(view)));
      return new CorpusSummary(
          view.wholeShard() ? state.documentCount() : largestFieldDocumentCount[0],
          state.textChangeCounts(),
          builder.build());
    }
  }
}
