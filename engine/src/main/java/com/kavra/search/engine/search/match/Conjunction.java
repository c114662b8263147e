package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.Window;
import com.kavra.search.engine.search.terms.SegmentTerm;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The intersection of matchers. In a block where a clause is sparse, that clause <em>leads</em>: it
 * is enumerated, and the others are probed with the result. The other blocks intersect words.
 */
public final class Conjunction extends Matcher {
  private static final Comparator<Matcher> SPARSEST_FIRST =
      (left, right) ->
          Float.compare(left.getSummary().sparseBlockSize(), right.getSummary().sparseBlockSize());

  /** In the order of probing: cheap and selective clauses first. */
  private final Matcher[] clauses;

  private @Nullable BlockSummary summary;

  /**
   * What enumerates the matches: this instance, or one with combined terms. Chosen on first use.
   */
  private @Nullable Matcher enumerator;

  private Conjunction(Matcher[] clauses) {
    super(
        estimateDensity(clauses, Matcher::getDensity),
        estimateProbeNanos(clauses),
        estimateWordNanos(clauses));
    this.clauses = clauses;
  }

  /** Returns the intersection of {@code matchers}, which is {@link #ALL} if there are none. */
  public static Matcher intersect(Matcher... matchers) {
    int clauseCount = 0;
    Matcher onlyOperand = ALL;
    int operandCount = 0;
    for (Matcher matcher : matchers) {
      if (matcher == NONE) {
        return NONE;
      }
      if (matcher != ALL) {
        clauseCount += matcher instanceof Conjunction nested ? nested.clauses.length : 1;
        onlyOperand = matcher;
        operandCount++;
      }
    }
    if (operandCount <= 1) {
      return onlyOperand;
    }
    CurrentTask.pollPreemption();
    Matcher[] clauses = new Matcher[clauseCount];
    int size = 0;
    for (Matcher matcher : matchers) {
      if (matcher instanceof Conjunction nested) {
        for (Matcher clause : nested.clauses) {
          insertInProbeOrder(clauses, size++, clause);
        }
      } else if (matcher != ALL) {
        insertInProbeOrder(clauses, size++, matcher);
      }
    }
    return new Conjunction(adaptToEachOther(clauses));
  }

  /** Adapts the clauses to the rarest, and then that one to the rarest of the others. */
  private static Matcher[] adaptToEachOther(Matcher[] clauses) {
    int lead = 0;
    for (int i = 1; i < clauses.length; i++) {
      lead = clauses[i].getDensity() < clauses[lead].getDensity() ? i : lead;
    }
    float otherDensity = 1;
    for (int i = 0; i < clauses.length; i++) {
      if (i != lead) {
        clauses[i] = clauses[i].adaptToLead(clauses[lead].getDensity());
        otherDensity = Math.min(otherDensity, clauses[i].getDensity());
      }
    }
    clauses[lead] = clauses[lead].adaptToLead(otherDensity);
    return clauses;
  }

  /** Returns the intersection of those clauses of {@code matcher} that {@code selector} accepts. */
  public static Matcher selectClauses(Matcher matcher, Predicate<Matcher> selector) {
    if (!(matcher instanceof Conjunction conjunction)) {
      return selector.test(matcher) ? matcher : ALL;
    }
    Matcher[] selected = new Matcher[conjunction.clauses.length];
    int selectedCount = 0;
    for (Matcher clause : conjunction.clauses) {
      if (selector.test(clause)) {
        selected[selectedCount++] = clause;
      }
    }
    return selectedCount == selected.length
        ? matcher
        : intersect(Arrays.copyOf(selected, selectedCount));
  }

  /** Like {@link #intersect}, for a matcher that uses no co-occurrence index. */
  static Matcher intersectPostings(Matcher[] matchers) {
    Matcher result = intersect(matchers);
    if (result instanceof Conjunction conjunction) {
      conjunction.enumerator = conjunction;
    }
    return result;
  }

  @Override
  Matcher adaptToLead(float leadDensity) {
    Matcher[] adapted = adaptAllToLead(clauses, leadDensity);
    return adapted == clauses ? this : intersect(adapted);
  }

  @Override
  BlockSummary getSummary() {
    if (summary == null) {
      summary =
          getEnumerator() == this ? BlockSummary.intersect(clauses) : getEnumerator().getSummary();
    }
    return summary;
  }

