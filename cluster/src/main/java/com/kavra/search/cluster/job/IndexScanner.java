package com.kavra.search.cluster.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.UsedStatistics;
import com.kavra.search.cluster.search.fanout.DistinctReplicas;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.job.JobCursor;
import com.kavra.search.model.job.JobIndex;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.memory.MemoryAccount;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The searches of a job. A page is defined by a cursor alone, so any node can read it. */
record IndexScanner(SearchCoordinator searches, JobRequest request, long nowMillis) {
  private static final Codec<UsedStatistics> STATISTICS_CODEC =
      Codec.ofRecord(UsedStatistics.class);

  private record Target(JobIndex index, boolean isBatchWork, @Nullable DistinctReplicas replicas)
      implements IndexTarget {
    Target(JobIndex index, boolean isBatchWork) {
      this(index, isBatchWork, /* replicas= */ null);
    }

    @Override
    public @Nullable DistinctReplicas findDistinctReplicas() {
      return replicas;
    }

    @Override
    public boolean mayReadHiddenSource() {
      return true;
    }

    @Override
    public String expression() {
      return index.name();
    }

    @Override
    public List<IndexMetadata> resolveIndices(ClusterMap map) {
      return List.of(map.resolveIndex(index.id(), index.name()));
    }

    @Override
    public List<UsedStatistics> pinnedStatistics() {
      return index.statistics() == null
          ? List.of()
          : List.of(STATISTICS_CODEC.decode(index.statistics()));
    }

    @Override
    public @Nullable String findAliasFilter(IndexMetadata metadata) {
      return index.aliasFilter();
    }
  }

  /** The indices that a target has resolved to, and their matches. */
  record Matches(List<JobIndex> indices, List<IndexMetadata> metadata, long count) {}

  CompletableFuture<Matches> countMatches(IndexTarget target, MemoryAccount account) {
    ObjectNode body = createBody(1).put("track_total_hits", true).put("_source", false);
    return searches
        .search(target, ParsedSearch.parseDerived(body).withNowMillis(nowMillis), account)
        .thenApply(
            response ->
                new Matches(
                    response.indices().stream().map(index -> pinIndex(index, response)).toList(),
                    response.indices(),
                    requireNonNull(response.totalHits()).value()));
  }

  CompletableFuture<Long> countMatches(JobIndex index, MemoryAccount account) {
    return countMatches(index, /* replicas= */ null, account);
  }

  CompletableFuture<Long> countMatches(
      JobIndex index, @Nullable DistinctReplicas replicas, MemoryAccount account) {
    return countMatches(new Target(index, /* isBatchWork= */ false, replicas), account)
        .thenApply(Matches::count);
  }

  /** Returns the first {@code size} matches after {@code cursor}. */
  CompletableFuture<List<FetchedDocument>> readPage(
      JobIndex index, JobCursor cursor, int size, boolean isBatchWork, MemoryAccount account) {
    ObjectNode body =
        createBody(size)
            .put("track_total_hits", false)
            .put("version", true)
            .put("seq_no_primary_term", true);
    if (cursor.lastId() != null) {
      body.putArray("search_after").add(cursor.computeMinOrderValue()).add(cursor.lastId());
    }
    return searches
        .search(
            new Target(index, isBatchWork),
            ParsedSearch.parseDerived(body).withNowMillis(nowMillis),
            account)
        .thenApply(response -> response.hits().stream().map(SearchResponse.Hit::document).toList());
  }

  /** Returns those of {@code ids} that {@code index} has. They must fit its result window. */
  CompletableFuture<Set<String>> findExistingIds(
      JobIndex index, List<String> ids, MemoryAccount account) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("size", ids.size()).put("_source", false);
    ids.forEach(body.withArray("/query/ids/values")::add);
    return searches
        .search(
            new Target(index, /* isBatchWork= */ false), ParsedSearch.parseDerived(body), account)
        .thenApply(
            response ->
                response.hits().stream()
                    .map(hit -> hit.document().id())
                    .collect(Collectors.toSet()));
  }

  private ObjectNode createBody(int size) {
    ObjectNode body = RequestTrees.parseObject(request.search().getBytes(UTF_8)).put("size", size);
    body.putArray("sort").add("_doc").add("_id");
    return body;
  }

  /**
   * With fixed statistics, a job's own writes cannot lift other documents over a {@code min_score}.
   */
  private static JobIndex pinIndex(IndexMetadata index, SearchResponse response) {
    return new JobIndex(
        index.id(),
        index.name(),
        response.aliasFilters().get(index.id()),
        response.statistics().stream()
            .filter(used -> used.indexId().equals(index.id()))
            .map(STATISTICS_CODEC::encode)
            .findFirst()
            .orElse(null));
  }
}
