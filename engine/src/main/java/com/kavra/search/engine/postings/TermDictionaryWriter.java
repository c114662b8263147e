package com.kavra.search.engine.postings;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.BytesRef;

/** Writes one {@link TermDictionary}. Not thread-safe. */
final class TermDictionaryWriter {
  private final PostingsOutput output;
  private final long recordsOffset;
  private final int hashSeed = ThreadLocalRandom.current().nextInt();
  private final LongArrayList relativeOffsets = new LongArrayList();
  private final IntArrayList hashes = new IntArrayList();

  TermDictionaryWriter(PostingsOutput output) {
    this.output = output;
    this.recordsOffset = output.getOffset();
  }

  /** Adds a term that is higher than all earlier ones. */
  void addTerm(BytesRef term, int documentCount, long postingsOffset) throws IOException {
    relativeOffsets.add(output.getOffset() - recordsOffset);
    hashes.add(TermDictionary.computeHash(term, hashSeed));
    output.writeVarLong(term.length);
    output.writeBytes(term);
    output.writeVarLong(documentCount);
    output.writeVarLong(postingsOffset);
  }

  /** Writes the two indexes of the records. */
  TermDictionary.Description finishDictionary() throws IOException {
    TermDictionary.Description description =
        new TermDictionary.Description(recordsOffset, output.getOffset(), hashes.size(), hashSeed);
    long[] blockOffsets = new long[description.getBlockCount()];
    Arrays.setAll(
        blockOffsets, block -> relativeOffsets.getLong(block * TermDictionary.BLOCK_TERM_COUNT));
    output.writePacked(blockOffsets, description.getOffsetBits());
    long[] slots = new long[description.getSlotCount()];
    for (int i = 0; i < hashes.size(); i++) {
      int slot = TermDictionary.getFirstSlot(hashes.getInt(i), slots.length);
      while (slots[slot] != 0) {
        slot = slot + 1 == slots.length ? 0 : slot + 1;
      }
      slots[slot] = TermDictionary.createSlot(relativeOffsets.getLong(i), hashes.getInt(i));
    }
    output.writePacked(slots, description.getOffsetBits() + TermDictionary.FINGERPRINT_BITS);
    return description;
  }
}
