package com.kavra.search.engine.column;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/** The 4-bit literal format of each entry of a column's flat array, in a {@link VersionedArray}. */
final class LiteralFormatArray {
  private static final int FORMAT_BITS = 4;
  private static final int FORMAT_MASK = (1 << FORMAT_BITS) - 1;
  private static final int FORMATS_PER_WORD = Long.SIZE / FORMAT_BITS;
  private static final int BLOCK_SHIFT = 4;

  private final VersionedArray words;

  LiteralFormatArray(UndoLog undoLog) {
    words = new VersionedArray(undoLog, BLOCK_SHIFT, 0);
  }

  int getFormat(int entry, long version) {
    long word = words.get(entry / FORMATS_PER_WORD, version);
    return (int) (word >>> (entry * FORMAT_BITS)) & FORMAT_MASK;
  }

  /** Sets the format of {@code entry}, in the undo log too if {@code isPublished}. */
  void setFormat(int entry, int format, boolean isPublished) {
    int index = entry / FORMATS_PER_WORD;
    int shift = entry * FORMAT_BITS;
    long word = (words.get(index) & ~((long) FORMAT_MASK << shift)) | (long) format << shift;
    if (isPublished) {
      words.set(index, word);
    } else {
      words.initialize(index, word);
    }
  }

  /** Loads a format into the processor's cache. The result has no meaning. */
  long touchFormat(int entry) {
    return words.touch(entry / FORMATS_PER_WORD);
  }

  /** Returns true only if no entry has ever had a format. */
  boolean isEmpty() {
    return words.getCapacity() == 0;
  }

  long getMemoryBytes() {
    return words.getMemoryBytes();
  }

  void writeTo(DataOutput output, int entryCount, long version) throws IOException {
    VersionedArrayCodec.write(output, words, Math.ceilDiv(entryCount, FORMATS_PER_WORD), version);
  }

  void readFrom(DataInput input) throws IOException {
    VersionedArrayCodec.read(input, words);
  }
}
