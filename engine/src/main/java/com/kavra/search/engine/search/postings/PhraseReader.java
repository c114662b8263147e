package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Disjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.engine.search.match.StepCursor;
import com.kavra.search.engine.search.terms.SegmentTerm;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads the documents that contain a phrase: it intersects the documents of the slots, and compares
 * the positions of the terms in those.
 */
final class PhraseReader implements FrequencyReader {
  /** Every expansion of a prefix probes the other terms, which is cheaper in copies on the heap. */
  private static final int MAX_COPIED_POSTINGS = 1 << 17;

  /** Bounds a step over long texts, whose cost the number of documents does not predict. */
  private static final int MAX_STEP_POSITIONS = 1 << 14;

  private final PhraseEvaluator evaluator;
  private final Matcher candidates;
  private final StepCursor steps;
  private final IntArrayList stepCandidates = new IntArrayList();
  private int evaluatedCandidateCount;
  private int batchSize = Scratch.BATCH_SIZE;

  private PhraseReader(
      PostingsKey.Phrase phrase,
      List<List<TermPostings>> slots,
      Matcher candidates,
      int maxDocument) {
    this.candidates = candidates;
    this.evaluator = new PhraseEvaluator(phrase, slots);
    this.steps = new StepCursor(maxDocument);
  }

  /** Opens {@code phrase}, given the postings of all its {@code slots} but that of a prefix. */
  static FrequencyReader open(
      PostingsKey.Phrase phrase,
      List<List<TermPostings>> slots,
      FieldTerms terms,
      LeafContext context) {
    int maxDocument = context.getLeaf().getMaxDocument();
    Matcher slotMatches = matchSlots(phrase, slots, context);
    if (!phrase.isPrefix()) {
      return new PhraseReader(phrase, slots, slotMatches, maxDocument);
    }
    TermCursor cursor = phrase.getSlotPattern(slots.size()).openCursor(terms);
    Function<TermPostings, FrequencyReader> openExpansion =
        expansion -> {
          List<List<TermPostings>> expanded = new ArrayList<>(slots);
          expanded.add(List.of(expansion));
          Matcher candidates =
              Conjunction.intersect(
                  slotMatches, SetMatcher.matchSet(expansion.getDocuments(), maxDocument));
          return new PhraseReader(
              phrase.expandPrefix(cursor.getTerm().utf8ToString()),
              expanded,
              candidates,
              maxDocument);
        };
    return new SummingReader(
        cursor,
        (expansion, scratch) ->
            mayIntersect(expansion, slotMatches, scratch) ? openExpansion.apply(expansion) : EMPTY,
        maxDocument);
  }

  /** Rejects most rare expansions of a prefix, for less than it costs to plan their phrases. */
  private static boolean mayIntersect(
      TermPostings expansion, Matcher slotMatches, Scratch scratch) {
    int count = expansion.getDocumentCount();
    if (count > Scratch.BATCH_SIZE) {
      return true;
    }
    int[] documents = scratch.borrowInts();
    expansion.getDocuments().copyMembers(0, documents, 0, count);
    int matchCount = slotMatches.retain(documents, count, scratch);
    scratch.release(documents);
    return matchCount > 0;
  }

  private static Matcher matchSlots(
      PostingsKey.Phrase phrase, List<List<TermPostings>> slots, LeafContext context) {
    int maxDocument = context.getLeaf().getMaxDocument();
    Matcher[] slotMatchers = new Matcher[slots.size()];
    int copyBudget = phrase.isPrefix() ? MAX_COPIED_POSTINGS : 0;
    for (int slot = 0; slot < slotMatchers.length; slot++) {
      List<String> terms = phrase.slots().get(slot).terms();
      if (terms.size() == 1 && !phrase.isPrefix()) {
        TermPostings postings = slots.get(slot).getFirst();
        slotMatchers[slot] =
            SetMatcher.matchTerm(
                postings,
                new SegmentTerm(phrase.field(), terms.getFirst(), postings, context),
                maxDocument);
        continue;
      }
      slotMatchers[slot] = Matcher.NONE;
      for (TermPostings postings : slots.get(slot)) {
        DocumentSet documents = postings.getDocuments();
        if (documents.getSize() <= copyBudget) {
          copyBudget -= documents.getSize();
          documents = documents.copyToHeap(maxDocument);
        }
        slotMatchers[slot] =
            Disjunction.unite(slotMatchers[slot], SetMatcher.matchSet(documents, maxDocument));
      }
    }
    return Conjunction.intersect(slotMatchers);
  }

  @Override
  public boolean readSome(Consumer consumer, Scratch scratch) {
    if (!hasPendingCandidates()) {
      collectCandidates(scratch);
    }
    long positionLimit = evaluator.getReadPositionCount() + MAX_STEP_POSITIONS;
    while (hasPendingCandidates() && evaluator.getReadPositionCount() < positionLimit) {
      matchBatch(positionLimit, consumer, scratch);
    }
    boolean hasMore = hasPendingCandidates() || steps.hasMore();
    if (!hasMore) {
      evaluator.releaseMemory();
    }
    return hasMore;
  }

  private boolean hasPendingCandidates() {
    return evaluatedCandidateCount < stepCandidates.size();
  }

  private void collectCandidates(Scratch scratch) {
    evaluatedCandidateCount = 0;
    stepCandidates.clear();
    candidates.scan(
        steps.takeStep(candidates, evaluator.getDocumentNanos()),
        scratch,
        (documents, count) ->
            stepCandidates.addElements(stepCandidates.size(), documents, 0, count));
    Arrays.sort(stepCandidates.elements(), 0, stepCandidates.size());
  }

  private void matchBatch(long positionLimit, Consumer consumer, Scratch scratch) {
    int[] documents = scratch.borrowInts();
    float[] frequencies = scratch.borrowFloats();
    int candidateCount = Math.min(stepCandidates.size() - evaluatedCandidateCount, batchSize);
    stepCandidates.getElements(evaluatedCandidateCount, documents, 0, candidateCount);
    int count =
        evaluator.computeFirstFrequencies(
            documents, candidateCount, frequencies, positionLimit, scratch);
    evaluatedCandidateCount += count;
    // The documents that remain are located again, so batches of long texts are small.
    batchSize = Math.min(Scratch.BATCH_SIZE, 2 * (count < candidateCount ? count : batchSize));
    int matchCount = 0;
    for (int i = 0; i < count; i++) {
      documents[matchCount] = documents[i];
      frequencies[matchCount] = frequencies[i];
      matchCount += frequencies[i] > 0 ? 1 : 0;
    }
    consumer.accept(documents, frequencies, matchCount);
    scratch.release(frequencies);
    scratch.release(documents);
  }
}
