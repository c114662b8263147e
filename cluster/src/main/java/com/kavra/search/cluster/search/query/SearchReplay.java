package com.kavra.search.cluster.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.cluster.search.protocol.PartitionSet;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.cluster.search.serving.ActiveRead;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * Remembers the last simple searches that this node served, and sends them to the target of a move
 * before the cutover. They are ordinary sub-requests whose results are discarded, so they fill the
 * caches of the imported segments and make a new process compile the whole read path. Thread-safe.
 * See journal/cutover.md.
 */
public final class SearchReplay {
  private static final int CAPACITY = 2048;
  private static final int MAX_JSON_BYTES = 1024;

  /** Field patterns and synonyms give a short search a large plan. */
  private static final int MAX_PLAN_BYTES = 2048;

  static final Duration TIME_LIMIT = Duration.ofSeconds(15);

  /** From this rate of the source on, a new shard gets at least {@link #MIN_BUSY_SEARCH_COUNT}. */
  private static final double MIN_BUSY_SEARCHES_PER_SECOND = 50;

  /** Twice the calls after which the JVM optimizes a method. */
  private static final int MIN_BUSY_SEARCH_COUNT = 10_000;

  /** The replay to a new shard has the searches that its replica will serve in this time. */
  private static final int REPLAYED_SECONDS = 5;

  /** The first searches of a large segment start builds in the background, which take seconds. */
  private static final long IMPORTED_BYTES_PER_SEARCH = 128 << 10;

  /** A frame has the searches that the source serves in this time. */
  private static final double FRAME_SECONDS = 0.008;

  private static final int MIN_FRAME_ITEM_COUNT = 3;

  /** Bounds the search of the ring for an index that has few of its entries. */
  private static final int MAX_PASS_COUNT = 256;

  /**
   * The first partition of this size that a shard imports gets every recorded search, to fill its
   * caches.
   */
  private static final long LARGE_PARTITION_BYTES = 64 << 20;

  /** A new shard that imports this many partitions gets its full traffic at one cutover. */
  private static final int LARGE_BATCH_PARTITION_COUNT = 32;

  /** A smaller partition has too few postings to exercise the search code. */
  private static final long SMALL_PARTITION_BYTES = 1 << 20;

  /** For the first partition of a shard, whose nodes may never have run a search. */
  private static final int FIRST_PARTITION_SEARCH_COUNT = 256;

  private static final int LOCAL_FRAME_ITEM_COUNT = 16;
  private static final long MAX_SAMPLE_AGE_MILLIS = 5000;
  private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(3);
  private static final MessageType<Integer, SearchSample> SAMPLE =
      new MessageType<>(
          "search.sample",
          Lane.BULK,
          Codec.of(BinaryWriter::writeVarInt, BinaryReader::readVarInt),
          Codec.ofRecord(SearchSample.class));

  private final SearchEnvironment environment;
  private final ReadDispatcher dispatcher;
  private final AtomicReferenceArray<RecordedSearch> searches =
      new AtomicReferenceArray<>(CAPACITY);

  /** Updated without synchronization: a lost increment only overwrites a sample. */
  private int recordedCount;

  record RecordedSearch(IndexId indexId, long schemaEpoch, QueryRequest request) {}

  SearchReplay(SearchEnvironment environment, ReadDispatcher dispatcher) {
    this.environment = environment;
    this.dispatcher = dispatcher;
    environment
        .transport()
        .register(
            SAMPLE,
            (_, maxCount) ->
                CompletableFuture.supplyAsync(
                    () -> createSample(maxCount), environment.blockingExecutor()));
  }

  /**
   * Returns up to {@code maxCount} recent searches of {@code node}, or none if it does not answer.
   */
  public CompletableFuture<SearchSample> fetchSample(NodeId node, int maxCount) {
    return environment
        .transport()
        .send(node, SAMPLE, maxCount, SAMPLE_TIMEOUT)
        .exceptionally(_ -> SearchSample.EMPTY);
  }

  /** See {@link ReadDispatcher#findHighestBusyPercent}. */
  public int findHighestBusyPercent() {
    return dispatcher.findHighestBusyPercent();
  }

  /** Returns whether this process has served enough searches to have compiled its read path. */
  public boolean hasServedManySearches() {
    return searches.get(CAPACITY - 1) != null;
  }

