package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.buffer.BufferField;
import com.kavra.search.engine.forward.RowSource;
import com.kavra.search.engine.forward.TokenRows;
import com.kavra.search.engine.leaf.ByteStringTable;
import com.kavra.search.engine.search.cache.LeafContext;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** A text field of the first {@code documentCount} documents of a buffer chunk. */
record BufferedField(BufferField field, RowSource rows, int documentCount) implements FieldIndex {
  /** The general executor reads a longer list faster, from its cache. */
  private static final int MAX_OCCURRENCE_COUNT = 8192;

  /** Returns the field {@code name} of {@code leaf}, or null if it has no rows. */
  static @Nullable BufferedField open(Leaf leaf, String name) {
    if (!(leaf.getFieldLengths(name) instanceof BufferField field)) {
      return null;
    }
    RowSource rows = field.findRows();
    return rows == null ? null : new BufferedField(field, rows, leaf.getMaxDocument());
  }

  @Override
  public RowSource getRows() {
    return rows;
  }

  @Override
  public int findTermId(BytesRef term) {
    int termId = field.findTermId(term);
    if (termId == ByteStringTable.NOT_FOUND) {
      return ABSENT;
    }
    return termId < TokenRows.MAX_TERM_COUNT ? termId : TokenRows.NO_TERM;
  }

  @Override
  public void gatherSignatures(int[] documents, int count, long[] signatures, LeafContext context) {
    long[] allSignatures = field.getSignatures();
    for (int i = 0; i < count; i++) {
      signatures[i] = allSignatures[documents[i]];
    }
  }

  @Override
  public int estimateDocumentCount(int termId) {
    return Math.max(1, field.estimateOccurrenceCount(termId));
  }

  @Override
  public @Nullable Lead findLead(LeafClause clause, int rank, float minScore, LeafContext context) {
    int termId = clause.getTermId(rank);
    if (field.estimateOccurrenceCount(termId) > MAX_OCCURRENCE_COUNT) {
      return null;
    }
    IntsRef occurrences = field.listOccurrenceDocuments(termId, documentCount);
    int count =
        new SignatureScan(field.getSignatures(), clause, rank)
            .retainCandidates(occurrences, minScore);
    return HeapLead.createUnindexed(occurrences.ints, count);
  }
}
