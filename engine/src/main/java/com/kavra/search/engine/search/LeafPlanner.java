package com.kavra.search.engine.search;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.aggregation.AggregationSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.pass.AggregationPass;
import com.kavra.search.engine.search.pass.CountingPass;
import com.kavra.search.engine.search.pass.HitCounter;
import com.kavra.search.engine.search.pass.LeafPlan;
import com.kavra.search.engine.search.pass.RankingPass;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.rank.ColumnOrder;
import com.kavra.search.engine.search.rank.DistanceTierSource;
import com.kavra.search.engine.search.rank.ElementValuePruning;
import com.kavra.search.engine.search.rank.LeafRanker;
import com.kavra.search.engine.search.rank.Pruning;
import com.kavra.search.engine.search.rank.ScorePruning;
import com.kavra.search.engine.search.rank.ShardDocPruning;
import com.kavra.search.engine.search.rank.TieKeyTierSource;
import com.kavra.search.engine.search.rank.TierSource;
import com.kavra.search.engine.search.rank.ValuePruning;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.CombinedSortColumn;
import com.kavra.search.engine.search.sort.DistanceSortColumn;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.NumericSortColumn;
import com.kavra.search.engine.search.sort.ShardDocColumn;
import com.kavra.search.engine.search.sort.SortPlan;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.search.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides how one search ranks, counts and aggregates one leaf. If its context is suspended
 * afterwards, a plan must be discarded and made again. Not thread-safe.
 *
 * <p>It binds the filters first. If a cached ranking of the text then gives the leaf's hits, no
 * scorer is bound, and unless hits must be counted or aggregated, no term is looked up. The passes
 * are, in order:
 *
 * <ol>
 *   <li>tiers of the most promising documents, which often complete the ranking
 *   <li>a {@link CountingPass} or an {@link AggregationPass}, which may rank the blocks that it
 *       visits
 *   <li>a {@link RankingPass} over the other blocks
 *   <li>the live documents that aggregations read, and the move of the leaf's buckets into the
 *       search's
 * </ol>
 */
final class LeafPlanner {
  private final SearchState state;
  private final LeafContext context;
  private final Leaf leaf;
  private final Matcher visibleDocuments;
  private @Nullable CachedRanking cachedRanking;
  private boolean isRanked;
  private boolean isCounted;

  LeafPlanner(SearchState state, LeafContext context) {
    this.state = state;
    this.context = context;
    this.leaf = context.getLeaf();
    this.visibleDocuments =
        PartitionDocuments.matchWithoutLoading(context, state.scope().partitions());
  }

  LeafPlan planSearch(Scratch scratch) {
    LeafPlan plan = new LeafPlan();
    if (visibleDocuments == Matcher.NONE) {
      return plan;
    }
    LeafBinder leafBinder = state.createBinder(context, visibleDocuments);
    LeafBinder binder = restrictToUsedMatches(leafBinder);
    Matcher filter = bindFilters(binder);
    Matcher postFilter = binder.bindMatcher(state.search().getPostFilter());
    Matcher outerFilter = Conjunction.intersect(postFilter, visibleDocuments);
    if (cachedRanking == null && !context.isSuspended() && filter != Matcher.NONE) {
      applyCachedRanking(filter, outerFilter, scratch);
    }
    HitCollector collector = isRanked ? null : state.collector();
    if (collector == null && !needsAllMatches()) {
      return plan;
    }
    Scorer scorer = null;
    if (filter != Matcher.NONE && collector != null && state.search().getSort().needsScores()) {
      scorer = binder.bindScorer(removeUncompetitiveClauses(collector), filter);
    } else if (filter != Matcher.NONE) {
      filter = Conjunction.intersect(filter, binder.bindMatcher(state.query().scored()));
    }
    Matcher matches = scorer == null ? filter : Conjunction.intersect(scorer.getMatcher(), filter);
    if (matches == Matcher.NONE && !state.aggregations().readsLiveDocuments()) {
      return plan;
    }
    state.aggregations().startLeaf(leafBinder);
    LeafRanker ranker =
        collector == null
            ? null
            : createRanker(collector, scorer, Conjunction.intersect(filter, outerFilter));
    if (!context.isSuspended()) {
      addPasses(plan, matches, postFilter, ranker);
    }
    return plan;
  }

