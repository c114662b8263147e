package com.kavra.search.engine.postings.cooccurrence;

/**
 * Packs into an int the occurrences of one term in one document: from the high bits, the term's id
 * in a {@link ForwardIndex}, its frequency less 1, and a bit for each of its positions modulo the
 * number of those bits.
 */
final class RowEntry {
  /** Stands for any frequency from this one on. */
  static final int MAX_FREQUENCY = 4;

  private static final int POSITION_BITS = 13;
  private static final int POSITION_MASK = (1 << POSITION_BITS) - 1;
  private static final int ID_SHIFT = POSITION_BITS + 2;

  private RowEntry() {}

  /** Returns the entry of one occurrence. */
  static int create(int id, int position) {
    return id << ID_SHIFT | 1 << position % POSITION_BITS;
  }

  /** Returns {@code entry} with one more occurrence. */
  static int addOccurrence(int entry, int position) {
    int increment = getFrequency(entry) < MAX_FREQUENCY ? 1 << POSITION_BITS : 0;
    return (entry + increment) | 1 << position % POSITION_BITS;
  }

  static int getId(int entry) {
    return entry >>> ID_SHIFT;
  }

  static int getFrequency(int entry) {
    return (entry >>> POSITION_BITS & (MAX_FREQUENCY - 1)) + 1;
  }

  /**
   * Returns the bits of which an entry has one if its term directly follows that of {@code entry}.
   */
  static int getFollowingMask(int entry) {
    return rotatePositions(entry, 1);
  }

  /** Like {@link #getFollowingMask}, for a term that directly precedes. */
  static int getPrecedingMask(int entry) {
    return rotatePositions(entry, POSITION_BITS - 1);
  }

  private static int rotatePositions(int entry, int distance) {
    int positions = entry & POSITION_MASK;
    return (positions << distance | positions >>> (POSITION_BITS - distance)) & POSITION_MASK;
  }
}