  /**
   * Sends recorded searches to the replicas of {@code target}, for the {@code partitions} that it
   * imports. Completes within a time limit, and never fails.
   */
  public CompletableFuture<Void> replayForMove(
      ShardLocation target, List<PartitionId> partitions, long totalBytes) {
    ClusterMap map = environment.mapSource().getMap();
    ShardInfo shard = map.findShard(target.shardId());
    if (shard == null) {
      return completedFuture(null);
    }
    IndexMetadata index = map.getIndex(shard.indexId());
    Map<ShardId, List<PartitionId>> owned = map.getRouting(index.id()).getPartitionsByShard();
    int ownedCount = owned.getOrDefault(target.shardId(), List.of()).size();
    double rate = computeSearchRate(index.id());
    int searchCount = computeSearchCount(totalBytes, partitions.size(), ownedCount, rate);
    List<CompletableFuture<Void>> replays = new ArrayList<>();
    for (NodeId node : target.replicas()) {
      // A shard that serves no client yet can spare its search workers.
      SearchClass searchClass = ownedCount == 0 ? SearchClass.SIMPLE : SearchClass.EXPENSIVE;
      replays.add(
          createSender(node, target.shardId(), partitions, index, searchClass, searchCount)
              .start());
    }
    return CompletableFuture.allOf(replays.toArray(CompletableFuture<?>[]::new));
  }

  /** Reads the ring as the replay proceeds, so a busy source repeats no search. */
  private ReplaySender createSender(
      NodeId node,
      ShardId shardId,
      List<PartitionId> partitions,
      IndexMetadata index,
      SearchClass searchClass,
      int searchCount) {
    double rate = computeSearchRate(index.id());
    boolean sendsFrames =
        environment.mapSource().getMap().getFeatureVersion().isAtLeast(FeatureVersion.V6);
    int passCount = rate >= MIN_BUSY_SEARCHES_PER_SECOND ? MAX_PASS_COUNT : 1;
    Iterator<RecordedSearch> selected =
        IntStream.range(0, passCount * CAPACITY)
            .mapToObj(position -> searches.get(position % CAPACITY))
            .filter(
                search ->
                    search != null
                        && search.indexId().equals(index.id())
                        && search.schemaEpoch() == index.schema().epoch())
            .limit(searchCount)
            .map(
                search ->
                    new RecordedSearch(
                        index.id(),
                        search.schemaEpoch(),
                        sendsFrames
                            ? search.request().toGuessedReplay(searchClass)
                            : search.request()))
            .iterator();
    int frameItemCount =
        sendsFrames
            ? Math.clamp((long) (rate * FRAME_SECONDS), MIN_FRAME_ITEM_COUNT, Frame.MAX_ITEM_COUNT)
            : 0;
    return new ReplaySender(
        environment,
        dispatcher,
        node,
        ShardTarget.createForWarmUp(shardId, partitions),
        selected,
        frameItemCount);
  }

  /** Returns how many searches of {@code indexId} this node has recently served in a second. */
  private double computeSearchRate(IndexId indexId) {
    long nowMillis = environment.executor().getEpochMillis();
    long spanMillis = 1;
    int searchCount = 0;
    for (int position = 0; position < CAPACITY; position++) {
      RecordedSearch search = searches.get(position);
      long ageMillis = search == null ? Long.MAX_VALUE : nowMillis - search.request().nowMillis();
      spanMillis = Math.clamp(ageMillis, spanMillis, MAX_SAMPLE_AGE_MILLIS);
      if (search != null
          && ageMillis <= MAX_SAMPLE_AGE_MILLIS
          && search.indexId().equals(indexId)) {
        searchCount++;
      }
    }
    return 1000.0 * searchCount / (double) spanMillis;
  }

