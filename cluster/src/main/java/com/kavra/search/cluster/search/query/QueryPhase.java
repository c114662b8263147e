package com.kavra.search.cluster.search.query;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.kavra.search.cluster.search.SearchTrace;
import com.kavra.search.cluster.search.WaveSettings;
import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.cluster.search.fanout.ReadOperation;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.query.QueryLimits.FetchMode;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.search.statistics.ShardProgress;
import com.kavra.search.engine.search.CompactSearch;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.ShardLimits;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.SearchClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Searches every partition once, and asks each shard for no more than it is likely to contribute.
 * {@link ResultPhases} detects where that was too little. See journal/fan-out.md. Confined to the
 * search's scope.
 */
final class QueryPhase {
  static final Duration SHORT_LEASE = Duration.ofSeconds(2);

  /** A larger request would delay the other searches of its frame. */
  private static final int MAX_FRAMED_JSON_BYTES = 16 << 10;

  /** One shard in this many is searched first, to find a threshold for the others. */
  private static final int FIRST_WAVE_DIVISOR = 8;

  /** Fetching this much in vain costs about as much as one more message and its reply. */
  private static final long MAX_WASTED_BYTES_PER_FETCH = 24 << 10;

  private final SearchContext context;
  private final WaveSettings waves;
  private final SearchRequest request;
  private final List<SearchedIndex> indices;
  private final int hitCount;
  private final int shardCount;

  /** The limits that leave out no hit. */
  private final QueryLimits fullLimits;

  QueryPhase(SearchContext context, List<SearchedIndex> indices) {
    this.context = context;
    this.indices = indices;
    waves = context.service().getEnvironment().waves();
    request = context.getRequest();
    hitCount = request.from() + request.size();
    shardCount = SearchedIndex.countShards(indices);
    fullLimits =
        new QueryLimits(
            0,
            null,
            TermsSelection.computeBucketLimit(shardCount),
            FetchMode.NONE,
            null,
            context.samplesValues(),
            /* reportsCounts= */ false,
            /* maxCandidateCount= */ 0);
  }

  CompletableFuture<List<NodeResult>> searchPartitions() {
    context.trace().enterPhase(SearchTrace.Phase.QUERY);
    long documentCount = 0;

    for (SearchedIndex index : indices) {
      documentCount += index.documentCount();
    }
    boolean areShardsLarge = documentCount >= waves.minShardDocumentCount() * shardCount;
    // Aggregations visit every match, so limits would save nothing and a repeat would cost much.
    // Collapsed groups span shards, so a shard contributes more than its share of them.
    // The rankings of a hybrid search would each need a cutoff.
    boolean hasShares = request.collapse() == null && request.hybrid() == null;
    boolean hasLimits = request.aggregations().isEmpty() && hasShares;
    boolean supportsVersion6 =
        context.service().getDispatcher().getMap().getFeatureVersion().isAtLeast(FeatureVersion.V6);
    boolean usesWaves = areShardsLarge && !supportsVersion6;
    FetchMode fetchMode =
        usesWaves || shardCount == 1 ? FetchMode.NONE : selectFetchMode(countUnneededCandidates());

    QueryLimits limits =
        hasLimits
            ? new QueryLimits(documentCount, null, fullLimits.bucketLimit(), fetchMode, null)
            : supportsVersion6
                    && hasShares
                    && fetchMode == FetchMode.CANDIDATES
                    && documentCount > 0
                ? fullLimits.withCandidates(documentCount)
                : fullLimits;
    if (hasLimits && usesWaves && isThresholdWorthAWave()) {
      return searchInTwoWaves(indices.getFirst(), limits.withFetchMode(selectFetchMode(hitCount)));
    }
    if (mayUseFrame()) {
      SearchedIndex index = indices.getFirst();
      return context
          .service()
          .getBatcher()
          .readPartitions(
              context.scope(),
              index.plan(),
              new FramedQuery(
                  context, this, index, supportsVersion6 ? limitCandidates(limits) : limits));
    }
    List<CompletableFuture<List<NodeResult>>> pending = new ArrayList<>(indices.size());
    for (SearchedIndex index : indices) {
      pending.add(searchPlan(index, index.plan(), limits, SHORT_LEASE));
    }
    return Futures.collectUntilFailure(pending).thenApply(QueryPhase::concatenateResults);
  }

  /**
   * Searches the partitions of {@code lost} again, on new snapshots that stay pinned until the
   * search ends.
   */
  CompletableFuture<List<NodeResult>> replaceResult(NodeResult lost) {
    SearchedIndex index = lost.getIndex();
    return searchPlan(
        index, index.plan().selectCoverOf(lost.getReply()), fullLimits, ReadMessages.MAX_TIMEOUT);
  }