  /**
   * Returns, after the search of this leaf, whether {@link #planCachedRanking} is worth running.
   */
  boolean needsCachedRanking() {
    return cachedRanking != null && cachedRanking.isWorthComputing();
  }

  /** Plans to rank the text without its filters, and to cache the result. */
  LeafPlan planCachedRanking() {
    CachedRanking target = requireNonNull(cachedRanking);
    HitCollector collector = target.createCollector();
    // Deleted documents are ranked too: an older snapshot may still see them.
    Scorer scorer =
        state.createBinder(context, Matcher.ALL).bindScorer(state.query().scored(), Matcher.ALL);
    LeafRanker ranker = createRanker(collector, scorer, Matcher.ALL);
    LeafPlan plan = new LeafPlan();
    plan.addPass(ranker::rankTierBatch);
    plan.addPass(new RankingPass(ranker));
    plan.addPass(
        _ -> {
          target.storeMatches(collector);
          return true;
        });
    return plan;
  }

  /**
   * Aggregations use the matches that the post filter excludes, on which a min_score must decide.
   */
  private LeafBinder restrictToUsedMatches(LeafBinder binder) {
    QueryPlan query = state.search().getQuery();
    QueryPlan postFilter = state.search().getPostFilter();
    return postFilter instanceof QueryPlan.All
            || (!state.aggregations().isEmpty() && query.hasMinScore())
        ? binder.restrictTo(query)
        : binder.restrictTo(query).restrictTo(postFilter);
  }

  private Matcher bindFilters(LeafBinder binder) {
    Matcher filter = Matcher.ALL;
    for (QueryPlan.Filtered filtered : state.query().filters()) {
      filter =
          filter == Matcher.NONE
              ? filter
              : Conjunction.intersect(filter, binder.bindFilter(filtered));
    }
    return filter;
  }

  private void applyCachedRanking(Matcher filter, Matcher outerFilter, Scratch scratch) {
    cachedRanking = CachedRanking.lookUp(state, context);
    if (cachedRanking != null) {
      Matcher hitFilter = Conjunction.intersect(filter, outerFilter);
      isRanked = cachedRanking.collectHits(hitFilter, scratch);
      isCounted =
          state.aggregations().isEmpty()
              && needsCount()
              && cachedRanking.countHits(hitFilter, scratch);
    }
  }

  private boolean needsCount() {
    return !isCounted && !state.counter().skipIfPastLimit();
  }

  private boolean needsAllMatches() {
    return !state.aggregations().isEmpty() || needsCount();
  }

  private LeafRanker createRanker(HitCollector collector, @Nullable Scorer scorer, Matcher filter) {
    collector.startLeaf(context);
    return new LeafRanker(
        collector, scorer, filter, choosePruning(collector, scorer, filter), leaf.getMaxDocument());
  }

  private Pruning choosePruning(HitCollector collector, @Nullable Scorer scorer, Matcher filter) {
    SortPlan sort = state.search().getSort();
    if (scorer != null && sort.isLedByRelevance()) {
      return createScorePruning(collector, scorer, filter);
    }
    if (!sort.needsAllScores()
        && sort.keys().getFirst() instanceof SortKey.Doc(boolean descending)
        && !descending) {
      return TieKeyTierSource.createPruning(leaf, scorer, collector);
    }
    if (!sort.needsAllScores() && sort.columns().getFirst() instanceof ShardDocColumn position) {
      return new ShardDocPruning(context, position, scorer, collector);
    }
    if (!sort.needsAllScores()
        && sort.columns().getFirst() instanceof CombinedSortColumn combined) {
      return chooseElementPruning(combined, collector, scorer);
    }
    if (!sort.needsAllScores()
        && sort.columns().getFirst() instanceof DistanceSortColumn distance) {
      return DistanceTierSource.createPruning(leaf, distance, scorer, filter, collector);
    }
    if (sort.needsAllScores() || !(sort.columns().getFirst() instanceof NumericSortColumn order)) {
      return Pruning.keepAll(scorer);
    }
    NumericColumn column = leaf.getColumn(order.getFieldName());
    if (column == null) {
      return Pruning.keepAll(scorer);
    }
    return ValuePruning.create(
        leaf,
        new ColumnOrder(column, order, state.search().getSortedRange()),
        scorer,
        filter,
        collector,
        state.usesSortedPrefixes());
  }

