package com.kavra.search.engine.forward;

/** What a document does with a term, and the bits that this sets in a 64-bit Bloom filter. */
public enum TermRelation {
  CONTAINS,
  REPEATS,
  /** The term has the position after that of the lead, the term whose documents are listed. */
  FOLLOWS_LEAD,
  PRECEDES_LEAD;

  /** Returns the two bits, which may be one, of this relation with {@code termId}. */
  public long computeSignature(int termId) {
    long hash = (4L * termId + ordinal() + 1) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ hash >>> Integer.SIZE) * 0x9E3779B97F4A7C15L;
    return 1L << (hash >>> 58) | 1L << (hash >>> 52);
  }
}