  @Override
  public @Nullable MatchCounter openListCounter(Matcher filter, int maxDocument) {
    if (getEnumerator() != this) {
      return getEnumerator().openListCounter(filter, maxDocument);
    }
    int lead = 0;
    for (int i = 1; i < clauses.length; i++) {
      lead = clauses[i].measureDensity() < clauses[lead].measureDensity() ? i : lead;
    }
    if (!(clauses[lead] instanceof CooccurrenceMatcher || clauses[lead] instanceof Disjunction)) {
      return null;
    }
    Matcher[] others = clauses.clone();
    others[lead] = filter;
    return clauses[lead].openListCounter(intersect(others), maxDocument);
  }

  @Override
  public float measureDensity() {
    return getEnumerator() == this
        ? estimateDensity(clauses, Matcher::measureDensity)
        : getEnumerator().measureDensity();
  }

  private Matcher getEnumerator() {
    if (enumerator == null) {
      Matcher[] combined = CooccurrenceMatcher.combineTerms(clauses);
      enumerator = combined.length == clauses.length ? this : intersect(combined);
    }
    return enumerator;
  }

  @Override
  public List<SegmentTerm> listRequiredTerms() {
    List<SegmentTerm> terms = new ArrayList<>();
    for (Matcher clause : clauses) {
      terms.addAll(clause.listRequiredTerms());
    }
    return terms;
  }

  @Override
  public List<CoveringTerm> listCoveringTerms() {
    List<CoveringTerm> rarest = List.of();
    int lead = 0;
    long minDocumentCount = Long.MAX_VALUE;
    for (int i = 0; i < clauses.length; i++) {
      List<CoveringTerm> terms = clauses[i].listCoveringTerms();
      long documentCount = 0;
      for (CoveringTerm covering : terms) {
        documentCount += covering.term().getDocumentCount();
      }
      if (!terms.isEmpty() && documentCount < minDocumentCount) {
        rarest = terms;
        lead = i;
        minDocumentCount = documentCount;
      }
    }
    Matcher[] others = clauses.clone();
    others[lead] = ALL;
    return CoveringTerm.restrictAll(rarest, intersect(others));
  }

  /** Assumes that the clauses are independent. */
  @Override
  public @Nullable Matcher selectCountingSubset(float minDensity) {

    float density = 1;
    for (Matcher clause : clauses) {
      density *= clause.getDensity();
    }
    Matcher[] subsets = new Matcher[clauses.length];
    for (int i = 0; i < clauses.length; i++) {
      float otherDensity = density / clauses[i].getDensity();
      Matcher subset =
          density >= minDensity ? clauses[i].selectCountingSubset(minDensity / otherDensity) : null;
      if (subset == null) {
        return null;
      }
      subsets[i] = subset;
      density = otherDensity * subset.getDensity();
    }
    return Arrays.equals(subsets, clauses) ? this : intersect(subsets);
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    return retainOthers(ALL, documents, count, scratch);
  }

  @Override
  public void mark(int[] documents, int count, int[] marks, Scratch scratch) {
    int[] batchIndexes = scratch.borrowInts();
    int matchCount = findMatches(documents, count, batchIndexes, scratch);
    for (int i = 0; i < matchCount; i++) {
      marks[batchIndexes[i]]++;
    }
    scratch.release(batchIndexes);
  }

  @Override
  public int findMatches(int[] documents, int count, int[] batchIndexes, Scratch scratch) {
    int[] survivors = scratch.borrowInts();
    int[] survivorIndexes = scratch.borrowInts();
    int matchCount = clauses[0].findMatches(documents, count, batchIndexes, scratch);
    for (int clause = 1; clause < clauses.length && matchCount > 0; clause++) {
      for (int i = 0; i < matchCount; i++) {
        survivors[i] = documents[batchIndexes[i]];
      }
      matchCount = clauses[clause].findMatches(survivors, matchCount, survivorIndexes, scratch);
      for (int i = 0; i < matchCount; i++) {
        batchIndexes[i] = batchIndexes[survivorIndexes[i]];
      }
    }
    scratch.release(survivorIndexes);
    scratch.release(survivors);
    return matchCount;
  }

