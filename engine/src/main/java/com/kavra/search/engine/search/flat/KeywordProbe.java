package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.TermIds;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.buffer.BufferField;
import com.kavra.search.engine.leaf.ByteStringTable;
import com.kavra.search.engine.ordinals.StoredOrdinals;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.search.postings.MappedOrdinals;
import org.jspecify.annotations.Nullable;

/**
 * Tests documents for a keyword by their stored value. Unlike the keyword's postings, that takes no
 * time to open, and one cache line for a document. It ignores updates in place. Immutable.
 *
 * @param termId that of the keyword in {@code values}, or below {@link TermIds#NONE} if it has none
 * @param documentCount about the documents that have the keyword
 */
record KeywordProbe(TermIds values, int termId, int documentCount) implements LeafValue {
  private static final int ABSENT = TermIds.NONE - 1;

  /** Returns null unless the leaf of {@code context} stores at most one value for each document. */
  static @Nullable KeywordProbe findProbe(FlatQuery.Keyword keyword, LeafContext context) {
    Leaf leaf = context.getLeaf();
    StoredOrdinals stored = leaf.findStoredOrdinals(keyword.field());
    if (stored == null) {
      return findBufferedProbe(keyword, leaf);
    }
    if (stored.getCounts().isMultiValued()) {
      return null;
    }
    KeywordProbe probe = context.findOptionalValue(keyword);
    if (probe == null) {
      int documentCount = stored.getField().findPostings(keyword.value()).getDocumentCount();
      int ordinal = documentCount == 0 ? ABSENT : stored.getField().findTermRank(keyword.value());
      probe = new KeywordProbe(new MappedOrdinals(stored), ordinal, documentCount);
      context.putOptionalValue(keyword, probe);
    }
    return probe;
  }

  private static @Nullable KeywordProbe findBufferedProbe(FlatQuery.Keyword keyword, Leaf leaf) {
    TermIds values = leaf.findTermIds(keyword.field());
    if (values == null || !(leaf.getFieldLengths(keyword.field()) instanceof BufferField field)) {
      return null;
    }
    int termId = field.findTermId(keyword.value());
    return termId == ByteStringTable.NOT_FOUND
        ? new KeywordProbe(values, ABSENT, /* documentCount= */ 0)
        : new KeywordProbe(values, termId, field.estimateOccurrenceCount(termId));
  }

  /** Moves the documents that have the keyword to the start, and returns their number. */
  int retainDocuments(int[] documents, int count, Scratch scratch) {
    if (termId == ABSENT) {
      return 0;
    }
    int[] ids = scratch.borrowInts();
    values.gatherIds(documents, count, ids);
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      documents[keptCount] = documents[i];
      keptCount += Integer.numberOfLeadingZeros(ids[i] ^ termId) / Integer.SIZE;
    }
    scratch.release(ids);
    return keptCount;
  }

  @Override
  public long getMemoryBytes() {
    return 0;
  }
}
