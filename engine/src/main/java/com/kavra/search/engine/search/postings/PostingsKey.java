package com.kavra.search.engine.search.postings;

import com.google.common.collect.Iterators;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafKey;
import com.kavra.search.engine.search.plan.StatisticsKey.Kind;
import com.kavra.search.model.mapping.NestedLevels;
import java.util.ArrayList;
import java.util.List;

/** Defines the {@link Postings} of one field in any leaf. */
public sealed interface PostingsKey extends LeafKey<Postings> {
  /** Returns the name of the text or keyword field. */
  String field();

  @Override
  default Class<Postings> getValueType() {
    return Postings.class;
  }

  @Override
  default Postings getEmptyValue() {
    return Postings.EMPTY;
  }

  /** One term. Only a buffer chunk needs its loader: see {@link TermResolver}. */
  record SingleTerm(String field, String term) implements PostingsKey {

    @Override
    public StepwiseBuilder<Postings> createLoader(LeafContext context) {
      return new BufferedTermLoader(this, context);
    }

    @Override
    public boolean isSharedIn(String level) {
      return !level.equals(NestedLevels.ROOT);
    }

    @Override
    public boolean isCostly() {
      return false;
    }

    @Override
    public long getMemoryBytes() {
      return term.length();
    }
  }

  /** The documents that have any term of a pattern, without scores. */
  record TermUnion(String field, TermPattern pattern) implements PostingsKey {
    @Override
    public StepwiseBuilder<Postings> createLoader(LeafContext context) {
      Leaf leaf = context.getLeaf();
      FieldTerms terms = leaf.getTerms(field);
      return terms == null
          ? _ -> getEmptyValue()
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
    public StepwiseBuilder<Postings> createLoader(LeafContext context) {
      return createFrequencyLoader(this, context);
    }

    @Override
    public long getMemoryBytes() {
      return pattern.getMemoryBytes();
    }
  }

  /**
   * The terms that need all {@code pattern.maxEdits()} edits, scored as one term. A document has
   * the highest frequency of any of them.
   */
  record Expansions(String field, TermPattern.Fuzzy pattern) implements PostingsKey {
    @Override
    public StepwiseBuilder<Postings> createLoader(LeafContext context) {
      Leaf leaf = context.getLeaf();
      FieldTerms terms = leaf.getTerms(field);
      return terms == null
          ? _ -> getEmptyValue()
          : new ExpansionLoader(
              pattern,
              ExpansionCursor.openCursor(field, terms, pattern, context),
              leaf.getMaxDocument());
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
    /** Returns whether the phrase has no slop, no prefix, and one term in each slot. */
    public boolean isExact() {
      return slop == 0 && !isPrefix && slots.stream().allMatch(slot -> slot.terms().size() == 1);
    }

    /** Returns this phrase with {@code term} in place of the prefix. */
    public Phrase expandPrefix(String term) {
      List<PhraseSlot> expanded = new ArrayList<>(slots);
      expanded.set(slots.size() - 1, new PhraseSlot(slots.getLast().position(), List.of(term)));
      return new Phrase(field, expanded, slop, /* isPrefix= */ false);
    }

    /** Returns the terms that may occupy the slot with {@code slotIndex}. */
    public TermPattern getSlotPattern(int slotIndex) {
      List<String> terms = slots.get(slotIndex).terms();
      return isPrefix && slotIndex == slots.size() - 1
          ? new TermPattern.AnyGlob(
              terms.stream().map(term -> Glob.fromLiteral(term, true, false)).toList())
          : TermPattern.Listed.fromTerms(terms);
    }

    @Override
    public StepwiseBuilder<Postings> createLoader(LeafContext context) {
      return createFrequencyLoader(this, context);
    }

    @Override
    public long getMemoryBytes() {
      return slots.stream()
          .flatMap(slot -> slot.terms().stream())
          .mapToLong(term -> 128L + term.length())
          .sum();
    }

    @Override
    public Kind getKind() {
      return Kind.PHRASE;
    }
  }

  /** Phrases and sums of terms in a text field, scored as one: their frequencies are added. */
  record Alternatives(String field, List<PostingsKey> keys) implements PostingsKey {
    @Override
    public StepwiseBuilder<Postings> createLoader(LeafContext context) {
      return createFrequencyLoader(this, context);
    }

    @Override
    public long getMemoryBytes() {
      return keys.stream().mapToLong(PostingsKey::getMemoryBytes).sum();
    }

    @Override
    public Kind getKind() {
      return Kind.PHRASE;
    }
  }

  private static StepwiseBuilder<Postings> createFrequencyLoader(
      PostingsKey key, LeafContext context) {
    FieldTerms terms = context.getLeaf().getTerms(key.field());
    return terms == null
        ? _ -> Postings.EMPTY
        : new PostingsLoader(openFrequencies(key, terms, context), context, key.field());
  }

  private static FrequencyReader openFrequencies(
      PostingsKey key, FieldTerms terms, LeafContext context) {
    int maxDocument = context.getLeaf().getMaxDocument();
    return switch (key) {
      case Phrase phrase -> new PhraseOpener(phrase, terms, context);
      case TermSum sum ->
          new SummingReader(
              sum.pattern().openCursor(terms),
              (term, _) -> FrequencyReader.forPostings(new IndexedPostings(term)),
              maxDocument);
      case Alternatives alternatives ->
          new SummingReader(
              Iterators.transform(
                  alternatives.keys().iterator(),
                  alternative -> openFrequencies(alternative, terms, context)),
              maxDocument);
      case SingleTerm _, TermUnion _, Expansions _ ->
          throw new IllegalArgumentException("key has no computed frequencies: " + key);
    };
  }
}
