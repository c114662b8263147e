package com.kavra.search.engine.search.postings;

/**
 * Numbers the documents that have a sparse field from 1, in 1.5 bits for each document. Every other
 * document has slot 0. Not thread-safe while it is written.
 */
final class MemberSlots {
  private final long[] members;

  /** For each word of {@link #members} that has a bit, the slot of its first member. */
  private final int[] firstSlots;

  private int memberCount;

  MemberSlots(int maxDocument) {
    members = new long[Math.ceilDiv(maxDocument, Long.SIZE)];
    firstSlots = new int[members.length];
  }

  static long computeMemoryBytes(int maxDocument) {
    return (long) Math.ceilDiv(maxDocument, Long.SIZE) * (Long.BYTES + Integer.BYTES);
  }

  /** Adds a document after all earlier members, and returns its slot. */
  int addMember(int document) {
    memberCount++;
    if (members[document >>> 6] == 0) {
      firstSlots[document >>> 6] = memberCount;
    }
    members[document >>> 6] |= 1L << document;
    return memberCount;
  }

  int getSlot(int document) {
    // Shifts count modulo 64.
    long word = members[document >>> 6];
    int memberMask = -(int) (word >>> document & 1);
    return (firstSlots[document >>> 6] + Long.bitCount(word & ~(-1L << document))) & memberMask;
  }

  long getMemoryBytes() {
    return computeMemoryBytes(members.length * Long.SIZE);
  }
}
