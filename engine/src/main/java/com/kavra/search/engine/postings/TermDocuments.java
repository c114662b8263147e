package com.kavra.search.engine.postings;

/** The documents of one term after another, in ascending order. Not thread-safe. */
public final class TermDocuments {
  private final PostingsBuffer buffer = new PostingsBuffer(/* hasPositions= */ false);

  /** Replaces the content with the documents of the term on which {@code iterator} is. */
  public void read(TermIterator iterator) {
    buffer.clear();
    iterator.readPostings(buffer);
  }

  public int getCount() {
    return buffer.size;
  }

  public int get(int rank) {
    return buffer.documents[rank];
  }
}