  /** Searches {@code index} without a frame. */
  CompletableFuture<List<NodeResult>> searchAlone(SearchedIndex index, QueryLimits limits) {
    return searchPlan(index, index.plan(), limits, SHORT_LEASE);
  }

  /** Returns the bodies of the sub-requests of {@code plan}. Thread-safe if {@code limits} is. */
  ReadOperation.BodyFactory<QueryRequest> createBodyFactory(
      SearchedIndex index, ReadPlan plan, Supplier<QueryLimits> limits, Duration lease) {
    boolean isWholeSearch = indices.size() == 1 && plan.equals(index.plan());
    CompiledSearch compiled = index.compiled();
    int costClass = index.computeCostClass();
    Supplier<Optional<byte[]>> compactSearch =
        Suppliers.memoize(() -> Optional.ofNullable(CompactSearch.encodeSearch(compiled)));
    Supplier<QueryLimits> sentLimits = index.isGuessed() ? () -> limits.get().withCounts() : limits;
    return coversPlan ->
        new QueryRequest(
            index.json(),
            context.nowMillis(),
            compiled.getFallbackFields(),
            index.statistics().values(),
            context.searchClass(),
            costClass,
            coversPlan && isWholeSearch && !limits.get().isCountsOnly()
                ? sentLimits.get().withFetchMode(FetchMode.PAGE)
                : sentLimits.get(),
            lease.toMillis(),
            compiled,
            compactSearch);
  }

  boolean mayUseFrame() {
    return indices.size() == 1
        && context.searchClass() == SearchClass.SIMPLE
        && context.hasOrdinaryPlans()
        && indices.getFirst().json().length <= MAX_FRAMED_JSON_BYTES;
  }

  /** Returns about how many documents would come with the replies, and miss the page. */
  private long countUnneededCandidates() {
    return (long) shardCount * ShardLimits.computeHitLimit(hitCount, 1.0 / shardCount) - hitCount;
  }

  /**
   * Counts this query, and asks for fewer documents if this node coordinates so many searches that
   * it would receive too much. The last candidates are the least likely to be on the page, so few
   * nodes then get a fetch. See journal/forwarding.md.
   */
  private QueryLimits limitCandidates(QueryLimits limits) {
    IndexMetadata index = indices.getFirst().plan().index();
    QueryService service = context.service();
    int candidateCount =
        limits.fetchMode() == FetchMode.CANDIDATES
            ? Math.max(1, ShardLimits.computeHitLimit(hitCount, 1.0 / shardCount) - 1)
            : 0;
    double share =
        service
            .getForwarder()
            .getForwarding(index.id())
            .recordCoordinatedSearch(
                index,
                (long) shardCount
                    * candidateCount
                    * service.getDocumentSizes().estimateTypicalBytes(index.id()),
                service.getEnvironment().executor().getMonotonicNanos());
    int allowedCount = (int) Math.round(share * candidateCount);
    return allowedCount >= candidateCount ? limits : limits.withMaxCandidates(allowedCount);
  }

  /** Weighs the messages of a fetch against {@code wastedCount} documents that miss the page. */
  private FetchMode selectFetchMode(long wastedCount) {
    // Highlighting costs far more than reading, and can fail on a document that misses the page.
    if (indices.size() != 1 || request.from() > 0 || request.highlight() != null) {
      return FetchMode.NONE;
    }
    double fetchCount = shardCount * -Math.expm1(-(double) hitCount / shardCount);
    long documentBytes =
        context.service().getDocumentSizes().estimateBytes(indices.getFirst().getIndexId());
    return wastedCount * documentBytes <= (long) (fetchCount * MAX_WASTED_BYTES_PER_FETCH)
        ? FetchMode.CANDIDATES
        : FetchMode.NONE;
  }

  private boolean isThresholdWorthAWave() {
    return hitCount > 0
        && indices.size() == 1
        && shardCount >= waves.minShardCount()
        && context.searchClass() == SearchClass.SIMPLE
        && indices.getFirst().estimateCost() >= waves.minShardCost() * shardCount;
  }

