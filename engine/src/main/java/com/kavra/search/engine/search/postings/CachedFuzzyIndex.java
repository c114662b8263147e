package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.CacheScope;
import com.kavra.search.engine.postings.AddressableTerms;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafValue;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FuzzyTermIndex} of a field in a leaf. The cache needs a constant size, so the entry is
 * replaced when the index has outgrown {@code chargedBytes}.
 */
record CachedFuzzyIndex(FuzzyTermIndex index, long chargedBytes) implements LeafValue {
  /** {@code baseScope} identifies the leaf whose terms the index omits, unless that is its own. */
  private record Key(String field, CacheScope baseScope) implements CacheKey<CachedFuzzyIndex> {
    @Override
    public long getMemoryBytes() {
      return field.length();
    }
  }

  /**
   * Returns the index of {@code terms} in the leaf of {@code context}, or null if the cache cannot
   * hold one.
   */
  static @Nullable FuzzyTermIndex findOrCreateIndex(
      String field, AddressableTerms terms, CacheScope baseScope, LeafContext context) {
    Key key = new Key(field, baseScope);
    CachedFuzzyIndex cached = context.findOptionalValue(key);
    FuzzyTermIndex index = cached == null ? new FuzzyTermIndex() : cached.index;
    long byteCount = Math.max(index.getMemoryBytes(), FuzzyTermIndex.estimateMemoryBytes(terms));
    if (cached == null && !context.canCache(key, FuzzyTermIndex.MAX_ESTIMATE_FACTOR * byteCount)) {
      return null;
    }
    if (cached == null || byteCount > cached.chargedBytes) {
      long chargedBytes = context.getLeaf().isGrowing() ? 2 * byteCount : byteCount;
      context.putOptionalValue(key, new CachedFuzzyIndex(index, chargedBytes));
    }
    return index;
  }

  @Override
  public long getMemoryBytes() {
    return chargedBytes;
  }
}
