package com.kavra.search.engine.buffer;

import java.util.Arrays;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * The newest tokens of a field in arrival order, which a search scans because they have no postings
 * yet. One thread appends, and any thread may scan.
 */
final class UnindexedTail {
  private final int firstDocument;

  /** Pairs of a term id and an {@link Occurrences} entry. */
  private volatile int[] tokens;

  private volatile int publishedLength;
  private int length;

  UnindexedTail(int firstDocument, int expectedTokenCount) {
    this.firstDocument = firstDocument;
    this.tokens = new int[expectedTokenCount * 2];
  }

  /** Returns the first document whose tokens are here, and not in the postings lists. */
  int getFirstDocument() {
    return firstDocument;
  }

  int getTokenCount() {
    return length / 2;
  }

  /**
   * Makes room for {@code tokenCount} more tokens at once, which spares a long text the doublings.
   */
  void reserveTokens(int tokenCount) {
    int[] current = tokens;
    if (length + 2 * tokenCount > current.length) {
      tokens = Arrays.copyOf(current, Math.max(length + 2 * tokenCount, 2 * length));
    }
  }

  void append(int termId, int entry) {
    int[] current = tokens;
    if (length == current.length) {
      current = Arrays.copyOf(current, Math.max(2, length * 2));
      tokens = current;
    }
    current[length] = termId;
    current[length + 1] = entry;
    length += 2;
  }

  /** Makes the appended tokens visible to {@link #scan}. */
  void publish() {
    publishedLength = length;
  }

  /** Appends the entries of {@code termId} to {@code entries}. */
  void scan(int termId, IntsRefBuilder entries) {
    int limit = publishedLength;
    int[] current = tokens;
    for (int i = 0; i < limit; i += 2) {
      if (current[i] == termId) {
        entries.append(current[i + 1]);
      }
    }
  }

  /** Appends every token to its term's list. */
  void invertInto(PostingsLists lists) {
    lists.appendAll(tokens, length);
  }

  long getMemoryBytes() {
    return (long) tokens.length * Integer.BYTES;
  }
}
