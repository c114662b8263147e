package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.forward.RowSource;
import com.kavra.search.engine.forward.Signatures;
import com.kavra.search.engine.forward.TokenRows;
import com.kavra.search.engine.search.cache.LeafContext;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** What the flat executor reads of one text field of one leaf. */
sealed interface FieldIndex permits SegmentField, BufferedField {
  /** The id of a term that no document has. */
  int ABSENT = -2;

  RowSource getRows();

  /**
   * Returns the id of {@code term} in the rows, {@link #ABSENT}, or {@link TokenRows#NO_TERM} if
   * only its postings tell which documents have it.
   */
  int findTermId(BytesRef term);

  /**
   * Sets {@code signatures[i]} to the {@linkplain Signatures signature} of {@code documents[i]},
   * for up to a batch of documents that have the field.
   */
  void gatherSignatures(int[] documents, int count, long[] signatures, LeafContext context);

  /** Returns about the number of documents that have a term, and at least 1. */
  int estimateDocumentCount(int termId);

  /**
   * Returns the documents of the term with {@code rank} in {@code clause}, which has an id, or null
   * if they are too many to list without an index. It may leave out those that cannot match, or
   * cannot score {@code minScore}, without a term of a lower rank.
   */
  @Nullable Lead findLead(LeafClause clause, int rank, float minScore, LeafContext context);
}
