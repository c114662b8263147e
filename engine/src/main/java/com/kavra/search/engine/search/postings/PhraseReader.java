package com.kavra.search.engine.search.postings;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.MultiPhraseQuery.UnionPostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads the documents that contain a phrase, from the positions of its terms. */
final class PhraseReader implements PostingsReader {
  private static final int CANDIDATES_PER_BATCH = 64;

  private final PostingsEnum[] slotPostings;
  private final PostingsEnum[] rarestFirst;
  private final PhraseOccurrences occurrences;
  private int nextCandidate;

  private PhraseReader(PostingsKey.Phrase phrase, PostingsEnum[] slotPostings) {
    this.slotPostings = slotPostings;
    this.rarestFirst = slotPostings.clone();
    Arrays.sort(rarestFirst, Comparator.comparingLong(PostingsEnum::cost));
    this.occurrences = new PhraseOccurrences(phrase.slots(), phrase.slop());
  }

  static PostingsReader open(PostingsKey.Phrase phrase, Terms terms, int maxDocument)
      throws IOException {
    TermsEnum termsEnum = terms.iterator();
    int lastIndex = phrase.slots().size() - 1;
    PostingsEnum[] postings = openSlots(phrase, termsEnum, lastIndex + (phrase.isPrefix() ? 0 : 1));
    if (postings == null) {
      return EMPTY;
    }
    if (!phrase.isPrefix()) {
      return new PhraseReader(phrase, postings);
    }
    return new SummingReader(
        phrase.getSlotPattern(lastIndex).openCursor(terms),
        expansion -> {
          PostingsEnum[] expanded = requireNonNull(openSlots(phrase, termsEnum, lastIndex));
          expanded[lastIndex] = expansion.postings(null, PostingsEnum.POSITIONS);
          return new PhraseReader(phrase, expanded);
        },
        maxDocument);
  }

  /** Opens the first {@code slotCount} slots, or returns null if one has no term in the leaf. */
  private static PostingsEnum @Nullable [] openSlots(
      PostingsKey.Phrase phrase, TermsEnum termsEnum, int slotCount) throws IOException {
    PostingsEnum[] postings = new PostingsEnum[phrase.slots().size()];
    for (int i = 0; i < slotCount; i++) {
      List<PostingsEnum> alternatives = new ArrayList<>();
      for (String term : phrase.slots().get(i).terms()) {
        if (termsEnum.seekExact(new BytesRef(term))) {
          alternatives.add(termsEnum.postings(null, PostingsEnum.POSITIONS));
        }
      }
      if (alternatives.isEmpty()) {
        return null;
      }
      postings[i] =
          alternatives.size() == 1 ? alternatives.getFirst() : new UnionPostingsEnum(alternatives);
    }
    return postings;
  }

  @Override
  public boolean readBatch(DocAndFloatFeatureBuffer batch) throws IOException {
    if (nextCandidate == DocIdSetIterator.NO_MORE_DOCS) {
      return false;
    }
    batch.growNoCopy(CANDIDATES_PER_BATCH);
    batch.size = 0;
    for (int i = 0;
        i < CANDIDATES_PER_BATCH && nextCandidate != DocIdSetIterator.NO_MORE_DOCS;
        i++) {
      int candidate = advanceTo(rarestFirst[0], nextCandidate);
      nextCandidate = candidate;
      for (int j = 1; j < rarestFirst.length && nextCandidate == candidate; j++) {
        nextCandidate = advanceTo(rarestFirst[j], candidate);
      }
      if (nextCandidate == candidate && candidate != DocIdSetIterator.NO_MORE_DOCS) {
        float frequency = computeFrequency();
        if (frequency > 0) {
          batch.docs[batch.size] = candidate;
          batch.features[batch.size++] = frequency;
        }
        nextCandidate++;
      }
    }
    return true;
  }

  private float computeFrequency() throws IOException {
    for (int slot = 0; slot < slotPostings.length; slot++) {
      IntArrayList positions = occurrences.clearPositions(slot);
      for (int remaining = slotPostings[slot].freq(); remaining > 0; remaining--) {
        positions.add(slotPostings[slot].nextPosition());
      }
    }
    return occurrences.computeFrequency(null);
  }

  private static int advanceTo(PostingsEnum postings, int target) throws IOException {
    return postings.docID() >= target ? postings.docID() : postings.advance(target);
  }
}
