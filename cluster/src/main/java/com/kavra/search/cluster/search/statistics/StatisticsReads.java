package com.kavra.search.cluster.search.statistics;

import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.cluster.search.fanout.ReadOperation;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.cluster.search.serving.ActiveRead;
import com.kavra.search.cluster.search.serving.ReadHandler;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.StatisticsKey;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Both sides of the two reads that count live documents: the keys of one search, and every key of
 * an index. They have exact cover like any search, so their sums do not depend on placement, and
 * they agree with each other. Thread-safe.
 */
final class StatisticsReads {
  private static final MessageType<ReadRequest<List<StatisticsKey>>, ReadResponse<long[]>>
      COUNT_KEYS =
          ReadMessages.createReadType(
              "statistics.count_keys",
              Lane.INTERACTIVE,
              Codec.of(
                  (writer, keys) -> writer.writeList(keys, StatisticsKey.CODEC::write),
                  reader -> reader.readList(StatisticsKey.CODEC::read)),
              ReadMessages.COUNTS_CODEC);

  /** The request is the number of terms that the reply may hold. */
  private static final MessageType<ReadRequest<Integer>, ReadResponse<CorpusSummary>> SUMMARIZE =
      ReadMessages.createReadType(
          "statistics.summarize",
          Lane.BULK,
          Codec.of((writer, count) -> writer.writeVarInt(count), reader -> reader.readVarInt()),
          CorpusSummary.CODEC);

  /** Bounds the memory of the node that receives the replies of all shards. */
  private static final int MAX_RECEIVED_TERM_COUNT = 4 * CountTable.MAX_TERM_COUNT;

  private final SnapshotSearcher searcher;
  private final Executor backgroundExecutor;
  private final SerialExecutor executor;

  StatisticsReads(
      ReadServer server,
      SnapshotSearcher searcher,
      Executor backgroundExecutor,
      SerialExecutor executor) {
    this.searcher = searcher;
    this.backgroundExecutor = backgroundExecutor;
    this.executor = executor;
    server.register(COUNT_KEYS, this::serveCountKeys);
    server.register(SUMMARIZE, new SummarizeHandler());
  }

  /** Returns the exact value of each of {@code keys} over the partitions of {@code plan}. */
  CompletableFuture<long[]> countKeys(ReadScope scope, ReadPlan plan, List<StatisticsKey> keys) {
    return scope
        .readPartitions(plan, new ReadOperation<>(COUNT_KEYS, _ -> keys))
        .thenApply(replies -> sumValues(keys, replies.stream().map(NodeReply::body).toList()));
  }

  /** Returns the summary of the partitions of {@code plan}. */
  CompletableFuture<CorpusSummary> summarize(ReadScope scope, ReadPlan plan) {
    scope.markExpensive();
    int maxTermCount =
        Math.min(CountTable.MAX_TERM_COUNT, MAX_RECEIVED_TERM_COUNT / plan.routes().size());
    return scope
        .readPartitions(plan, new ReadOperation<>(SUMMARIZE, _ -> maxTermCount))
        .thenApplyAsync(
            replies ->
                replies.stream()
                    .map(NodeReply::body)
                    .reduce(CorpusSummary.EMPTY, CorpusSummary::add)
                    .dropSingletons(),
            backgroundExecutor)
        .whenCompleteAsync((_, _) -> {}, executor);
  }

  private CompletableFuture<long[]> serveCountKeys(ActiveRead read, List<StatisticsKey> keys) {
    return read.submitTaskForEachView(
            SearchClass.SIMPLE,
            viewIndex -> {
              ShardView view = read.getViews().get(viewIndex);
              return searcher.startStatistics(
                  keys, view.snapshot().engine(), view.getPartitionFilter());
            })
        .thenApply(shardValues -> sumValues(keys, shardValues));
  }

  private static long[] sumValues(List<StatisticsKey> keys, List<long[]> addends) {
    long[] sums = new long[keys.size()];
    for (long[] values : addends) {
      for (int i = 0; i < sums.length; i++) {
        sums[i] += values[i];
      }
    }
    return sums;
  }

  private final class SummarizeHandler implements ReadHandler<Integer, CorpusSummary> {
    @Override
    public CompletableFuture<CorpusSummary> executeRead(ActiveRead read, Integer maxTermCount) {
      // The reply leaves from the serial executor, since a background thread may not send.
      return CompletableFuture.supplyAsync(
              () ->
                  read.getViews().stream()
                      .map(view -> summarizeView(view, maxTermCount))
                      .reduce(CorpusSummary.EMPTY, CorpusSummary::add),
              backgroundExecutor)
          .whenCompleteAsync((_, _) -> {}, executor);
    }

    /** A new version ends the extra round of searches, so it is worth building under overload. */
    @Override
    public boolean isSheddable(Integer maxTermCount) {
      return false;
    }

    private CorpusSummary summarizeView(ShardView view, int maxTermCount) {
      CountTable.Builder builder = new CountTable.Builder(maxTermCount);
      long[] largestFieldDocumentCount = {0};
      searcher.visitStatistics(
          view.snapshot().schema(),
          view.snapshot().engine(),
          view.getPartitionFilter(),
          (key, count) -> {
            builder.addCount(key, count);
            if (key.kind() == StatisticsKey.Kind.DOCUMENT_COUNT) {
              largestFieldDocumentCount[0] = Math.max(largestFieldDocumentCount[0], count);
            }
          });
      ShardProgress progress = ShardProgress.of(view);
      return new CorpusSummary(
          view.wholeShard() ? progress.documentCount() : largestFieldDocumentCount[0],
          Map.of(view.shardId(), progress.textChangeCount()),
          builder.build());
    }
  }
}
