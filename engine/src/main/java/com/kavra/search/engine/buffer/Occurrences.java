package com.kavra.search.engine.buffer;

/**
 * Packs one occurrence of a term into an int: the document number above the position. A position
 * that does not fit is stored as {@link #ESCAPED_POSITION}, and its complement (a negative int)
 * follows as the next entry.
 */
final class Occurrences {
  private static final int POSITION_BITS = 12;

  /** The number of documents that a chunk can hold. */
  static final int MAX_DOCUMENT_COUNT = 1 << (Integer.SIZE - 1 - POSITION_BITS);

  static final int ESCAPED_POSITION = (1 << POSITION_BITS) - 1;

  private Occurrences() {}

  static int createEntry(int document, int position) {
    return document << POSITION_BITS | Math.min(position, ESCAPED_POSITION);
  }

  /** Returns the document of an entry, or a negative number if the entry is an escaped position. */
  static int getDocument(int entry) {
    return entry >> POSITION_BITS;
  }

  static int getPosition(int entry) {
    return entry & ESCAPED_POSITION;
  }
}
