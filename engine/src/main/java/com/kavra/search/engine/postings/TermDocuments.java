package com.kavra.search.engine.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;

/** The documents of one term after another, in ascending order. Not thread-safe. */
public final class TermDocuments {
  private final PostingsBuffer buffer = new PostingsBuffer(/* hasPositions= */ false);

  /** Replaces the content with the documents of the term on which {@code iterator} is. */
  public void read(TermIterator iterator) {
    buffer.clear();
    iterator.readPostings(buffer);
  }

  /**
   * Like {@link #read}, for the documents in {@code blocks} alone. The {@code iterator} must be
   * that of a {@link StoredField} of several blocks.
   */
  public void readBlocks(TermIterator iterator, BlockSet blocks) {
    buffer.clear();
    iterator
        .openPostings()
        .getDocuments()
        .scanBlocks(blocks, Scratch.acquireForThread(), this::appendDocuments);
  }

  private void appendDocuments(int[] documents, int count) {
    buffer.reserveDocuments(count);
    System.arraycopy(documents, 0, buffer.documents, buffer.size, count);
    buffer.size += count;
  }

  public int getCount() {
    return buffer.size;
  }

  public int get(int rank) {
    return buffer.documents[rank];
  }
}
