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
import org.jspecify.annotations.Nullable;

/**
 * Decodes a term of a buffer chunk. While the chunk grows, a frequent term is kept in the cache as
 * {@link GrowingPostings}, which each search extends. Once the chunk is frozen, the cache holds its
 * {@link CompactFrequencies}.
 */
final class BufferedTermLoader implements StepwiseBuilder<Postings> {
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

  private final PostingsKey.SingleTerm key;
  private final LeafContext context;
  private FieldTerms.@Nullable Decoder decoder;

  /** The cached term that {@link #decoder} extends. */
  private @Nullable GrowingTerm growing;

  BufferedTermLoader(PostingsKey.SingleTerm key, LeafContext context) {
    this.key = key;
    this.context = context;
  }

  @Override
  public @Nullable Postings advance(Scratch scratch) {
    Leaf leaf = context.getLeaf();
    FieldTerms terms = leaf.getTerms(key.field());
    if (terms == null) {
      return Postings.EMPTY;
    }
    if (decoder == null) {
      growing =
          leaf.isGrowing() && terms instanceof GrowingTerms
              ? context.findOptionalValue(new GrowingKey(key))
              : null;
      decoder =
          growing != null
              ? growing.postings.openDecoder(leaf.getMaxDocument())
              : terms.openDecoder(new BytesRef(key.term()));
    }
    TermPostings postings = decoder.decodeNextPart();
    if (postings == null) {
      return null;
    }
    FieldLengths lengths = requireNonNull(leaf.getFieldLengths(key.field()));
    if (leaf.isGrowing() && terms instanceof GrowingTerms growingTerms) {
      cacheGrowingTerm(growingTerms, lengths, postings.getDocumentCount());
      return new IndexedPostings(postings);
    }
    return new IndexedPostings(new CompactFrequencies(postings, lengths));
  }

  private void cacheGrowingTerm(GrowingTerms terms, FieldLengths lengths, int size) {
    if (growing == null ? size >= MIN_GROWING_SIZE : size > 2 * growing.chargedSize) {
      // New postings are filled by the next search that needs them, if there is one.
      GrowingPostings postings =
          growing != null
              ? growing.postings
              : new GrowingPostings(terms, new BytesRef(key.term()), lengths);
      context.putOptionalValue(new GrowingKey(key), new GrowingTerm(postings, size));
    }
  }
}
