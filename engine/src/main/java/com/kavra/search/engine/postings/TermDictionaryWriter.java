package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.CheckedOutput;
import com.kavra.search.engine.postings.file.LineInts;
import com.kavra.search.engine.postings.file.RecordWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;

/** Writes one {@link TermDictionary}. Not thread-safe. */
final class TermDictionaryWriter {
  private final CheckedOutput output;
  private final long recordsOffset;
  private final int hashSeed;
  private final LongArrayList relativeOffsets = new LongArrayList();
  private final IntArrayList hashes = new IntArrayList();

  TermDictionaryWriter(CheckedOutput output, int hashSeed) {
    this.hashSeed = hashSeed;
    this.output = output;
    this.recordsOffset = output.getOffset();
  }

  /** Writes and clears the {@code record} of a term that is higher than all earlier ones. */
  void addTerm(RecordWriter record, int hash) throws IOException {
    relativeOffsets.add(output.getOffset() - recordsOffset);
    hashes.add(hash);
    output.writePrefixedRecord(record);
  }

  /** Writes the two indexes of the records. */
  TermDictionary.Description finishDictionary() throws IOException {
    TermDictionary.Description description =
        new TermDictionary.Description(recordsOffset, output.getOffset(), hashes.size(), hashSeed);
    long[] groupOffsets = new long[description.getGroupCount()];
    Arrays.setAll(
        groupOffsets, group -> relativeOffsets.getLong(group * TermDictionary.GROUP_TERM_COUNT));
    writeValues(groupOffsets, description.getOffsetBits());
    long[] slots = new long[description.getSlotCount()];
    for (int i = 0; i < hashes.size(); i++) {
      int slot = TermDictionary.getFirstSlot(hashes.getInt(i), slots.length);
      while (slots[slot] != 0) {
        slot = TermDictionary.getNextSlot(slot, slots.length);
      }
      slots[slot] = TermDictionary.createSlot(relativeOffsets.getLong(i), hashes.getInt(i));
    }
    writeValues(slots, description.getSlotBits());
    return description;
  }

  private void writeValues(long[] values, int bitWidth) throws IOException {
    LineInts.writeValues(index -> values[index], values.length, bitWidth, output);
  }
}
