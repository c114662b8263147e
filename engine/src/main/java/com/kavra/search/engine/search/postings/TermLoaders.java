package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafKey;
import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;

/** Chooses how the postings of a single term are loaded. */
final class TermLoaders {
  private TermLoaders() {}

  static LeafKey.Loader<Postings> createLoader(PostingsKey.SingleTerm term, LeafContext context)
      throws IOException {
    Leaf leaf = context.getLeaf();
    GrowingPostings.Key growingKey = leaf.isGrowing() ? new GrowingPostings.Key(term) : null;
    GrowingPostings growing = growingKey == null ? null : context.findOptionalValue(growingKey);
    Postings extended = growing == null ? null : growing.getPostings(term, leaf);
    if (extended != null) {
      return () -> extended;
    }
    PostingsEnum postings = term.openPostings(leaf);
    if (postings == null) {
      return term::getEmptyValue;
    }
    int size = (int) postings.cost();
    if (growingKey != null && growing == null && size >= GrowingPostings.MIN_SIZE) {
      // Filled by the next search that needs it, if there is one.
      context.putOptionalValue(
          growingKey,
          new GrowingPostings(
              term.isScored(), size, PostingsLoader.getAverageLength(context, term.field())));
    }
    return new PostingsLoader(
        PostingsReader.forPostings(postings), size, context, term.field(), term.isScored());
  }
}
