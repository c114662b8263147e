package com.kavra.search.cluster.search.neighbor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.vector.RowFormat;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.query.KnnClause;
import com.kavra.search.model.query.WrappedQuery;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.vector.CodebookVersions;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.model.vector.VectorSpace;
import com.kavra.search.scheduler.SearchClass;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the {@code knn} queries of a search in one index by their neighbors, so that {@code k}
 * counts the documents of the whole index. Confined to the search's scope.
 *
 * @param documentCount the size of the index when this node last searched it, or 0
 */
public record NeighborPhase(
    NeighborReads reads, ReadScope scope, ReadPlan plan, ParsedSearch search, long documentCount) {
  /** A search that compares more bytes than this in one shard takes about 5 ms there. */
  private static final long MAX_CHEAP_SHARD_BYTES = 32 << 20;

  private static final int MAX_CHEAP_NEIGHBOR_COUNT = 1000;

  /**
   * A search reads about this many rows, or entries of their size, for each square root of the
   * documents.
   */
  private static final int ROWS_PER_ROOT = 8;

  private static final int ROWS_PER_NEIGHBOR = 10;

  /** Holds a vector of any dimension. A larger search is rewritten on a worker. */
  private static final int MAX_INLINE_JSON_BYTES = 64 << 10;

  /** The JSON of a neighbor, and its parsed copy. */
  private static final int REPLACEMENT_BYTES_PER_NEIGHBOR_BYTE = 2;

  /** Returns whether the queries must be admitted as an expensive search. */
  public boolean isExpensive() {
    IndexSchema schema = plan.index().schema();
    long neighborCount = 0;
    double byteCount = 0;
    for (KnnClause clause : search.knnClauses()) {
      FieldMapping field = findField(clause);
      boolean isScan =
          field != null
              && schema.getCodebookVersions(field.ordinal()).activeId() == CodebookVersions.NONE;
      double rowCount =
          isScan
              ? (double) documentCount
              : ROWS_PER_ROOT * Math.sqrt((double) documentCount) + ROWS_PER_NEIGHBOR * clause.k();
      neighborCount += clause.k();
      byteCount += rowCount * clause.vector().length;
    }
    return neighborCount > MAX_CHEAP_NEIGHBOR_COUNT
        || byteCount > (double) MAX_CHEAP_SHARD_BYTES * plan.routes().size();
  }

  /**
   * Returns the search without {@code knn} queries.
   *
   * @param requiresSameVectors see {@link SearchQuery.Neighbors#requiresSameVectors}
   */
  public CompletableFuture<ParsedSearch> rewriteSearch(
      @Nullable String aliasFilter,
      long nowMillis,
      SearchClass searchClass,
      boolean requiresSameVectors) {
    if (search.request().isDerived()
        && !search.request().sort().isEmpty()
        && plan.pointInTime() == null) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "a scroll or a by-query request does not support [knn], whose neighbors would change between pages; use a point in time");
    }
    List<byte[]> rows = new ArrayList<>();
    List<CompletableFuture<List<Neighbor>>> pending = new ArrayList<>();
    for (KnnClause clause : search.knnClauses()) {
      FieldMapping field = findField(clause);
      NeighborRequest request =
          field == null ? null : createRequest(clause, field, aliasFilter, nowMillis, searchClass);
      rows.add(request == null ? new byte[0] : request.row());
      pending.add(
          request == null ? completedFuture(List.of()) : reads.findNeighbors(scope, plan, request));
    }
    return Futures.collectUntilFailure(pending)
        .thenCompose(
            neighbors -> {
              long byteCount =
                  neighbors.stream()
                      .flatMap(List::stream)
                      .mapToLong(Neighbor::estimateMemoryBytes)
                      .sum();
              scope.reserveTemporarily(
                  REPLACEMENT_BYTES_PER_NEIGHBOR_BYTE * byteCount + 2L * search.json().length);
              return searchClass == SearchClass.SIMPLE
                      && search.json().length <= MAX_INLINE_JSON_BYTES
                  ? completedFuture(
                      replaceClauses(rows, neighbors, aliasFilter, requiresSameVectors))
                  : scope.submitTask(
                      ResumableTask.fromStep(
                          () -> replaceClauses(rows, neighbors, aliasFilter, requiresSameVectors)));
            });
  }

  private ParsedSearch replaceClauses(
      List<byte[]> rows,
      List<List<Neighbor>> neighbors,
      @Nullable String aliasFilter,
      boolean requiresSameVectors) {
    List<WrappedQuery> replacements = new ArrayList<>();
    for (KnnClause clause : search.knnClauses()) {
      // A shard detects a neighbor that has left the filter, so that must include the alias's.
      KnnClause filtered =
          aliasFilter == null ? clause : clause.withAddedFilter(aliasFilter.getBytes(UTF_8));
      int index = replacements.size();
      replacements.add(
          filtered.createReplacement(rows.get(index), neighbors.get(index), requiresSameVectors));
    }
    return search.replaceKnnClauses(replacements);
  }

  /**
   * Returns the field of {@code clause}, or null if it is unmapped and ignored. Otherwise throws a
   * 400.
   */
  private @Nullable FieldMapping findField(KnnClause clause) {
    plan.index().schema().featureVersion().checkSupports(FeatureVersion.V6, "the [knn] query");
    FieldMapping field = plan.index().schema().mapping().findField(clause.field());
    if (field == null ? !clause.ignoresUnmapped() : !field.hasVectors()) {
      throw ErrorType.INVALID_QUERY.createException(
          "[knn] requires a knn_vector field, but [%s] is %s in index [%s]",
          clause.field(), field == null ? "not mapped" : field.type(), plan.index().name());
    }
    return field;
  }

  private NeighborRequest createRequest(
      KnnClause clause,
      FieldMapping field,
      @Nullable String aliasFilter,
      long nowMillis,
      SearchClass searchClass) {
    VectorSpace space = field.getVectorSpace();
    try {
      space.checkVector(clause.vector());
    } catch (IllegalArgumentException e) {
      throw ErrorType.INVALID_QUERY.createException(
          "invalid [vector] in [knn] on field [%s]: %s", field.name(), e.getMessage());
    }
    return new NeighborRequest(
        field.ordinal(),
        new RowFormat(space).encodeRow(clause.vector(), /* element= */ 0),
        clause.k(),
        plan.routes().size() == 1 ? 0 : documentCount,
        clause.findMinSimilarity(space.type()),
        clause.filterJson(),
        aliasFilter,
        nowMillis,
        clause.expandsElements(),
        plan.index().schema().getCodebookVersions(field.ordinal()).activeId(),
        searchClass,
        /* route= */ null);
  }
}