  private CompletableFuture<List<NodeResult>> searchInTwoWaves(
      SearchedIndex index, QueryLimits limits) {
    List<ReadPlan.Route> routes = new ArrayList<>(index.plan().routes());
    Collections.rotate(routes, Arrays.hashCode(context.search().json()));
    // A first wave on this node takes only the round trip of its barrier.
    NodeId localNode = context.service().getEnvironment().transport().getLocalNodeId();
    int localIndex = Iterables.indexOf(routes, route -> route.replicas().contains(localNode));
    Collections.swap(routes, 0, Math.max(0, localIndex));
    int firstCount = Math.max(1, shardCount / FIRST_WAVE_DIVISOR);
    ReadPlan firstPlan = index.plan().selectRoutes(routes.subList(0, firstCount));
    ReadPlan secondPlan = index.plan().selectRoutes(routes.subList(firstCount, shardCount));
    CompletableFuture<List<NodeResult>> firstWave =
        searchPlan(index, firstPlan, limits, SHORT_LEASE);
    Supplier<QueryLimits> secondLimits =
        Suppliers.memoize(() -> deriveThresholds(firstWave.resultNow(), limits));
    Supplier<CompletableFuture<List<NodeReply<QueryReply>>>> secondWave =
        context
            .scope()
            .prepareRead(
                secondPlan,
                createOperation(index, secondPlan, secondLimits, SHORT_LEASE),
                QueryMessages.PREPARED_QUERY);
    return firstWave
        .thenCompose(_ -> secondWave.get())
        .thenApply(
            replies ->
                concatenateResults(List.of(firstWave.resultNow(), createResults(index, replies))));
  }

  /**
   * Returns the limits of the second wave. Its threshold is almost certainly behind the end of the
   * page, and the documents that it returns very probably fill the page.
   */
  private QueryLimits deriveThresholds(List<NodeResult> results, QueryLimits limits) {
    long documentCount = 0;
    for (NodeResult result : results) {
      for (ShardProgress shard : result.getReply().body().shards()) {
        documentCount += shard.documentCount();
      }
    }
    double share = limits.computeShare(documentCount);
    int rank = ShardLimits.computeThresholdRank(hitCount, share);
    int fetchRank = ShardLimits.computeFetchRank(hitCount, share);
    List<RankedHit> hits =
        new ResultMerger(request)
            .merge(Lists.transform(results, result -> result.getPartialResult().result()))
            .hits();
    return new QueryLimits(
        limits.sharedDocumentCount(),
        rank <= hits.size() ? hits.get(rank - 1) : null,
        limits.bucketLimit(),
        limits.fetchMode(),
        fetchRank <= hits.size() ? hits.get(fetchRank - 1) : null);
  }

  private CompletableFuture<List<NodeResult>> searchPlan(
      SearchedIndex index, ReadPlan plan, QueryLimits limits, Duration minLease) {
    ReadOperation<QueryRequest, QueryReply> operation =
        createOperation(index, plan, () -> limits, minLease);
    CompletableFuture<List<NodeReply<QueryReply>>> read =
        context.searchClass() == SearchClass.EXPENSIVE
            ? context
                .scope()
                .readPartitionsWithTrial(
                    plan,
                    operation,
                    SearchShape.computeShape(index.json(), index.computeCostClass()))
            : context.scope().readPartitions(plan, operation);
    return read.thenApply(replies -> createResults(index, replies));
  }

  private ReadOperation<QueryRequest, QueryReply> createOperation(
      SearchedIndex index, ReadPlan plan, Supplier<QueryLimits> limits, Duration minLease) {
    Duration lease =
        context.searchClass() == SearchClass.SIMPLE
                && request.aggregations().isEmpty()
                && !request.hasCollapsedInnerHits()
            ? minLease
            : ReadMessages.MAX_TIMEOUT;
    if (!lease.equals(SHORT_LEASE)) {
      context.scope().requirePromptRelease();
    }
    return new ReadOperation<>(
        QueryMessages.QUERY,
        QueryMessages.POINT_IN_TIME_QUERY,
        index.computeAffinityKey(),
        QueryReply::estimateMemoryBytes,
        createBodyFactory(index, plan, limits, lease));
  }

  private List<NodeResult> createResults(SearchedIndex index, List<NodeReply<QueryReply>> replies) {
    if (context.searchClass() == SearchClass.SIMPLE) {
      context.service().getDispatcher().recordRound(index.getIndexId(), replies);
    }
    List<NodeResult> results = new ArrayList<>(replies.size());
    for (NodeReply<QueryReply> reply : replies) {
      context.trace().recordReply(reply);
      results.add(new NodeResult(index, reply));
    }
    return results;
  }

  private static List<NodeResult> concatenateResults(List<List<NodeResult>> lists) {
    return lists.size() == 1 ? lists.getFirst() : lists.stream().flatMap(List::stream).toList();
  }
}