  @Override
  void scanSparse(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    if (getEnumerator() != this) {
      getEnumerator().scanSparse(blocks, scratch, consumer);
      return;
    }
    Matcher[] leads = clauses.clone();
    Arrays.sort(leads, SPARSEST_FIRST);
    BlockSet remaining = blocks;
    for (Matcher lead : leads) {
      BlockSet leadBlocks = remaining.subtract(lead.getSummary().denseBlocks());
      if (!leadBlocks.isEmpty()) {
        lead.scanSparse(
            leadBlocks,
            scratch,
            (documents, count) ->
                consumer.acceptIfAny(documents, retainOthers(lead, documents, count, scratch)));
        remaining = lead.getSummary().selectDense(remaining);
      }
    }
  }

  @Override
  void fillWords(Window window, long[] words, Scratch scratch) {
    Matcher first = findCheapestWords(clauses);
    first.fillWords(window, words, scratch);
    window.clearExcessBits(words);
    float blockCount = (float) window.getWordCount() * Long.SIZE / BlockSet.BLOCK_DOCUMENTS;
    for (Matcher clause : clauses) {
      if (clause == first) {
        continue;
      }
      int matchCount = DocumentSet.countBits(words, window.getWordCount());
      if (matchCount == 0) {
        return;
      }
      if (estimateClearingNanos(clause, matchCount / blockCount) < clause.getWordNanos()) {
        clause.clearMismatches(window, words, words, scratch);
      } else {
        clause.andWords(window, words, scratch);
      }
    }
  }

  private int retainOthers(Matcher lead, int[] documents, int count, Scratch scratch) {
    int keptCount = count;
    for (int i = 0; i < clauses.length && keptCount > 0; i++) {
      if (clauses[i] != lead) {
        keptCount = clauses[i].retain(documents, keptCount, scratch);
      }
    }
    return keptCount;
  }

  private static void insertInProbeOrder(Matcher[] clauses, int size, Matcher clause) {
    int index = size;
    while (index > 0 && getProbeRank(clauses[index - 1]) > getProbeRank(clause)) {
      clauses[index] = clauses[index - 1];
      index--;
    }
    clauses[index] = clause;
  }

  /** Returns the cost of probing for each document that the clause rejects. */
  private static float getProbeRank(Matcher clause) {
    return clause.getProbeNanos() / Math.max(1 - clause.getDensity(), 0.01f);
  }

  /** A late filter is cheap only on words that another clause has thinned out. */
  private static Matcher findCheapestWords(Matcher[] clauses) {
    Matcher cheapest = clauses[0];
    for (Matcher clause : clauses) {
      boolean isCheaper =
          clause.isLateFilter() == cheapest.isLateFilter()
              ? clause.getWordNanos() < cheapest.getWordNanos()
              : cheapest.isLateFilter();
      cheapest = isCheaper ? clause : cheapest;
    }
    return cheapest;
  }

  /** Returns the cost of probing {@code clause} with {@code matchCount} set bits of a block. */
  private static float estimateClearingNanos(Matcher clause, float matchCount) {
    return BLOCK_BITMAP_NANOS / 2 + matchCount * (clause.getProbeNanos() + 2 * EXTRACTION_NANOS);
  }

  /** Between independence and full correlation: the words of a search tend to occur together. */
  private static float estimateDensity(Matcher[] clauses, ToDoubleFunction<Matcher> densities) {
    double densityProduct = 1;
    double minDensity = 1;
    for (Matcher clause : clauses) {
      double density = densities.applyAsDouble(clause);
      densityProduct *= density;
      minDensity = Math.min(minDensity, density);
    }
    return (float) Math.sqrt(densityProduct * minDensity);
  }

  private static float estimateProbeNanos(Matcher[] clauses) {
    float nanos = 0;
    float survivingShare = 1;
    for (Matcher clause : clauses) {
      nanos += survivingShare * clause.getProbeNanos();
      survivingShare *= clause.getDensity();
    }
    return nanos;
  }

  private static float estimateWordNanos(Matcher[] clauses) {
    Matcher first = findCheapestWords(clauses);
    // A dense block of a rare term has more matches than its density says.
    float matchCount = Math.max(first.getDensity(), 0.02f) * BlockSet.BLOCK_DOCUMENTS;
    float nanos = first.getWordNanos();
    for (Matcher clause : clauses) {
      if (clause != first) {
        nanos += Math.min(clause.getWordNanos(), estimateClearingNanos(clause, matchCount));
        matchCount *= (float) Math.sqrt(clause.getDensity());
      }
    }
    return nanos;
  }
}
