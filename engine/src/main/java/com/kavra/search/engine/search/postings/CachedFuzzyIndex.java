package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.postings.AddressableTerms;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafValue;

/**
 * The {@link FuzzyTermIndex} of a field in a leaf. The cache needs a constant size, so the entry is
 * replaced when the index has outgrown {@code chargedBytes}.
 */
public record CachedFuzzyIndex(FuzzyTermIndex index, long chargedBytes) implements LeafValue {
  private record Key(String field) implements CacheKey<CachedFuzzyIndex> {
    @Override
    public long getMemoryBytes() {
      return field.length();
    }
  }

  /**
   * Returns a cursor over the terms of {@code pattern}, in no particular order. It uses no index if
   * the cache cannot hold one.
   *
   * @param terms those of {@code field} in the leaf of {@code context}
   */
  public static TermCursor openCursor(
      String field, FieldTerms terms, TermPattern.Fuzzy pattern, LeafContext context) {
    if (!(terms instanceof AddressableTerms addressable)) {
      return pattern.openCursor(terms);
    }
    Key key = new Key(field);
    CachedFuzzyIndex cached = context.findOptionalValue(key);
    FuzzyTermIndex index = cached == null ? new FuzzyTermIndex() : cached.index;
    long byteCount =
        Math.max(index.getMemoryBytes(), FuzzyTermIndex.estimateMemoryBytes(addressable));
    if (cached == null && !context.canCache(key, FuzzyTermIndex.MAX_ESTIMATE_FACTOR * byteCount)) {
      return pattern.openCursor(terms);
    }
    if (cached == null || byteCount > cached.chargedBytes) {
      long chargedBytes = context.getLeaf().isGrowing() ? 2 * byteCount : byteCount;
      context.putOptionalValue(key, new CachedFuzzyIndex(index, chargedBytes));
    }
    return index.openCursor(addressable, pattern);
  }

  @Override
  public long getMemoryBytes() {
    return chargedBytes;
  }
}
