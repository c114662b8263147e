package com.kavra.search.cluster.search.statistics;

import com.kavra.search.cluster.search.fanout.NodeReply;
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
import com.kavra.search.model.codec.Codec;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Both sides of the read that counts the keys of one search. It has exact cover like any search, so
 * its sums do not depend on placement. Thread-safe.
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

  /** Answered without a barrier, with the counts of each snapshot. Needs feature version 6. */
  private static final MessageType<
          ReadRequest<List<StatisticsKey>>, ReadResponse<List<ShardCounts>>>
      ESTIMATE_KEYS =
          ReadMessages.createReadType(
              "statistics.estimate_keys",
              Lane.INTERACTIVE,
              KEYS_CODEC,
              Codec.of(
                  (writer, counts) -> writer.writeList(counts, ShardCounts.CODEC::write),
                  reader -> reader.readList(ShardCounts.CODEC::read)));

  record CountReply(List<ShardProgress> shards, CountTable table) {}

  /** The exact values of some keys, and the state in which they were counted. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record CountedValues(long[] values, CorpusState state) {}

  private final SnapshotSearcher searcher;
  private final LongAdder countRoundCount = new LongAdder();

  StatisticsReads(ReadServer server, SnapshotSearcher searcher) {
    this.searcher = searcher;
    server.register(COUNT_KEYS, new CountKeysHandler());
    server.register(COUNT_KEYS_WITH_PROGRESS, new CountWithProgressHandler());
    server.register(ESTIMATE_KEYS, new EstimateHandler());
  }

  void registerPointsInTime(ReadServer server, ViewSource source) {
    server.registerPointInTime(POINT_IN_TIME_COUNT_KEYS, source, new CountKeysHandler());
  }

  /** Returns the exact value of each of {@code keys} over the partitions of {@code plan}. */
  CompletableFuture<long[]> countKeys(ReadScope scope, ReadPlan plan, List<StatisticsKey> keys) {
    return countTable(scope, plan, keys)
        .thenCompose(table -> KeyLookup.lookUpValues(scope, keys, table::getValue));
  }

  /** Like {@link #countKeys}, outside a point in time. */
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

  void recordCountRound() {
    countRoundCount.increment();
  }

  /** Returns the counts of {@code keys} on replicas that may lack the latest writes. */
  CompletableFuture<List<ShardCounts>> estimateKeys(
      ReadScope scope, ReadPlan plan, List<StatisticsKey> keys) {
    countRoundCount.increment();
    return scope
        .readPartitions(plan, new ReadOperation<>(ESTIMATE_KEYS, _ -> keys))
        .thenApply(replies -> replies.stream().flatMap(reply -> reply.body().stream()).toList());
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

  /** What the reads of keys have in common. */
  private interface KeysHandler<R> extends ReadHandler<List<StatisticsKey>, R> {
    @Override
    default boolean precedesQuery() {
      return true;
    }

    @Override
    default int computeShape(List<StatisticsKey> keys) {
      return keys.stream().mapToInt(key -> key.kind().name().hashCode()).sum();
    }
  }

  private final class EstimateHandler implements KeysHandler<List<ShardCounts>> {
    @Override
    public boolean needsBarrier() {
      return false;
    }

    @Override
    public CompletableFuture<List<ShardCounts>> executeRead(
        ActiveRead read, List<StatisticsKey> keys) {
      return read.submitTaskForEachView(
          SearchClass.SIMPLE,
          viewIndex ->
              ShardCounts.startCounting(
                  searcher, keys, read.getViews().get(viewIndex), /* isWholeIndex= */ false));
    }
  }

  private final class CountKeysHandler implements KeysHandler<CountTable> {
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

  private final class CountWithProgressHandler implements KeysHandler<CountReply> {
    private final CountKeysHandler countHandler = new CountKeysHandler();

    @Override
    public CompletableFuture<CountReply> executeRead(ActiveRead read, List<StatisticsKey> keys) {
      List<ShardProgress> shards = ShardProgress.readFromViews(read.getViews());
      return countHandler.executeRead(read, keys).thenApply(table -> new CountReply(shards, table));
    }
  }
}
