package com.kavra.search.engine.search.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.CompactFrequencies;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.GrowingPostings;
import com.kavra.search.engine.postings.GrowingTerms;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafValue;
import org.apache.lucene.util.BytesRef;

/**
 * Decodes a term of a buffer chunk. While the chunk grows, a frequent term is kept in the cache as
 * {@link GrowingPostings}, which each search extends. Once the chunk is frozen, the cache holds its
 * {@link CompactFrequencies}.
 */
record BufferedTermLoader(PostingsKey.SingleTerm key, LeafContext context)
    implements StepwiseBuilder<Postings> {
  /** Shorter postings are cheaper to decode again than to keep. */
  private static final int MIN_GROWING_SIZE = 48;

  private record GrowingKey(PostingsKey.SingleTerm term) implements CacheKey<GrowingTerm> {
    @Override
    public long getMemoryBytes() {
      return term.getMemoryBytes();
    }
  }

  private record GrowingTerm(GrowingPostings postings, int chargedSize) implements LeafValue {
    @Override
    public long getMemoryBytes() {
      // The cache needs a constant size, so the entry is replaced when the postings have doubled.
      return 1024 + 48L * chargedSize;
    }
  }

  @Override
  public Postings advance(Scratch scratch) {
    Leaf leaf = context.getLeaf();
    FieldTerms terms = leaf.getTerms(key.field());
    if (terms == null) {
      return Postings.EMPTY;
    }
    FieldLengths lengths = requireNonNull(leaf.getFieldLengths(key.field()));
    BytesRef term = new BytesRef(key.term());
    return new IndexedPostings(
        leaf.isGrowing() && terms instanceof GrowingTerms growingTerms
            ? loadGrowing(growingTerms, term, lengths)
            : new CompactFrequencies(terms.findPostings(term), lengths));
  }

  private TermPostings loadGrowing(GrowingTerms terms, BytesRef term, FieldLengths lengths) {
    GrowingKey growingKey = new GrowingKey(key);
    GrowingTerm growing = context.findOptionalValue(growingKey);
    if (growing != null) {
      TermPostings extended = growing.postings.getPostings(context.getLeaf().getMaxDocument());
      if (extended.getDocumentCount() > 2 * growing.chargedSize) {
        context.putOptionalValue(
            growingKey, new GrowingTerm(growing.postings, extended.getDocumentCount()));
      }
      return extended;
    }
    TermPostings postings = terms.findPostings(term);
    int size = postings.getDocumentCount();
    if (size >= MIN_GROWING_SIZE) {
      // Filled by the next search that needs it, if there is one.
      context.putOptionalValue(
          growingKey, new GrowingTerm(new GrowingPostings(terms, term, lengths), size));
    }
    return postings;
  }
}
