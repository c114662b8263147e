package com.kavra.search.engine.search.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.GrowingPostings;
import com.kavra.search.engine.postings.GrowingTerms;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafKey;
import com.kavra.search.engine.search.cache.LeafValue;
import org.apache.lucene.util.BytesRef;

/**
 * Decodes a term of a buffer chunk. While the chunk grows, a frequent term is kept in the cache as
 * {@link GrowingPostings}, which each search extends.
 */
record BufferedTermLoader(PostingsKey.SingleTerm key, LeafContext context)
    implements LeafKey.Loader<Postings> {
  /** Shorter postings are cheaper to decode again than to keep. */
  private static final int MIN_GROWING_SIZE = 48;

  /** Distinct from the key of the term's postings in the same chunk once it is frozen. */
  private record GrowingKey(PostingsKey.SingleTerm term) implements CacheKey<GrowingTerm> {
    @Override
    public long getMemoryBytes() {
      return term.getMemoryBytes();
    }
  }

  private record GrowingTerm(GrowingPostings postings, int initialSize) implements LeafValue {
    @Override
    public long getMemoryBytes() {
      // The cache needs a constant size; the chunk's own limit bounds the error.
      return 4096 + 24L * initialSize;
    }
  }

  @Override
  public Postings advance(Scratch scratch) {
    Leaf leaf = context.getLeaf();
    FieldTerms terms = leaf.getTerms(key.field());
    if (terms == null) {
      return Postings.EMPTY;
    }
    GrowingKey growingKey = leaf.isGrowing() ? new GrowingKey(key) : null;
    GrowingTerm growing = growingKey == null ? null : context.findOptionalValue(growingKey);
    if (growing != null) {
      return new IndexedPostings(growing.postings.getPostings(leaf.getMaxDocument()));
    }
    BytesRef term = new BytesRef(key.term());
    TermPostings postings = terms.findPostings(term);
    int size = postings.getDocuments().getSize();
    if (growingKey != null
        && size >= MIN_GROWING_SIZE
        && terms instanceof GrowingTerms growingTerms) {
      FieldLengths lengths = requireNonNull(leaf.getFieldLengths(key.field()));
      // Filled by the next search that needs it, if there is one.
      context.putOptionalValue(
          growingKey, new GrowingTerm(new GrowingPostings(growingTerms, term, lengths), size));
    }
    return new IndexedPostings(postings);
  }
}
