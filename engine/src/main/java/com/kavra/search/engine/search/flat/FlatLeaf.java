package com.kavra.search.engine.search.flat;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.match.ColumnMatcher;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.pass.HitCounter;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.rank.ColumnOrder;
import com.kavra.search.engine.search.score.BoundedFunctions;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.NumericSortColumn;
import com.kavra.search.model.mapping.EncodedRange;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link FlatQuery} in one leaf, within one time slice, where it can be preempted. It opens
 * each clause and each filter only when a candidate needs it. Not thread-safe.
 *
 * <p>Ranking and counting each give up if the leaf lacks an index, or if they would evaluate so
 * many candidates that the general executor is faster. That one then continues with the threshold
 * that has been reached.
 */
public final class FlatLeaf {
  /**
   * About 2 ms of candidates. The general executor takes as long for such searches, and only once
   * they have built its indexes of the columns.
   */
  private static final int MAX_RANKED_CANDIDATES = 60_000;

  private static final int MAX_RANKED_CANDIDATES_PER_HIT = 32;

  /** The general executor counts more matches faster, a word at a time. */
  private static final int MAX_COUNTED_CANDIDATES = 4096;

  /** For a smaller count, so many candidates mean that filters reject most, which it probes too. */
  private static final int MAX_FILTERED_CANDIDATES = 40_000;

  /** So many probes of a keyword cost as much as the general executor's planning. */
  private static final int MAX_PROBED_COUNT = 2048;

  private static final int MAX_PROBES_PER_KEYWORD_DOCUMENT = 3;

  final LeafContext context;
  final FlatQuery query;
  private final TermWeight[] weights;
  private final Binder binder;

  // By clause. An opened clause is null if the leaf lacks its field, or the index of that.
  private final @Nullable LeafClause[] clauses;
  private final @Nullable Scorer[] generalScorers;
  private int openedClauseMask;
  private int unindexedClauseMask;

  /** The filters of the query, and then the visible documents. Each is null until it is needed. */
  private final @Nullable Matcher[] filters;

  /** By keyword, what replaces its filter. */
  private final @Nullable KeywordProbe[] keywordProbes;

  /** Gives the conditions that the two executors evaluate alike. */
  public interface Binder {
    /** Returns a binder of the leaf of {@code context}. */
    LeafBinder createBinder(LeafContext context, Matcher visibleDocuments);

    /** Returns the live documents of {@code leaf} in the partitions that are searched. */
    Matcher matchVisibleDocuments(Leaf leaf);
  }

  /**
   * The ranking that is left to the general executor.
   *
   * @param collector ignores the hits that have been collected
   * @param query the part that scores, without the clauses that have been ranked
   * @param hasSortedPrefixes whether all of that has prefixes here, which are not worth building
   *     twice
   */
  public record Remainder(HitCollector collector, QueryPlan query, boolean hasSortedPrefixes) {}

  /** The loads of {@code context} must not suspend it. */
  public FlatLeaf(FlatQuery query, TermWeight[] weights, Binder binder, LeafContext context) {
    this.query = query.adaptTo(context.getLeaf());
    this.weights = weights;
    this.binder = binder;
    this.context = context;
    clauses = new LeafClause[query.clauses.size()];
    generalScorers = new Scorer[clauses.length];
    filters = new Matcher[this.query.filters.size() + 1];
    keywordProbes = new KeywordProbe[this.query.keywords.size()];
  }

  /** Passes competitive hits to {@code collector}. Returns null if those were all. */
  public @Nullable Remainder rankHits(HitCollector collector, Scratch scratch) {
    BoundedFunctions functions = null;
    if (query.functions != null) {
      functions = BoundedFunctions.create(createBinder().bindFunctionSet(query.functions));
      if (functions == null) {
        return new Remainder(collector, query.functions, /* hasSortedPrefixes= */ false);
      }
    }
    collector.startLeaf(context);
    DistinctCollector distinct = new DistinctCollector(collector);
    int maxCandidateCount =
        MAX_RANKED_CANDIDATES + MAX_RANKED_CANDIDATES_PER_HIT * collector.getLimit();
    HitBatch batch = new HitBatch(this, distinct, functions, maxCandidateCount, scratch);
    int unrankedMask = 0;
    boolean hasPrefixes = true;
    for (int index = 0; index < clauses.length; index++) {
      boolean isRanked =
          query.sortColumn == null
              ? tryRankByScore(index, batch)
              : tryRankByColumn(index, query.sortColumn, batch);
      if (!isRanked) {
        unrankedMask |= 1 << index;
        LeafClause clause = clauses[index];
        hasPrefixes &= clause != null && clause.hasRoomForSortedLeads();
      }
    }
    batch.releaseArrays();
    return unrankedMask == 0
        ? null
        : new Remainder(
            distinct.getRemainderCollector(), query.selectClauses(unrankedMask), hasPrefixes);
  }

