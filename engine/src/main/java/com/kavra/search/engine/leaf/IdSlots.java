package com.kavra.search.engine.leaf;

import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/**
 * The layout of a leaf's id table: open addressing with linear probing, one int a slot. The low
 * bits of an entry hold a document number plus 1, and the other bits a fingerprint of the id's
 * hash, so that most mismatches need no access to the id. Part of the stored format.
 */
public record IdSlots(int slotCount, int documentMask) {
  /** The entry of a slot that holds no document. */
  public static final int EMPTY = 0;

  /** Returns a layout that is half full with {@code documentCount} documents. */
  public static IdSlots forCapacity(int documentCount) {
    int atLeastOne = Math.max(1, documentCount);
    return new IdSlots(
        Math.multiplyExact(atLeastOne, 2), -1 >>> Integer.numberOfLeadingZeros(atLeastOne));
  }

  /** Uses the high half of the hash, because its low bits are equal within a partition. */
  public int getFirstSlot(long idHash) {
    return (int) ((idHash >>> 32) * slotCount >>> 32);
  }

  public int getNextSlot(int slot) {
    return slot + 1 == slotCount ? 0 : slot + 1;
  }

  public int createEntry(long idHash, int document) {
    return ((int) idHash & ~documentMask) | (document + 1);
  }

  public boolean matchesFingerprint(int entry, long idHash) {
    return ((entry ^ (int) idHash) & ~documentMask) == 0;
  }

  /**
   * Implements {@link LeafContent#guessDocuments} for a table whose slots {@code entries} reads.
   */
  public void guessDocuments(IntUnaryOperator entries, long[] idHashes, int[] documents) {
    // A loop of its own, so that the cache misses overlap.
    for (int i = 0; i < documents.length; i++) {
      documents[i] = entries.applyAsInt(getFirstSlot(idHashes[i]));
    }
    for (int i = 0; i < documents.length; i++) {
      int entry = documents[i];
      int slot = getFirstSlot(idHashes[i]);
      while (entry != EMPTY && !matchesFingerprint(entry, idHashes[i])) {
        slot = getNextSlot(slot);
        entry = entries.applyAsInt(slot);
      }
      documents[i] = getDocument(entry);
    }
  }

  /** Implements {@code IdHashIndex} for a table whose slots {@code entries} reads. */
  public void visitDocuments(
      IntUnaryOperator entries, long minHash, long maxHash, IntConsumer visitor) {
    int slot = getFirstSlot(minHash);
    // Probing can have put a document anywhere up to the next empty slot.
    for (int remainingCount = getFirstSlot(maxHash) - slot; ; remainingCount--) {
      int entry = entries.applyAsInt(slot);
      if (entry != EMPTY) {
        visitor.accept(getDocument(entry));
      } else if (remainingCount <= 0) {
        return;
      }
      slot = getNextSlot(slot);
    }
  }

  /** Returns the document of an entry, which is {@link LeafContent#NOT_FOUND} for an empty one. */
  public int getDocument(int entry) {
    return (entry & documentMask) - 1;
  }
}
