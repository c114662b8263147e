package com.kavra.search.engine.search.cache;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Counts recent requests by hash, so that a costly value is computed only for a key that recurs.
 * Threads use it without synchronization: a lost or torn update only delays or hastens a value.
 */
final class RepeatDetector {
  private static final int COUNT_MASK = 0xF;

  /** The high bits of a hash, and its count. */
  private final int[] slots;

  RepeatDetector(int minimumSlotCount) {
    slots = new int[Integer.highestOneBit(minimumSlotCount) * 2];
  }

  /** Counts a request. Returns true, and restarts the count, at the {@code requiredCount}th. */
  boolean recordRequest(int hash, int requiredCount) {
    int mixedHash = HashCommon.murmurHash3(hash);
    int index = mixedHash & (slots.length - 1);
    int fingerprint = mixedHash & ~COUNT_MASK;
    int slot = slots[index];
    int count = (slot & ~COUNT_MASK) == fingerprint ? (slot & COUNT_MASK) + 1 : 1;
    slots[index] = count >= requiredCount ? 0 : fingerprint | count;
    return count >= requiredCount;
  }
}
