package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Disjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;

/**
 * Reads the documents that contain a phrase: it intersects the documents of the slots, and compares
 * the positions of the terms in those.
 */
final class PhraseReader implements FrequencyReader {
  private static final float STEP_NANOS = 40_000;

  /** The cost of reading one term's positions in one candidate. */
  private static final float POSITIONS_NANOS = 15;

  private final PostingsKey.Phrase phrase;
  private final int maxDocument;
  private final List<PhraseTerm> terms;
  private final Matcher candidates;
  private final PhraseOccurrences occurrences;

  /** Whether some slot has several terms, whose documents and positions then need sorting. */
  private final boolean hasAlternatives;

  private final IntArrayList rangeCandidates = new IntArrayList();
  private int nextDocument;
  private long reservedPositionBytes;

  private PhraseReader(PostingsKey.Phrase phrase, List<List<TermPostings>> slots, int maxDocument) {
    this.phrase = phrase;
    this.maxDocument = maxDocument;
    this.terms = new ArrayList<>();
    Matcher[] slotMatchers = new Matcher[slots.size()];
    for (int slot = 0; slot < slotMatchers.length; slot++) {
      slotMatchers[slot] = Matcher.NONE;
      for (TermPostings postings : slots.get(slot)) {
        terms.add(new PhraseTerm(slot, postings));
        slotMatchers[slot] =
            Disjunction.unite(
                slotMatchers[slot], SetMatcher.matchSet(postings.getDocuments(), maxDocument));
      }
    }
    this.candidates = Conjunction.intersect(slotMatchers);
    this.occurrences = new PhraseOccurrences(phrase.slots(), phrase.slop());
    this.hasAlternatives = terms.size() > slots.size();
  }

  static FrequencyReader open(PostingsKey.Phrase phrase, FieldTerms terms, int maxDocument) {
    int lastIndex = phrase.slots().size() - 1;
    List<List<TermPostings>> slots = new ArrayList<>();
    for (PhraseSlot slot : phrase.slots().subList(0, lastIndex + (phrase.isPrefix() ? 0 : 1))) {
      List<TermPostings> alternatives = new ArrayList<>();
      for (String term : slot.terms()) {
        TermPostings postings = terms.findPostings(new BytesRef(term));
        if (postings.getDocuments().getSize() > 0) {
          alternatives.add(postings);
        }
      }
      if (alternatives.isEmpty()) {
        return EMPTY;
      }
      slots.add(alternatives);
    }
    if (!phrase.isPrefix()) {
      return new PhraseReader(phrase, slots, maxDocument);
    }
    TermCursor cursor = phrase.getSlotPattern(lastIndex).openCursor(terms);
    return new SummingReader(
        cursor,
        expansion -> {
          List<List<TermPostings>> expanded = new ArrayList<>(slots);
          expanded.add(List.of(expansion));
          return new PhraseReader(
              phrase.expandPrefix(cursor.getTerm().utf8ToString()), expanded, maxDocument);
        },
        maxDocument);
  }

  @Override
  public boolean readSome(Consumer consumer, Scratch scratch) {
    float documentNanos =
        candidates.getScanNanos()
            + candidates.getDensity() * POSITIONS_NANOS * (float) terms.size();
    int from = nextDocument;
    nextDocument = Matcher.findRangeEnd(from, STEP_NANOS / documentNanos, maxDocument);
    rangeCandidates.clear();
    candidates.scan(
        from,
        nextDocument,
        scratch,
        (documents, count) ->
            rangeCandidates.addElements(rangeCandidates.size(), documents, 0, count));
    if (hasAlternatives) {
      Arrays.sort(rangeCandidates.elements(), 0, rangeCandidates.size());
    }
    int[] documents = scratch.borrowInts();
    for (int start = 0; start < rangeCandidates.size(); start += Scratch.BATCH_SIZE) {
      int count = Math.min(rangeCandidates.size() - start, Scratch.BATCH_SIZE);
      rangeCandidates.getElements(start, documents, 0, count);
      matchBatch(documents, count, consumer, scratch);
    }
    scratch.release(documents);
    if (nextDocument < maxDocument) {
      return true;
    }
    CurrentTask.releaseMemory(reservedPositionBytes);
    return false;
  }

  private void matchBatch(int[] documents, int count, Consumer consumer, Scratch scratch) {
    for (PhraseTerm term : terms) {
      term.locateDocuments(documents, count, scratch);
    }
    float[] frequencies = scratch.borrowFloats();
    int matchCount = 0;
    for (int i = 0; i < count; i++) {
      documents[matchCount] = documents[i];
      frequencies[matchCount] = computeFrequency(i);
      matchCount += frequencies[matchCount] > 0 ? 1 : 0;
    }
    consumer.accept(documents, frequencies, matchCount);
    scratch.release(frequencies);
  }

  private float computeFrequency(int batchIndex) {
    if (phrase.slop() == 0 && !hasAlternatives) {
      // Most documents have each term once, and then the phrase occurs once or not at all.
      int firstStart = getFirstStart(terms.getFirst(), batchIndex);
      int difference = 0;
      boolean hasRepeats = false;
      for (int i = 0; i < terms.size(); i++) {
        difference |= getFirstStart(terms.get(i), batchIndex) ^ firstStart;
        hasRepeats |= terms.get(i).isRepeated(batchIndex);
      }
      if (!hasRepeats) {
        return difference == 0 ? 1 : 0;
      }
    }
    for (int slot = 0; slot < phrase.slots().size(); slot++) {
      occurrences.clearPositions(slot);
    }
    for (PhraseTerm term : terms) {
      IntArrayList positions = occurrences.getPositions(term.getSlot());
      boolean needsSorting = !positions.isEmpty();
      int capacity = positions.elements().length;
      term.appendPositions(batchIndex, positions);
      reservePositions(positions.elements().length - capacity);
      if (needsSorting) {
        positions.sort(null);
      }
    }
    return occurrences.computeFrequency(null);
  }

  /** A phrase that repeats a term holds the positions of that term once for each slot. */
  private void reservePositions(int positionCount) {
    CurrentTask.pollPreemption();
    if (positionCount > 0) {
      CurrentTask.reserveMemory((long) positionCount * Integer.BYTES);
      reservedPositionBytes += (long) positionCount * Integer.BYTES;
    }
  }

  private int getFirstStart(PhraseTerm term, int batchIndex) {
    return term.getFirstPosition(batchIndex) - phrase.slots().get(term.getSlot()).position();
  }
}
