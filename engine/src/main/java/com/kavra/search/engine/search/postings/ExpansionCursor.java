package com.kavra.search.engine.search.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.CacheScope;
import com.kavra.search.engine.parallel.StepRunner.Step;
import com.kavra.search.engine.postings.AddressableTerms;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Visits the expansions of a fuzzy word in one leaf, in no particular order. Leaves share most of
 * their terms, so the word is expanded once, in the snapshot's largest leaf, the <em>base</em>.
 * Every leaf looks those terms up, and searches an index of only its other terms. Not thread-safe.
 */
public final class ExpansionCursor extends TermCursor {
  /** The objects of a listed term. */
  private static final int TERM_OVERHEAD_BYTES = 48;

  private record Key(String field, TermPattern.Fuzzy pattern) implements CacheKey<BaseTerms> {
    @Override
    public long getMemoryBytes() {
      return field.length() + pattern.getMemoryBytes();
    }
  }

  private record BaseTerms(List<BytesRef> terms) implements LeafValue {
    @Override
    public long getMemoryBytes() {
      return terms.stream().mapToLong(term -> TERM_OVERHEAD_BYTES + term.length).sum();
    }
  }

  private final Key key;
  private final LeafContext base;

  /** Null in the base. */
  private final @Nullable TermCursor ownCursor;

  /** Not null while {@link #baseTerms} is incomplete. */
  private @Nullable TermCursor baseCursor;

  private final List<BytesRef> baseTerms;
  private int nextIndex;

  private ExpansionCursor(
      FieldTerms terms,
      Key key,
      LeafContext base,
      Supplier<TermCursor> baseCursorFactory,
      @Nullable TermCursor ownCursor) {
    super(terms);
    BaseTerms cached = base.findOptionalValue(key);
    this.key = key;
    this.base = base;
    this.ownCursor = ownCursor;
    this.baseCursor = cached == null ? baseCursorFactory.get() : null;
    this.baseTerms = cached == null ? new ArrayList<>() : cached.terms;
  }

  /**
   * Returns a cursor over the terms of {@code pattern}. It uses no index if the cache cannot hold
   * one.
   *
   * @param terms those of {@code field} in the leaf of {@code context}
   */
  public static TermCursor openCursor(
      String field, FieldTerms terms, TermPattern.Fuzzy pattern, LeafContext context) {
    if (!(terms instanceof AddressableTerms ownTerms)) {
      return pattern.openCursor(terms);
    }
    LeafContext base = openBase(field, context);
    AddressableTerms baseTerms =
        base == context
            ? ownTerms
            : (AddressableTerms) requireNonNull(base.getLeaf().getTerms(field));
    CacheScope scope = base.getLeaf().getCacheScope();
    Supplier<TermCursor> baseCursorFactory =
        () -> {
          FuzzyTermIndex index = CachedFuzzyIndex.findOrCreateIndex(field, baseTerms, scope, base);
          return index == null
              ? pattern.openCursor(baseTerms)
              : index.openCursor(baseTerms, pattern);
        };
    if (base == context) {
      return context.getLeaf().isGrowing()
          ? baseCursorFactory.get()
          : new ExpansionCursor(terms, new Key(field, pattern), base, baseCursorFactory, null);
    }
    FuzzyTermIndex ownIndex = CachedFuzzyIndex.findOrCreateIndex(field, ownTerms, scope, context);
    return ownIndex == null
        ? pattern.openCursor(terms)
        : new ExpansionCursor(
            terms,
            new Key(field, pattern),
            base,
            baseCursorFactory,
            ownIndex.openCursor(ownTerms, pattern, baseTerms.openIterator()::seekExact));
  }

  /**
   * Returns {@code context} itself unless the largest leaf is another, and a segment with {@code
   * field}.
   */
  private static LeafContext openBase(String field, LeafContext context) {
    return context.getLeafIndex() > 0
            && context.getSnapshot().getLeaves().getFirst().getTerms(field) instanceof StoredField
        ? context.openSibling(0)
        : context;
  }

  @Override
  public Step advance() {
    if (baseCursor != null) {
      collectBaseTerms(baseCursor);
      return Step.NO_MATCH_YET;
    }
    for (int end = Math.min(baseTerms.size(), nextIndex + MAX_TERMS_PER_STEP); nextIndex < end; ) {
      BytesRef term = baseTerms.get(nextIndex++);
      if (iterator.seekExact(term)) {
        return recordMatch(term);
      }
    }
    if (nextIndex < baseTerms.size()) {
      return Step.NO_MATCH_YET;
    }
    if (ownCursor == null) {
      return Step.END;
    }
    Step step = ownCursor.advance();
    if (step != Step.MATCH) {
      return step;
    }
    return iterator.seekExact(ownCursor.getTerm())
        ? recordMatch(ownCursor.getTerm())
        : Step.NO_MATCH_YET;
  }

  private void collectBaseTerms(TermCursor cursor) {
    Step step = Step.MATCH;
    for (int i = 0; i < MAX_TERMS_PER_STEP && step == Step.MATCH; i++) {
      step = cursor.advance();
      if (step == Step.MATCH) {
        CurrentTask.reserveMemory(TERM_OVERHEAD_BYTES + cursor.getTerm().length);
        baseTerms.add(BytesRef.deepCopyOf(cursor.getTerm()));
      }
    }
    if (step == Step.END) {
      baseCursor = null;
      base.putOptionalValue(key, new BaseTerms(baseTerms));
    }
  }
}
