package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafKey;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Defines the {@link Postings} of one field in any leaf. */
public sealed interface PostingsKey extends LeafKey<Postings> {
  /** Returns the name of the text or keyword field. */
  String field();

  @Override
  default Postings getEmptyValue() {
    return Postings.EMPTY;
  }

  /** One term, with scores if the field is a text field. */
  record SingleTerm(String field, String term, boolean isScored) implements PostingsKey {
    @Override
    public Loader<Postings> createLoader(LeafContext context) throws IOException {
      return TermLoaders.createLoader(this, context);
    }

    @Override
    public boolean isCostly() {
      return false;
    }

    /** Returns the unpositioned postings in {@code leaf}, or null if it lacks the term. */
    @Nullable PostingsEnum openPostings(Leaf leaf) throws IOException {
      Terms terms = leaf.getTerms(field);
      TermsEnum termsEnum = terms == null ? TermsEnum.EMPTY : terms.iterator();
      return termsEnum.seekExact(new BytesRef(term))
          ? termsEnum.postings(null, PostingsEnum.FREQS)
          : null;
    }

    @Override
    public long getMemoryBytes() {
      return term.length();
    }
  }

  /** The documents that have any term of a pattern, without scores. */
  record TermUnion(String field, TermPattern pattern) implements PostingsKey {
    @Override
    public Loader<Postings> createLoader(LeafContext context) throws IOException {
      Leaf leaf = context.getLeaf();
      Terms terms = leaf.getTerms(field);
      return terms == null
          ? this::getEmptyValue
          : new TermUnionLoader(pattern.openCursor(terms), leaf.getMaxDocument());
    }

    @Override
    public long getMemoryBytes() {
      return pattern.getMemoryBytes();
    }
  }

  /** The terms of a pattern in a text field, scored as one term: their frequencies are added. */
  record TermSum(String field, TermPattern pattern) implements PostingsKey {
    @Override
    public Loader<Postings> createLoader(LeafContext context) throws IOException {
      Leaf leaf = context.getLeaf();
      Terms terms = leaf.getTerms(field);
      if (terms == null) {
        return this::getEmptyValue;
      }
      PostingsReader reader =
          new SummingReader(
              pattern.openCursor(terms),
              term -> PostingsReader.forPostings(term.postings(null, PostingsEnum.FREQS)),
              leaf.getMaxDocument());
      return new PostingsLoader(reader, 0, context, field, /* isScored= */ true);
    }

    @Override
    public long getMemoryBytes() {
      return pattern.getMemoryBytes();
    }
  }

  /**
   * A phrase in a text field, scored by the number and closeness of its occurrences.
   *
   * @param slots at least two
   * @param isPrefix whether the terms of the last slot are prefixes
   */
  record Phrase(String field, List<PhraseSlot> slots, int slop, boolean isPrefix)
      implements PostingsKey {
    /** Returns the terms that may occupy the slot with {@code slotIndex}. */
    public TermPattern getSlotPattern(int slotIndex) {
      List<String> terms = slots.get(slotIndex).terms();
      return isPrefix && slotIndex == slots.size() - 1
          ? new TermPattern.AnyGlob(
              terms.stream().map(term -> Glob.fromLiteral(term, true, false)).toList())
          : TermPattern.Listed.fromTerms(terms);
    }

    @Override
    public Loader<Postings> createLoader(LeafContext context) throws IOException {
      Leaf leaf = context.getLeaf();
      Terms terms = leaf.getTerms(field);
      return terms == null
          ? this::getEmptyValue
          : new PostingsLoader(
              PhraseReader.open(this, terms, leaf.getMaxDocument()),
              0,
              context,
              field,
              /* isScored= */ true);
    }

    @Override
    public long getMemoryBytes() {
      return slots.size() * 128L;
    }
  }
}