  /** Adds the leaf's hits to {@code counter}, or returns false having added none. */
  public boolean tryCountHits(HitCounter counter, Scratch scratch) {
    int minimumCount = countBySize();
    if (minimumCount >= counter.getRemainingCount()) {
      counter.addHits(minimumCount);
      counter.markInexact();
      return true;
    }
    boolean hasSeveralLeads =
        clauses.length > 1
            || query.clauses.getFirst().minimumCount() < query.clauses.getFirst().terms().length;
    CountBatch batch =
        new CountBatch(
            this,
            counter,
            hasSeveralLeads,
            counter.getRemainingCount() <= MAX_COUNTED_CANDIDATES
                ? MAX_FILTERED_CANDIDATES
                : MAX_COUNTED_CANDIDATES,
            scratch);
    boolean isComplete = true;
    for (int index = 0; index < clauses.length && isComplete; index++) {
      isComplete = tryCountClause(index, batch);
    }
    batch.releaseArrays();
    if (!isComplete && batch.getMissingCount() > 0) {
      return false;
    }
    counter.addHits(batch.getHitCount());
    if (!isComplete) {
      counter.stopCounting();
    }
    return true;
  }

  /**
   * Moves the documents that have every keyword to the start, and returns their number.
   *
   * @param provenConditions a bit for each keyword that all documents are known to have
   */
  int retainByKeywords(int[] documents, int count, int provenConditions, Scratch scratch) {
    int keptCount = count;
    for (int index = 0; index < query.keywords.size() && keptCount > 0; index++) {
      if ((provenConditions >>> index & 1) == 0) {
        KeywordProbe probe = findProbe(index);
        keptCount =
            probe != null
                ? probe.retainDocuments(documents, keptCount, scratch)
                : getFilter(index).retain(documents, keptCount, scratch);
      }
    }
    return keptCount;
  }

  /** Like {@link #retainByKeywords}, for the other filters and the visible documents. */
  int retainByOtherFilters(int[] documents, int count, Scratch scratch) {
    int keptCount = count;
    for (int index = query.keywords.size(); index < filters.length && keptCount > 0; index++) {
      keptCount = getFilter(index).retain(documents, keptCount, scratch);
    }
    return keptCount;
  }

  /**
   * Returns whether a keyword for which {@code scan} has no set is so much rarer than its positions
   * that the general executor, which leads with the keyword, is faster.
   */
  boolean hasRarerKeyword(PositionScan scan) {
    float positionCount = query.keywords.isEmpty() ? 0 : scan.estimateCount();
    for (int index = 0;
        index < query.keywords.size() && positionCount > MAX_PROBED_COUNT;
        index++) {
      if ((scan.getProvenConditions() >>> index & 1) == 0
          && estimateKeywordCount(index) < positionCount / MAX_PROBES_PER_KEYWORD_DOCUMENT) {
        return true;
      }
    }
    return false;
  }

  /** Raises {@code scores}, which are those of {@code source}, to those of the best clause. */
  void raiseScores(LeafClause source, int[] documents, int count, float[] scores, Scratch scratch) {
    int[] indexes = scratch.borrowInts();
    int[] selected = scratch.borrowInts();
    float[] otherScores = scratch.borrowFloats();
    for (int index = 0; index < clauses.length; index++) {
      float limit = query.clauses.get(index).computeScoreLimit(weights);
      int selectedCount = 0;
      for (int i = 0; i < count && source != clauses[index]; i++) {
        indexes[selectedCount] = i;
        selected[selectedCount] = documents[i];
        selectedCount += scores[i] < limit ? 1 : 0;
      }
      if (selectedCount > 0) {
        scoreClause(index, selected, selectedCount, otherScores, scratch);
      }
      for (int i = 0; i < selectedCount; i++) {
        scores[indexes[i]] = Math.max(scores[indexes[i]], otherScores[i]);
      }
    }
    scratch.release(otherScores);
    scratch.release(selected);
    scratch.release(indexes);
  }

  private void scoreClause(int index, int[] documents, int count, float[] scores, Scratch scratch) {
    LeafClause clause = findClause(index);
    if (clause != null) {
      clause.scoreDocuments(documents, count, scores, scratch);
      return;
    }
    Scorer scorer = generalScorers[index];
    if (scorer == null) {
      scorer = createBinder().bindScorer(query.clausePlans.get(index), Matcher.ALL);
      generalScorers[index] = scorer;
    }
    scorer.score(documents, count, scores, scratch);
  }

