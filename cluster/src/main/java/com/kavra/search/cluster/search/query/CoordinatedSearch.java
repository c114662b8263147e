package com.kavra.search.cluster.search.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.SearchTrace;
import com.kavra.search.cluster.search.SearchTrace.Phase;
import com.kavra.search.cluster.search.UsedStatistics;
import com.kavra.search.cluster.search.fanout.DistinctReplicas;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.fanout.ReadTimeoutException;
import com.kavra.search.cluster.search.forwarding.Coordinator;
import com.kavra.search.cluster.search.neighbor.NeighborPhase;
import com.kavra.search.cluster.search.pointintime.PointInTimeDefinition;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.search.statistics.SearchStatistics;
import com.kavra.search.cluster.search.statistics.ShardProgress;
import com.kavra.search.cluster.search.statistics.StatisticsHints.Verification;
import com.kavra.search.cluster.search.statistics.StatisticsService;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.ranking.RankingModel;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.PointInTimeReference;
import com.kavra.search.model.search.ScoreFusion;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.SearchClass;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One client's search on its coordinator: the sequence of its {@linkplain Phase phases}. Confined
 * to its {@link ReadScope}, except for the getters.
 */
final class CoordinatedSearch implements ReadDispatcher.Read<SearchResponse> {
  /** Each repeat after the first implies a concurrent write. The last counts its own terms. */
  private static final int MAX_REPEAT_COUNT = 3;

  private static final long MIN_LONG_SEARCH_NANOS = 1_000_000_000;
  private static final byte[] SCRIPT_KEY = "\"script\"".getBytes(UTF_8);

  private final QueryService service;
  private final StatisticsService statistics;
  private final @Nullable PointInTimeReference pointInTime;
  private final IndexTarget requestedTarget;

  private final TraceRecorder trace;
  private volatile SearchClass searchClass = SearchClass.SIMPLE;
  private volatile @Nullable ReadScope startedScope;
  private volatile @Nullable IndexId forwardableIndexId;
  private volatile List<IndexMetadata> resolvedIndices = List.of();

  /** Replaced by the definition of {@link #pointInTime}, once that is known. */
  private IndexTarget target;

  /** Replaced once its {@code sltr} queries are resolved. */
  private ParsedSearch search;

  /** Null until then. */
  private @Nullable Map<String, RankingModel> modelsByName;

  private @Nullable ReadPlan fixedPlan;
  private long nowMillis;

  /** That of the search pipeline. */
  private ScoreFusion fusion = ScoreFusion.DEFAULT;

  /** How often the statistics proved wrong. */
  private int repeatCount;

  /** How often a write changed a neighbor between its selection and the query. */
  private int reselectionCount;

  private boolean hasRefreshedHints;

  /** Once set, a repeat of the search is not forwarded. */
  private boolean hasCoordinated;

  /** Set once an attempt has found percentiles whose ranks need a sample. */
  private boolean samplesValues;

  CoordinatedSearch(QueryService service, IndexTarget target, ParsedSearch search) {
    this.service = service;
    this.target = target;
    requestedTarget = target;
    this.search = search;
    pointInTime = target.findPointInTime();
    statistics = service.getStatistics();
    nowMillis =
        search.nowMillis() != null
            ? search.nowMillis()
            : service.getEnvironment().executor().getEpochMillis();
    trace = new TraceRecorder(service.getEnvironment().executor(), search.isProfiled());
  }

  @Override
  public CompletableFuture<SearchResponse> start(ReadScope scope, ClusterMap map) {
    startedScope = scope;
    if (modelsByName == null && !search.ltrClauses().isEmpty()) {
      return new LtrResolver(service.getEnvironment().rankings(), scope, search)
          .resolveSearch(map)
          .thenCompose(
              resolution -> {
                search = resolution.search();
                modelsByName = resolution.modelsByName();
                return start(scope, map);
              });
    }
    repeatCount = 0;
    samplesValues = false;
    if (pointInTime != null) {
      return service
          .getPointsInTime()
          .resolveDefinition(scope, map, pointInTime)
          .thenCompose(
              definition -> {
                target =
                    requestedTarget instanceof MoreLikeThisPhase.ExampleTarget
                        ? definition.withoutAliasFilters()
                        : definition;
                nowMillis =
                    requireNonNullElse(search.nowMillis(), definition.creationEpochMillis());
                return runPhases(scope, map);
              });
    }
    if (!target.needsLatestMap(map)) {
      return runPhases(scope, map);
    }
    // No shard could tell that this map lacks an index which the target includes.
    return scope
        .confirmLatestMap()
        .thenComposeAsync(latestMap -> runPhases(scope, latestMap), scope);
  }

