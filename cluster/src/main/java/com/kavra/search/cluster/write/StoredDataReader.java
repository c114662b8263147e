package com.kavra.search.cluster.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.UnmappedPaths;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.LongWidening;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads the stored documents on which a mapping change depends. Confined to the coordinator's
 * executor.
 */
final class StoredDataReader {
  private static final int DOCUMENTS_PER_READ = 256;
  private static final long MEMORY_LIMIT_BYTES = 32 << 20;

  /** Bounds the heap of {@link PendingWrite#storedPaths}. */
  private static final int MAX_PATH_CHARS_PER_UPDATE = 1024;

  private final SearchCoordinator searches;
  private final SerialExecutor executor;
  private final MemoryBudget memoryBudget = new MemoryBudget(MEMORY_LIMIT_BYTES);

  StoredDataReader(SearchCoordinator searches, SerialExecutor executor) {
    this.searches = searches;
    this.executor = executor;
  }

  /**
   * Sets {@link PendingWrite#storedPaths} of the updates among {@code writes}, unless a read fails.
   *
   * @param writes the unfinished writes of a chunk to {@code index}, in request order
   */
  CompletableFuture<Void> readStoredPaths(IndexMetadata index, List<PendingWrite> writes) {
    List<PendingWrite> updates = writes.stream().filter(PendingWrite::isUnreadUpdate).toList();
    updates.forEach(update -> update.isStoredDocumentRead = true);
    Map<@Nullable String, Set<String>> ignoredPathsById =
        MappingExtension.collectIgnoredPaths(index, writes);
    CompletableFuture<Void> reads = completedFuture(null);
    for (List<PendingWrite> batch : Lists.partition(updates, DOCUMENTS_PER_READ)) {
      reads = reads.thenCompose(_ -> readBatch(index, batch, ignoredPathsById));
    }
    return reads;
  }

  /**
   * Completes with the id of a document that has an integer in {@code field} which a double may
   * round, if there is one.
   */
  CompletableFuture<Optional<String>> findUnsafeInteger(IndexMetadata index, FieldMapping field) {
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("size", 1)
            .put("_source", false)
            .put("track_total_hits", false);
    ObjectNode query = body.putObject("query");
    NestedLevels levels = index.schema().mapping().getLevels();
    if (levels.isInNestedLevel(field)) {
      query = query.putObject("nested").put("path", levels.getLevel(field)).putObject("query");
    }
    ArrayNode ranges = query.putObject("bool").putArray("should");
    ranges
        .addObject()
        .putObject("range")
        .putObject(field.name())
        .put("gt", LongWidening.MAX_SAFE_INTEGER);
    ranges
        .addObject()
        .putObject("range")
        .putObject(field.name())
        .put("lt", -LongWidening.MAX_SAFE_INTEGER);
    MemoryAccount account = memoryBudget.openAccount();
    return searches
        .search(index::name, ParsedSearch.parseDerived(body), account)
        .thenApply(response -> response.hits().stream().map(hit -> hit.document().id()).findFirst())
        .whenComplete((_, _) -> account.close());
  }

  private CompletableFuture<Void> readBatch(
      IndexMetadata index,
      List<PendingWrite> updates,
      Map<@Nullable String, Set<String>> ignoredPathsById) {
    List<GetRequest> requests =
        updates.stream()
            .map(update -> new GetRequest(index.name(), requireNonNull(update.request.id())))
            .toList();
    MemoryAccount account = memoryBudget.openAccount();
    return searches
        .getDocuments(requests, IndexScope.ALL, account)
        .thenAcceptAsync(
            results -> {
              for (int i = 0; i < results.size(); i++) {
                GetResult result = results.get(i);
                updates.get(i).storedPaths =
                    collectPaths(
                        index.schema().mapping(),
                        result,
                        ignoredPathsById.getOrDefault(result.id(), Set.of()));
              }
            },
            executor)
        .whenComplete((_, _) -> account.close());
  }

  private static @Nullable Set<String> collectPaths(
      Mapping mapping, GetResult result, Set<String> ignoredPaths) {
    if (result instanceof GetResult.Failed) {
      return null;
    }
    Set<String> paths = new HashSet<>(ignoredPaths);
    if (result instanceof GetResult.Found found) {
      paths.addAll(UnmappedPaths.collectPaths(mapping, found.source()));
    }
    return paths.stream().mapToInt(String::length).sum() > MAX_PATH_CHARS_PER_UPDATE
        ? null
        : Set.copyOf(paths);
  }
}
