package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.search.cache.CacheKey;
import org.apache.lucene.util.BytesRef;

/** A term of a search, and the cache key of its {@link RareTerm}. */
record TermKey(FieldKey field, BytesRef text) implements CacheKey<RareTerm> {
  @Override
  public long getMemoryBytes() {
    return text.length;
  }
}