  /** Makes this search read {@code plan} while its index is unchanged. Must precede the start. */
  CoordinatedSearch withPlan(ReadPlan plan) {
    fixedPlan = plan;
    return this;
  }

  SearchClass getSearchClass() {
    return searchClass;
  }

  /**
   * Returns the class under which the finished search is counted. One that the shards have worked
   * on for long is expensive, whatever was estimated. One that has only waited stays simple, so
   * that the latency of that class shows stalls.
   */
  SearchClass classifyOutcome(long tookNanos, @Nullable Throwable failure) {
    if (tookNanos < MIN_LONG_SEARCH_NANOS) {
      return searchClass;
    }
    SearchTrace finished = getTrace();
    long workNanos =
        finished.phaseNanos().getOrDefault(Phase.RESCORE, 0L)
            + finished.queries().stream()
                .mapToLong(query -> query.timing().executionNanos())
                .max()
                .orElse(0);
    // The shard that caused a timeout has reported no time.
    boolean hasSlowScript =
        failure != null
            && KavraException.unwrap(failure) instanceof ReadTimeoutException
            && Bytes.indexOf(search.json(), SCRIPT_KEY) >= 0;
    return 2 * workNanos >= MIN_LONG_SEARCH_NANOS || hasSlowScript
        ? SearchClass.EXPENSIVE
        : searchClass;
  }

  /** Returns the only index of the search, if another node could coordinate it. */
  @Nullable IndexId findForwardableIndex() {
    return forwardableIndexId;
  }

  /** See {@link ReadScope#isStalled}. */
  boolean isStalled() {
    ReadScope scope = startedScope;
    return scope != null && scope.isStalled();
  }

  /** Returns the indices of the latest attempt that has resolved its target. */
  List<IndexMetadata> getResolvedIndices() {
    return resolvedIndices;
  }

  /** Returns the trace up to now, also of a search that has failed. */
  SearchTrace getTrace() {
    ReadScope scope = startedScope;
    return trace.createTrace(scope == null ? 0 : scope.getRequestCount());
  }

  private CompletableFuture<SearchResponse> runPhases(ReadScope scope, ClusterMap map) {
    if (!map.getNameResolver().isSlowToResolve(target.expression())) {
      return runPhases(scope, map, target.resolveIndices(map));
    }
    return scope
        .submitTask(ResumableTask.fromStep(() -> target.resolveIndices(map)))
        .thenCompose(metadata -> runPhases(scope, map, metadata));
  }

