package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.shard.state.ShardSnapshot;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Remembers the last simple searches that this node coordinated, and runs them on a partition that
 * is about to be activated here. That fills the caches of its segments, and on a node that has held
 * no data it also compiles the search code. Thread-safe. See journal/cutover.md.
 */
public final class SearchReplay {
  private static final int CAPACITY = 2048;
  private static final int MAX_JSON_BYTES = 1024;

  private final SearchEnvironment environment;
  private final AtomicReferenceArray<RecordedSearch> searches =
      new AtomicReferenceArray<>(CAPACITY);

  /** Updated without synchronization: a lost increment only overwrites a sample. */
  private int recordedCount;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record RecordedSearch(
      IndexId indexId, long schemaEpoch, byte[] json, long[] statistics) {}

  SearchReplay(SearchEnvironment environment) {
    this.environment = environment;
  }

  /**
   * Runs the recorded searches in the background and discards their results. Takes over the
   * caller's reference to {@code snapshot}, and starts no search after {@code timeout}.
   */
  public CompletableFuture<Void> replaySearches(
      ShardId shardId, ShardSnapshot snapshot, PartitionId partition, Duration timeout) {
    long deadlineNanos = environment.executor().getMonotonicNanos() + timeout.toNanos();
    ShardInfo shard = environment.mapSource().getMap().findShard(shardId);
    return CompletableFuture.runAsync(
            () -> {
              for (int i = 0;
                  i < CAPACITY && environment.executor().getMonotonicNanos() - deadlineNanos < 0;
                  i++) {
                RecordedSearch search = searches.get(i);
                if (search != null
                    && shard != null
                    && search.indexId().equals(shard.indexId())
                    && search.schemaEpoch() == snapshot.schema().epoch()) {
                  runSearch(search, snapshot, partition);
                }
              }
            },
            environment.scheduler().getBackgroundExecutor())
        .whenComplete((_, _) -> snapshot.release());
  }

  void recordSearch(IndexMetadata index, byte[] json, long[] statistics) {
    if (json.length <= MAX_JSON_BYTES) {
      searches.setRelease(
          Math.floorMod(recordedCount++, CAPACITY),
          new RecordedSearch(index.id(), index.schema().epoch(), json, statistics));
    }
  }

  private void runSearch(RecordedSearch recorded, ShardSnapshot snapshot, PartitionId partition) {
    SearchRequest request = SearchRequestParser.parse(recorded.json());
    CompiledSearch search =
        CompiledSearch.compile(
            request,
            recorded.indexId(),
            snapshot.schema(),
            environment.executor().getEpochMillis());
    SearchScope scope =
        new SearchScope(partition::equals, request.trackTotalHitsUpTo(), /* isOnlyResult= */ true);
    QueryResult result =
        environment
            .searcher()
            .startSearch(search, recorded.statistics(), snapshot.engine(), scope)
            .runToCompletion();
    environment
        .searcher()
        .startFetch(search, snapshot.engine(), new ResultMerger(request).getPage(result))
        .runToCompletion();
  }
}
