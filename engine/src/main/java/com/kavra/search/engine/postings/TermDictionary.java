package com.kavra.search.engine.postings;

import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * The terms of one field in a mapped file. Thread-safe.
 *
 * <p>Each term has a <em>record</em>, in order: its length and bytes, its number of documents, and
 * the offset of its postings. Then follow the offset of every 16th record, for ordered seeks, and a
 * hash table with linear probing, for exact ones. A slot is 0, or a record's offset plus 1 above 8
 * bits of its term's hash.
 */
final class TermDictionary {
  static final int BLOCK_TERM_COUNT = 16;
  static final int FINGERPRINT_BITS = 8;

  private static final int FINGERPRINT_MASK = (1 << FINGERPRINT_BITS) - 1;

  private final MemorySegment file;
  private final Description description;
  private final PackedInts blockOffsets;
  private final PackedInts slots;
  private final int slotCount;

  /**
   * Locates a dictionary in its file.
   *
   * @param hashSeed random, so that no writer of documents can choose terms that collide
   */
  record Description(long recordsOffset, long recordsEnd, int termCount, int hashSeed) {
    int getOffsetBits() {
      return PackedInts.computeBitWidth(recordsEnd - recordsOffset);
    }

    int getBlockCount() {
      return Math.ceilDiv(termCount, BLOCK_TERM_COUNT);
    }

    int getSlotCount() {
      return termCount + termCount / 2 + 1;
    }
  }

  TermDictionary(MemorySegment file, Description description) {
    this.file = file;
    this.description = description;
    this.blockOffsets = new PackedInts(file, description.recordsEnd, description.getOffsetBits());
    this.slots =
        new PackedInts(
            file,
            blockOffsets.computeEnd(description.getBlockCount()),
            description.getOffsetBits() + FINGERPRINT_BITS);
    this.slotCount = description.getSlotCount();
  }

  static int computeHash(BytesRef term, int seed) {
    return StringHelper.murmurhash3_x86_32(term, seed);
  }

  static int getFirstSlot(int hash, int slotCount) {
    return (int) (Integer.toUnsignedLong(hash) * slotCount >>> Integer.SIZE);
  }

  static long createSlot(long relativeOffset, int hash) {
    return (relativeOffset + 1) << FINGERPRINT_BITS | (hash & FINGERPRINT_MASK);
  }

  /** Returns a reader that is positioned on the first record. */
  PostingsInput openRecords() {
    return new PostingsInput(file, description.recordsOffset);
  }

  boolean hasRecordAt(long offset) {
    return offset < description.recordsEnd;
  }

  int computeHash(BytesRef term) {
    return computeHash(term, description.hashSeed);
  }

  /** Moves {@code records} past the bytes of {@code term} in its record, if there is one. */
  boolean seekExact(BytesRef term, int hash, PostingsInput records) {
    for (int slot = getFirstSlot(hash, slotCount); ; slot = getNextSlot(slot)) {
      long entry = slots.getLong(slot);
      if (entry == 0) {
        return false;
      }
      if (matchesFingerprint(entry, hash)) {
        records.seek(getRecordOffset(entry));
        if (records.matchBytes(term, records.readVarInt())) {
          return true;
        }
      }
    }
  }

  /** Loads the first slot of {@code hash} into the cache. The result has no meaning. */
  long touchSlot(int hash) {
    return slots.getLong(getFirstSlot(hash, slotCount));
  }

  /** Loads the record that probably has {@code hash} into the cache. The result has no meaning. */
  long touchRecord(int hash) {
    int slot = getFirstSlot(hash, slotCount);
    long entry = slots.getLong(slot);
    while (entry != 0 && !matchesFingerprint(entry, hash)) {
      slot = getNextSlot(slot);
      entry = slots.getLong(slot);
    }
    long offset = entry == 0 ? description.recordsOffset : getRecordOffset(entry);
    return (long) file.get(Layouts.BYTE, offset) + file.get(Layouts.BYTE, offset + 2 * Long.BYTES);
  }

  /**
   * Moves {@code records} to the last block whose first term is at most {@code target}, or else to
   * the first block.
   *
   * @param scratch is overwritten
   */
  void seekBlock(BytesRef target, PostingsInput records, BytesRef scratch) {
    int low = 0;
    int high = description.getBlockCount() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      records.seek(description.recordsOffset + blockOffsets.getLong(middle));
      records.readBytes(scratch, records.readVarInt());
      if (scratch.compareTo(target) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    records.seek(description.recordsOffset + blockOffsets.getLong(low));
  }

  private int getNextSlot(int slot) {
    return slot + 1 == slotCount ? 0 : slot + 1;
  }

  private long getRecordOffset(long entry) {
    return description.recordsOffset + (entry >>> FINGERPRINT_BITS) - 1;
  }

  private static boolean matchesFingerprint(long entry, int hash) {
    return ((entry ^ hash) & FINGERPRINT_MASK) == 0;
  }
}