  private CompletableFuture<SearchResponse> runPhases(
      ReadScope scope, ClusterMap map, List<IndexMetadata> metadata) {
    requestedTarget.indexScope().checkIndices(requestedTarget.expression(), metadata);
    resolvedIndices = metadata;
    if (search.pipeline() != null) {
      fusion = PipelineResolver.resolveFusion(search, map, metadata);
    }
    if (metadata.size() != 1
        || fixedPlan != null
        || !SearchForwarder.isForwardable(requestedTarget, search)) {
      return coordinatePhases(scope, map, metadata);
    }
    forwardableIndexId = metadata.getFirst().id();
    ReadPlan plan = getPlan(map, metadata, 0);
    SearchForwarder forwarder = service.getForwarder();
    Coordinator coordinator =
        hasCoordinated ? null : forwarder.selectCoordinator(map, plan, search.request());
    if (coordinator == null) {
      return coordinatePhases(scope, map, metadata);
    }
    return compileSearch(scope, map, metadata)
        .thenCompose(
            compiled ->
                forwarder.forwardSearch(
                    createContext(scope), coordinator, plan, compiled.getFirst()))
        .thenCompose(
            response ->
                response
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> coordinatePhases(scope, map, metadata)));
  }

  private CompletableFuture<SearchResponse> coordinatePhases(
      ReadScope scope, ClusterMap map, List<IndexMetadata> metadata) {
    hasCoordinated = true;
    if (!target.isBatchWork()) {
      for (int i = 0; i < metadata.size(); i++) {
        scope.checkAdmission(getPlan(map, metadata, i));
      }
    }
    CompletableFuture<SearchResponse> response =
        compileSearch(scope, map, metadata)
            .thenCompose(
                compiled -> {
                  scope.setSingleIndexSearch(findSingleIndexSearch(compiled));
                  if (search.sumsStatistics() && compiled.size() > 1) {
                    return prepareIndicesTogether(scope, listPlans(map, metadata), compiled);
                  }
                  List<CompletableFuture<SearchedIndex>> pending = new ArrayList<>(compiled.size());
                  for (int i = 0; i < compiled.size(); i++) {
                    pending.add(prepareIndex(scope, getPlan(map, metadata, i), compiled.get(i)));
                  }
                  return Futures.collectUntilFailure(pending);
                })
            .thenCompose(
                indices ->
                    admitSearch(scope, indices)
                        .thenCompose(_ -> searchIndices(scope, map, indices)));
    return search.knnClauses().isEmpty()
        ? response
        : response.exceptionallyCompose(failure -> reselectIfChanged(scope, map, failure));
  }

  /**
   * Any phase that runs the query on a shard can find that a neighbor has changed, not only the
   * first.
   */
  private CompletableFuture<SearchResponse> reselectIfChanged(
      ReadScope scope, ClusterMap map, Throwable failure) {
    if (KavraException.from(failure).getType() != ErrorType.VERSION_CONFLICT) {
      return CompletableFuture.failedFuture(failure);
    }
    if (reselectionCount == MAX_REPEAT_COUNT) {
      throw ErrorType.UNAVAILABLE.createException(
          "writes changed a neighbor of the [knn] query in each of %d attempts; repeat the search, or use a point in time",
          MAX_REPEAT_COUNT + 1);
    }
    reselectionCount++;
    return repeatPhases(createContext(scope), map);
  }

  private CompletableFuture<List<SearchCompiler.IndexSearch>> compileSearch(
      ReadScope scope, ClusterMap map, List<IndexMetadata> metadata) {
    SearchCompiler compiler = service.getCompiler();
    if (search.moreLikeThisClauses().isEmpty() && search.knnClauses().isEmpty()) {
      return compiler.compileSearch(scope, target, search, _ -> search, metadata, nowMillis);
    }
    List<ReadPlan> plans = listPlans(map, metadata);
    CompletableFuture<List<ParsedSearch>> expanded =
        search.moreLikeThisClauses().isEmpty()
            ? completedFuture(Collections.nCopies(plans.size(), search))
            : new MoreLikeThisPhase(service, scope, search, plans).rewriteSearch(requestedTarget);
    return expanded
        .thenCompose(
            searches ->
                search.knnClauses().isEmpty()
                    ? completedFuture(searches)
                    : selectNeighbors(scope, plans, searches))
        .thenCompose(
            searches ->
                compiler.compileSearch(scope, target, search, searches::get, metadata, nowMillis));
  }

  private CompletableFuture<List<ParsedSearch>> selectNeighbors(
      ReadScope scope, List<ReadPlan> plans, List<ParsedSearch> searches) {
    List<NeighborPhase> phases =
        Streams.zip(
                plans.stream(),
                searches.stream(),
                (plan, indexSearch) ->
                    new NeighborPhase(
                        service.getNeighborReads(),
                        scope,
                        plan,
                        indexSearch,
                        statistics.estimateDocumentCount(plan)))
            .toList();
    boolean requiresSameVectors = pointInTime == null && reselectionCount < MAX_REPEAT_COUNT;
    return admitSearch(scope, Iterables.any(phases, NeighborPhase::isExpensive))
        .thenCompose(
            _ -> {
              trace.enterPhase(Phase.QUERY);
              return Futures.collectUntilFailure(
                  phases.stream()
                      .map(
                          phase ->
                              phase.rewriteSearch(
                                  target.findAliasFilter(phase.plan().index()),
                                  nowMillis,
                                  searchClass,
                                  requiresSameVectors))
                      .toList());
            });
  }

  /** Suggestions and {@code more_like_this} read fields that the compiled request does not name. */
  private @Nullable SearchRequest findSingleIndexSearch(List<SearchCompiler.IndexSearch> compiled) {
    return compiled.size() == 1
            && pointInTime == null
            && search.suggestions().isEmpty()
            && search.moreLikeThisClauses().isEmpty()
            && search.knnClauses().isEmpty()
        ? compiled.getFirst().compiled().getRequest()
        : null;
  }

  private List<ReadPlan> listPlans(ClusterMap map, List<IndexMetadata> metadata) {
    return IntStream.range(0, metadata.size()).mapToObj(i -> getPlan(map, metadata, i)).toList();
  }

  private ReadPlan getPlan(ClusterMap map, List<IndexMetadata> metadata, int position) {
    if (pointInTime != null && target instanceof PointInTimeDefinition definition) {
      return definition.createPlan(position, pointInTime);
    }
    if (fixedPlan != null && fixedPlan.index().equals(metadata.get(position))) {
      return fixedPlan;
    }
    ReadPlan plan = service.getDispatcher().getPlan(map, metadata.get(position));
    DistinctReplicas replicas = target.findDistinctReplicas();
    return replicas == null ? plan : replicas.restrictPlan(plan);
  }

  private CompletableFuture<SearchedIndex> prepareIndex(
      ReadScope scope, ReadPlan plan, SearchCompiler.IndexSearch indexSearch) {
    CompiledSearch compiled = indexSearch.compiled();
    IndexMetadata index = plan.index();
    trace.enterPhase(Phase.STATISTICS);
    List<StatisticsKey> keys = compiled.getStatisticsKeys();
    boolean usesHints =
        pointInTime == null
            && !keys.isEmpty()
            && index.schema().featureVersion().isAtLeast(FeatureVersion.V6);
    SearchStatistics guess =
        usesHints && mayGuessStatistics()
            ? service.getHints().guessStatistics(index.id(), keys)
            : null;
    Supplier<CompletableFuture<SearchStatistics>> countingRound =
        () ->
            statistics
                .resolveKeys(scope, plan, keys, /* mayUseCache= */ repeatCount < MAX_REPEAT_COUNT)
                .thenApply(
                    values -> {
                      if (usesHints) {
                        service
                            .getHints()
                            .recordValues(
                                index.id(),
                                keys,
                                values.values(),
                                guess,
                                /* isShared= */ plan.routes().size() > 1);
                      }
                      return values;
                    });
    SearchedIndex guessed =
        guess == null ? null : createIndex(plan, indexSearch, guess, /* isGuessed= */ true);
    // A wrong guess would double the cost of an expensive search.
    boolean isGuessAllowed = guessed != null && !guessed.isExpensive();
    boolean isOnlyIndex = resolvedIndices.size() == 1;
    // The only shard of a search scores with its own counts, whatever the guess.
    boolean needsNoGuess = isOnlyIndex && plan.routes().size() == 1;
    if (guess != null
        && isGuessAllowed
        && isOnlyIndex
        && !needsNoGuess
        && !hasRefreshedHints
        && service.getHints().tryBeginRefresh(index.id(), guess, plan.routes().size())) {
      hasRefreshedHints = true;
      return statistics
          .refreshHints(scope, plan, keys, guess)
          .thenCompose(
              _ -> {
                scope.discardReplies();
                return prepareIndex(scope, plan, indexSearch);
              });
    }
    if (guessed != null
        && isGuessAllowed
        && (needsNoGuess || service.getHints().isLikelyRight(index.id(), guessed.statistics()))) {
      return completedFuture(guessed);
    }
    CompletableFuture<SearchStatistics> counted =
        guessed != null && isGuessAllowed && isOnlyIndex
            ? FramedCount.countStatistics(createContext(scope), guessed, countingRound)
            : countingRound.get();
    return counted.thenApply(values -> createCountedIndex(plan, indexSearch, values));
  }

  /** Gives all indices the sums of their statistics. */
  private CompletableFuture<List<SearchedIndex>> prepareIndicesTogether(
      ReadScope scope, List<ReadPlan> plans, List<SearchCompiler.IndexSearch> searches) {
    trace.enterPhase(Phase.STATISTICS);
    return statistics
        .sumKeys(
            scope, plans, Lists.transform(searches, each -> each.compiled().getStatisticsKeys()))
        .thenApply(
            sums ->
                IntStream.range(0, plans.size())
                    .mapToObj(i -> createCountedIndex(plans.get(i), searches.get(i), sums.get(i)))
                    .toList());
  }

  private SearchedIndex createCountedIndex(
      ReadPlan plan, SearchCompiler.IndexSearch indexSearch, SearchStatistics counted) {
    for (UsedStatistics pinned : target.pinnedStatistics()) {
      if (pinned.indexId().equals(plan.index().id())) {
        pinned.overwriteValues(indexSearch.compiled().getStatisticsKeys(), counted.values());
      }
    }
    return createIndex(plan, indexSearch, counted, /* isGuessed= */ false);
  }

  private boolean mayGuessStatistics() {
    return repeatCount == 0
        && !samplesValues
        && !target.isBatchWork()
        && target.pinnedStatistics().isEmpty();
  }

  private SearchedIndex createIndex(
      ReadPlan plan,
      SearchCompiler.IndexSearch indexSearch,
      SearchStatistics values,
      boolean isGuessed) {
    return new SearchedIndex(
        plan,
        indexSearch.compiled(),
        indexSearch.json(),
        indexSearch.aliasFilter(),
        values,
        statistics.estimateDocumentCount(plan),
        isGuessed);
  }

  /** Completes when the search may fan out. A search that starts again keeps its permit. */
  private CompletableFuture<Void> admitSearch(ReadScope scope, List<SearchedIndex> indices) {
    return admitSearch(scope, Iterables.any(indices, SearchedIndex::isExpensive));
  }

  private CompletableFuture<Void> admitSearch(ReadScope scope, boolean isExpensive) {
    if (searchClass == SearchClass.EXPENSIVE || !(target.isBatchWork() || isExpensive)) {
      return completedFuture(null);
    }
    if (requestedTarget instanceof ForwardedSearch) {
      throw new ForwardedSearch.DeclinedException("each node admits its own expensive searches");
    }
    trace.enterPhase(Phase.ADMISSION);
    searchClass = SearchClass.EXPENSIVE;
    scope.checkExpensiveAdmission();
    scope.markExpensive();
    CompletableFuture<Void> ticket = service.getAdmission().acquireTicket();
    scope.runOnClose(() -> service.getAdmission().releaseTicket(ticket));
    return ticket.thenRunAsync(() -> {}, scope);
  }

  private CompletableFuture<SearchResponse> searchIndices(
      ReadScope scope, ClusterMap map, List<SearchedIndex> indices) {
    SearchContext context = createContext(scope);
    QueryPhase query = new QueryPhase(context, indices);
    return query
        .searchPartitions()
        .handle(
            (results, failure) ->
                failure == null
                    ? continueWithResults(context, map, query, indices, results)
                    : handleQueryFailure(context, map, indices, failure))
        .thenCompose(Function.identity());
  }

  private SearchContext createContext(ReadScope scope) {
    return new SearchContext(
        service,
        scope,
        search,
        nowMillis,
        searchClass,
        trace,
        samplesValues,
        /* hasOrdinaryPlans= */ pointInTime == null && target.findDistinctReplicas() == null);
  }

  /** A script can reject a score, so a guess must not be the cause of a 400. */
  private CompletableFuture<SearchResponse> handleQueryFailure(
      SearchContext context, ClusterMap map, List<SearchedIndex> indices, Throwable failure) {

    if (KavraException.from(failure).getType().getHttpStatus() != 400
        || !Iterables.any(indices, SearchedIndex::isGuessed)) {
      return CompletableFuture.failedFuture(failure);
    }
    repeatCount++;
    return repeatPhases(context, map);
  }

  private CompletableFuture<SearchResponse> continueWithResults(
      SearchContext context,
      ClusterMap map,
      QueryPhase query,
      List<SearchedIndex> indices,
      List<NodeResult> results) {
    ReadScope scope = context.scope();
    return verifyGuesses(scope, indices, results)
        .thenCompose(
            verified -> {
              if (verified.isEmpty()) {
                return finishSearch(context, map, query, indices, results);
              }
              // The sums are as valid as those of a counting round, so they need no verification.
              context.recordWrongGuess();
              scope.discardReplies();
              return admitSearch(scope, verified)
                  .thenCompose(_ -> searchIndices(scope, map, verified));
            });
  }

  /**
   * Completes with no index if every guess was right, and otherwise with all, and their true
   * statistics.
   */
  private CompletableFuture<List<SearchedIndex>> verifyGuesses(
      ReadScope scope, List<SearchedIndex> indices, List<NodeResult> results) {
    List<CompletableFuture<Verification>> pending = new ArrayList<>(indices.size());
    for (SearchedIndex index : indices) {
      pending.add(
          index.isGuessed()
              ? service
                  .getHints()
                  .verifyGuess(
                      scope,
                      index.getIndexId(),
                      index.compiled().getStatisticsKeys(),
                      index.statistics(),
                      collectFromReplies(index, results, QueryReply::counts))
              : completedFuture(new Verification(index.statistics(), /* areScoresValid= */ true)));
    }
    return Futures.collectUntilFailure(pending)
        .thenApply(
            outcomes ->
                Iterables.all(outcomes, Verification::areScoresValid)
                    ? List.of()
                    : IntStream.range(0, indices.size())
                        .mapToObj(
                            i ->
                                indices.get(i).withVerifiedStatistics(outcomes.get(i).statistics()))
                        .toList());
  }

  private static <T> List<T> collectFromReplies(
      SearchedIndex index, List<NodeResult> results, Function<QueryReply, List<T>> selector) {
    List<T> values = new ArrayList<>(index.getShardCount());
    for (NodeResult result : results) {
      if (result.getIndex().getIndexId().equals(index.getIndexId())) {
        values.addAll(selector.apply(result.getReply().body()));
      }
    }
    return values;
  }

  private CompletableFuture<SearchResponse> finishSearch(
      SearchContext context,
      ClusterMap map,
      QueryPhase query,
      List<SearchedIndex> indices,
      List<NodeResult> results) {
    ReadScope scope = context.scope();
    DistinctReplicas replicas = target.findDistinctReplicas();
    if (replicas != null) {
      replicas.recordReplies(Lists.transform(results, NodeResult::getReply), map);
    }
    if (pointInTime != null || confirmStatistics(indices, results)) {
      NodeResults nodes = new NodeResults(context, query, results);
      ResultPhases phases =
          new ResultPhases(
              context, indices, nodes, fusion, requireNonNullElse(modelsByName, Map.of()));
      return new GroupPhase(context, phases, nodes)
          .createResponse()
          .thenCompose(
              page -> {
                if (phases.needsSamples()) {
                  samplesValues = true;
                  return repeatPhases(context, map);
                }
                return search.suggestions().isEmpty()
                    ? completedFuture(page)
                    : new SuggestPhase(scope, statistics, indices)
                        .addSuggestions(search.suggestions(), page);
              });
    }
    repeatCount++;
    return repeatPhases(context, map);
  }

  private CompletableFuture<SearchResponse> repeatPhases(SearchContext context, ClusterMap map) {
    context.recordRepeatedRequest();
    context.scope().discardAttempt();
    return runPhases(context.scope(), map);
  }

  /** Returns whether the search used the statistics of the state that it has read. */
  private boolean confirmStatistics(List<SearchedIndex> indices, List<NodeResult> results) {
    boolean areScoresValid = true;
    for (SearchedIndex index : indices) {
      List<ShardProgress> shards = collectFromReplies(index, results, QueryReply::shards);
      statistics.recordProgress(index.getIndexId(), shards);
      areScoresValid &=
          repeatCount == MAX_REPEAT_COUNT
              || index.isGuessed()
              || !statistics.isSuperseded(index.getIndexId(), index.statistics(), shards);
    }
    return areScoresValid;
  }
}
