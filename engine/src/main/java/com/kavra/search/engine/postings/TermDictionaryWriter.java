package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.CheckedOutput;
import com.kavra.search.engine.postings.file.LineInts;
import com.kavra.search.engine.postings.file.RecordWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.BytesRef;

/** Writes one {@link TermDictionary}. Not thread-safe. */
final class TermDictionaryWriter {
  private final CheckedOutput output;
  private final long recordsOffset;
  private final int hashSeed = ThreadLocalRandom.current().nextInt();
  private final RecordWriter record = new RecordWriter();
  private final LongArrayList relativeOffsets = new LongArrayList();
  private final IntArrayList hashes = new IntArrayList();

  TermDictionaryWriter(CheckedOutput output) {
    this.output = output;
    this.recordsOffset = output.getOffset();
  }

  /** Starts a term that is higher than all earlier ones, and returns the record for its header. */
  RecordWriter startTerm(BytesRef term) {
    relativeOffsets.add(output.getOffset() - recordsOffset);
    hashes.add(TermDictionary.computeHash(term, hashSeed));
    record.writeBytes(term);
    return record;
  }

  void finishTerm() throws IOException {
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