  /**
   * Runs the searches of {@code sample} on this node's replica of {@code shard} alone. Never fails.
   */
  public CompletableFuture<Void> replayLocally(SearchSample sample, ShardInfo shard) {
    ClusterMap map = environment.mapSource().getMap();
    IndexMetadata index = map.findIndex(shard.indexId());
    List<PartitionId> partitions =
        index == null ? null : map.getRouting(index.id()).getPartitionsByShard().get(shard.id());
    if (index == null || partitions == null) {
      return completedFuture(null);
    }
    ShardTarget target =
        new ShardTarget(shard.id(), PartitionSet.copyOf(partitions), ShardTarget.NO_FENCE);
    boolean sendsFrames = map.getFeatureVersion().isAtLeast(FeatureVersion.V6);
    List<RecordedSearch> selected = new ArrayList<>();
    for (SearchSample.Search search : sample.searches()) {
      if (search.indexName().equals(index.name())
          && search.schemaEpoch() == index.schema().epoch()) {
        QueryRequest request = QueryRequest.CODEC.decode(search.encodedRequest());
        selected.add(
            new RecordedSearch(
                index.id(),
                search.schemaEpoch(),
                sendsFrames ? request.toGuessedReplay(SearchClass.SIMPLE) : request));
      }
    }
    // A sender waits for a barrier for part of the time, which leaves the compiler some cores.
    int senderCount = environment.scheduler().getWorkerCount();
    return CompletableFuture.allOf(
        Lists.partition(selected, Math.max(1, Math.ceilDiv(selected.size(), senderCount))).stream()
            .map(
                part ->
                    new ReplaySender(
                            environment,
                            dispatcher,
                            environment.transport().getLocalNodeId(),
                            target,
                            part.iterator(),
                            sendsFrames ? LOCAL_FRAME_ITEM_COUNT : 0)
                        .start())
            .toArray(CompletableFuture<?>[]::new));
  }

  void recordSearch(ActiveRead read, QueryRequest request) {
    if (request.searchClass() != SearchClass.SIMPLE || request.json().length > MAX_JSON_BYTES) {
      return;
    }
    QueryRequest replay = request.toLowPriorityReplay(TIME_LIMIT);
    int planBytes =
        Long.BYTES * replay.statistics().length
            + replay.compactSearch().get().map(bytes -> bytes.length).orElse(0);
    if (planBytes <= MAX_PLAN_BYTES) {
      searches.setRelease(
          Math.floorMod(recordedCount++, CAPACITY),
          new RecordedSearch(
              read.getIndexId(), read.getViews().getFirst().snapshot().schema().epoch(), replay));
    }
  }

  /**
   * Returns up to {@code maxCount} recent searches of this node. The times are the coordinators',
   * so a wrong clock only changes the length of a warm-up.
   */
  public SearchSample createSample(int maxCount) {
    ClusterMap map = environment.mapSource().getMap();
    long nowMillis = environment.executor().getEpochMillis();
    int newestPosition = recordedCount - 1;
    List<SearchSample.Search> sampled = new ArrayList<>();
    long spanMillis = 1;
    for (int i = 0; i < CAPACITY && sampled.size() < maxCount; i++) {
      RecordedSearch search = searches.get(Math.floorMod(newestPosition - i, CAPACITY));
      if (search == null || nowMillis - search.request().nowMillis() > MAX_SAMPLE_AGE_MILLIS) {
        spanMillis = MAX_SAMPLE_AGE_MILLIS;
        break;
      }
      spanMillis = Math.max(spanMillis, nowMillis - search.request().nowMillis());
      IndexMetadata index = map.findIndex(search.indexId());
      if (index != null) {
        BinaryWriter writer = new BinaryWriter();
        QueryRequest.CODEC.write(writer, search.request());
        sampled.add(
            new SearchSample.Search(
                index.name(), search.request().json(), search.schemaEpoch(), writer.toByteArray()));
      }
    }
    return new SearchSample(sampled, 1000.0 * sampled.size() / spanMillis);
  }

  /** {@code ownedCount} is the number of partitions that the target serves already. */
  private static int computeSearchCount(
      long importedBytes, int importedCount, int ownedCount, double searchesPerSecond) {
    boolean isBusy = searchesPerSecond >= MIN_BUSY_SEARCHES_PER_SECOND;
    int cacheSearchCount = isBusy ? (int) (importedBytes / IMPORTED_BYTES_PER_SEARCH) : 0;
    if (ownedCount == 0 && isBusy) {
      return cacheSearchCount
          + (int) Math.max(MIN_BUSY_SEARCH_COUNT, REPLAYED_SECONDS * searchesPerSecond);
    }
    int fullCount =
        importedBytes >= LARGE_PARTITION_BYTES
                || (ownedCount == 0 && importedCount >= LARGE_BATCH_PARTITION_COUNT)
            ? CAPACITY
            : FIRST_PARTITION_SEARCH_COUNT;
    return ownedCount == 0 || importedBytes >= SMALL_PARTITION_BYTES
        ? cacheSearchCount + fullCount * importedCount / (importedCount + ownedCount)
        : 0;
  }
}
