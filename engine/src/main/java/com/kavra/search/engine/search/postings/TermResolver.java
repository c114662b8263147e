package com.kavra.search.engine.search.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.TermLookup;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.nested.ElementLeaf;
import com.kavra.search.engine.search.terms.SegmentTerm;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Gives the postings of a key in a leaf. It looks a term up in all segments of the snapshot at
 * once, and reads it in place; everything else comes from the cache or a loader. Confined to one
 * task.
 */
public final class TermResolver {
  /** Bounds the time that an ordinary search gives to caching a phrase. */
  private static final int MAX_CACHED_PHRASE_CANDIDATES = 1 << 16;

  private final List<Leaf> leaves;
  private final Map<String, @Nullable StoredField[]> fieldsByName = new HashMap<>(4);
  private final Map<PostingsKey.SingleTerm, TermLookup> lookups = new HashMap<>();

  private final boolean defersPhrases;

  /**
   * Creates a resolver.
   *
   * @param defersPhrases whether the task needs only some matches of a phrase, which then is not
   *     worth computing and caching whole
   */
  public TermResolver(EngineSnapshot snapshot, boolean defersPhrases) {
    this.defersPhrases = defersPhrases;
    this.leaves = snapshot.getLeaves();
  }

  /** Returns the postings of {@code key}, or empty ones if {@code context} gets suspended. */
  public Postings getPostings(PostingsKey key, LeafContext context) {
    if (context.getLeaf() instanceof ElementLeaf elements) {
      if (key instanceof PostingsKey.SingleTerm term) {
        TermPostings stored = elements.findStoredPostings(term.field(), term.term());
        if (stored != null) {
          return new IndexedPostings(ResidentTerm.resolvePostings(term, stored, context));
        }
      }
      return context.getValue(key);
    }
    if (key instanceof PostingsKey.SingleTerm term) {
      TermPostings stored = findLookup(term).getPostings(context.getLeafIndex());
      if (stored != null) {
        return createPostings(term, ResidentTerm.resolvePostings(term, stored, context), context);
      }
    }
    if (key instanceof PostingsKey.Phrase phrase
        && defersPhrases
        && phrase.isExact()
        && findStoredFields(phrase.field())[context.getLeafIndex()] != null) {
      return getDeferredPhrase(phrase, context);
    }
    return context.getValue(key);
  }

  /** Returns a phrase of a segment from the cache if it recurs, and otherwise unevaluated. */
  private Postings getDeferredPhrase(PostingsKey.Phrase phrase, LeafContext context) {
    Postings cached = context.findOptionalValue(phrase);
    if (cached != null) {
      return cached;
    }
    List<List<TermPostings>> slots = new ArrayList<>();
    List<Postings> terms = new ArrayList<>();

    for (PhraseSlot slot : phrase.slots()) {
      PostingsKey.SingleTerm term =
          new PostingsKey.SingleTerm(phrase.field(), slot.terms().getFirst());
      TermPostings stored = requireNonNull(findLookup(term).getPostings(context.getLeafIndex()));
      TermPostings postings = ResidentTerm.resolvePostings(term, stored, context);
      slots.add(List.of(postings));
      terms.add(createPostings(term, postings, context));
    }
    return context.isRecurring(phrase)
            && estimateCommonCount(terms, context) <= MAX_CACHED_PHRASE_CANDIDATES
        ? context.getValue(phrase)
        : new LazyPhrasePostings(phrase, slots, terms);
  }

  private static float estimateCommonCount(List<Postings> terms, LeafContext context) {
    int maxDocument = context.getLeaf().getMaxDocument();
    return maxDocument
        * Conjunction.intersect(
                terms.stream()
                    .map(term -> term.matchDocuments(maxDocument))
                    .toArray(Matcher[]::new))
            .measureDensity();
  }

  private static Postings createPostings(
      PostingsKey.SingleTerm key, TermPostings postings, LeafContext context) {
    return new IndexedPostings(
        postings, new SegmentTerm(key.field(), key.term(), postings, context));
  }

  private TermLookup findLookup(PostingsKey.SingleTerm key) {
    TermLookup lookup = lookups.get(key);
    if (lookup == null) {
      lookup = new TermLookup(findStoredFields(key.field()), new BytesRef(key.term()));
      lookups.put(key, lookup);
    }
    return lookup;
  }

  private @Nullable StoredField[] findStoredFields(String name) {
    return fieldsByName.computeIfAbsent(name, this::listStoredFields);
  }

  private @Nullable StoredField[] listStoredFields(String name) {
    @Nullable StoredField[] fields = new StoredField[leaves.size()];
    for (int i = 0; i < fields.length; i++) {
      fields[i] = leaves.get(i).getTerms(name) instanceof StoredField stored ? stored : null;
    }
    return fields;
  }
}