  /** Returns a lower bound of the hits from the size of a term, which is 0 under any filter. */
  private int countBySize() {
    Leaf leaf = context.getLeaf();
    boolean isTermSufficient =
        query.filters.isEmpty() && query.clauses.getFirst().minimumCount() == 1;
    LeafClause clause = isTermSufficient ? findClause(0) : null;
    if (clause == null) {
      return 0;
    }
    int visibleCount = getFilter(query.filters.size()).getMinimumCount(leaf.getMaxDocument());
    return clause.countMostFrequentTerm() - (leaf.getMaxDocument() - visibleCount);
  }

  private boolean tryRankByScore(int clauseIndex, HitBatch batch) {
    TextClause text = query.clauses.get(clauseIndex);
    if (text.computeScoreLimit(weights) < batch.getMinTextScore()) {
      return true;
    }
    LeafClause clause = findClause(clauseIndex);
    for (int rank = 0; clause != null && rank < clause.getLeadCount(); rank++) {
      if (!ScoreScan.tryRankLead(clause, rank, batch)) {
        return false;
      }
    }
    return !isUnindexed(clauseIndex);
  }

  private boolean tryRankByColumn(int clauseIndex, NumericSortColumn sort, HitBatch batch) {
    LeafClause clause = findClause(clauseIndex);
    if (clause == null || clause.getLeadCount() == 0) {
      return !isUnindexed(clauseIndex);
    }
    NumericColumn column = context.getLeaf().getColumn(sort.getFieldName());
    ColumnOrder order = column == null ? null : new ColumnOrder(column, sort, query.sortedRange);
    return new ColumnScan(clause, order, batch).tryRankClause();
  }

  /** Returns whether {@code batch} has had every match of a clause. */
  private boolean tryCountClause(int clauseIndex, CountBatch batch) {
    LeafClause clause = findClause(clauseIndex);
    for (int rank = clause == null ? -1 : clause.getLeadCount() - 1; rank >= 0; rank--) {
      Lead lead = requireNonNull(clause).findLead(rank, /* minScore= */ 0, context);
      if (lead == null) {
        return false;
      }
      PositionScan scan = PositionScan.open(clause, rank, lead, batch);
      float matchCount = scan.estimateCount();
      float missingCount = (float) batch.getMissingCount();
      if (Math.min(matchCount, missingCount) > (float) batch.getRemainingCount()
          || (matchCount < missingCount && hasUnindexedClause())
          || hasRarerKeyword(scan)) {
        return false;
      }
      batch.startLead(clause, matchCount);
      if (!scan.isEmpty() && !scan.listPositions(batch)) {
        return false;
      }
    }
    return !isUnindexed(clauseIndex);
  }

  /** Returns null if no document has the clause's field, or if it {@link #isUnindexed}. */
  private @Nullable LeafClause findClause(int index) {
    if ((openedClauseMask >>> index & 1) == 0) {
      openedClauseMask |= 1 << index;
      TextClause clause = query.clauses.get(index);
      FieldTerms terms = context.getLeaf().getTerms(clause.field().name());
      if (terms != null) {
        clauses[index] = LeafClause.open(clause, weights, terms, context);
        unindexedClauseMask |= clauses[index] == null ? 1 << index : 0;
      }
    }
    return clauses[index];
  }

  private boolean hasUnindexedClause() {
    for (int index = 0; index < clauses.length; index++) {
      LeafClause _ = findClause(index);
    }
    return unindexedClauseMask != 0;
  }

  private boolean isUnindexed(int clauseIndex) {
    return (unindexedClauseMask >>> clauseIndex & 1) != 0;
  }

  private float estimateKeywordCount(int index) {
    KeywordProbe probe = findProbe(index);
    return probe != null
        ? (float) probe.documentCount()
        : getFilter(index).getDensity() * (float) context.getLeaf().getMaxDocument();
  }

  private @Nullable KeywordProbe findProbe(int index) {
    if (keywordProbes[index] == null && filters[index] == null) {
      keywordProbes[index] = KeywordProbe.findProbe(query.keywords.get(index), context);
    }
    return keywordProbes[index];
  }

  private Matcher getFilter(int index) {
    Matcher filter = filters[index];
    if (filter == null) {
      filter =
          index == query.filters.size()
              ? binder.matchVisibleDocuments(context.getLeaf())
              : bindFilter(query.filters.get(index));
      filters[index] = filter;
    }
    return filter;
  }

  private LeafBinder createBinder() {
    return binder.createBinder(context, Matcher.ALL);
  }

  private Matcher bindFilter(QueryPlan plan) {
    if (plan instanceof QueryPlan.InRange(String field, EncodedRange range)) {
      NumericColumn column = context.getLeaf().getColumn(field);
      return column == null ? Matcher.NONE : ColumnMatcher.matchRangeByProbes(column, range);
    }
    return createBinder().bindMatcher(plan);
  }
}