  private Pruning createScorePruning(HitCollector collector, Scorer scorer, Matcher filter) {
    List<TierSource> sources = new ArrayList<>(2);
    TierSource ranking = cachedRanking == null ? null : cachedRanking.openTiers(collector);
    if (ranking != null) {
      sources.add(ranking);
    }
    float hitDensity = filter.getDensity() * scorer.getMatcher().getDensity();
    TierSource ties = TieKeyTierSource.createForEqualScores(leaf, scorer, collector, hitDensity);
    if (ties != null
        && state.search().getSort().isPlainRelevance()
        && collector instanceof TopHits) {
      sources.add(ties);
    }
    return new ScorePruning(scorer, collector, filter.getDensity(), sources);
  }

  private Pruning chooseElementPruning(
      CombinedSortColumn sort, HitCollector collector, @Nullable Scorer scorer) {
    NumericSortColumn order = sort.findBoundingOrder();
    if (order == null) {
      return Pruning.keepAll(scorer);
    }
    LeafBinder binder = state.createBinder(context, visibleDocuments);
    LeafBinder level = sort.openValueLevel(binder);
    NumericColumn column = level.getContext().getLeaf().getColumn(order.getFieldName());
    return column == null
        ? Pruning.keepAll(scorer)
        : new ElementValuePruning(column, level.joinFrom(binder), order, scorer, collector);
  }

  private void addPasses(
      LeafPlan plan, Matcher matches, Matcher postFilter, @Nullable LeafRanker ranker) {
    int maxDocument = leaf.getMaxDocument();
    AggregationSet aggregations = state.aggregations();
    if (ranker != null) {
      plan.addPass(ranker::rankTierBatch);
    }
    if (!aggregations.isEmpty()) {
      Matcher visibleMatches = Conjunction.intersect(matches, visibleDocuments);
      plan.addPass(
          new AggregationPass(
              visibleMatches, postFilter, maxDocument, aggregations, state.counter(), ranker));
    } else if (needsCount() && !(postFilter == Matcher.ALL && countBySize(matches))) {
      Matcher hits = Conjunction.intersect(matches, visibleDocuments, postFilter);

      plan.addPass(new CountingPass(hits, maxDocument, state.counter(), ranker));
    }
    if (ranker != null) {
      plan.addPass(new RankingPass(ranker));
    }
    if (aggregations.readsLiveDocuments()) {
      plan.addPass(
          AggregationPass.collectLiveDocuments(
              aggregations.selectLiveDocuments(visibleDocuments, maxDocument),
              maxDocument,
              aggregations));
    }
    if (!aggregations.isEmpty()) {
      plan.addPass(_ -> aggregations.finishLeaf());
    }
  }

  /** Counts the leaf, or past the limit, from the sizes of sets. Returns whether it could. */
  private boolean countBySize(Matcher matches) {
    int maxDocument = leaf.getMaxDocument();
    int hiddenCount = maxDocument - visibleDocuments.getMinimumCount(maxDocument);
    int minimumCount = matches.getMinimumCount(maxDocument) - hiddenCount;
    boolean isExact = Conjunction.intersect(matches, visibleDocuments).isMinimumCountExact();
    HitCounter counter = state.counter();
    if (!isExact && minimumCount < counter.getRemainingCount()) {
      return false;
    }
    counter.addHits(minimumCount);
    if (!isExact) {
      counter.markInexact();
    }
    return true;
  }

  /**
   * Returns the scored query. A best-clause query loses the clauses that cannot reach the
   * threshold, so that their terms are not loaded.
   */
  private QueryPlan removeUncompetitiveClauses(HitCollector collector) {
    QueryPlan query = state.query().scored();
    if (!(query instanceof QueryPlan.Max(List<QueryPlan> clauses, float tieBreaker))
        || tieBreaker != 0
        || !state.search().getSort().isLedByRelevance()
        || needsAllMatches()) {
      return query;
    }
    List<QueryPlan> competitiveClauses = new ArrayList<>(clauses.size());
    for (QueryPlan clause : clauses) {
      if (clause.computeScoreLimit(state.weights()) >= collector.getMinCompetitiveScore()) {
        competitiveClauses.add(clause);
      }
    }
    return new QueryPlan.Max(competitiveClauses, 0);
  }
}
