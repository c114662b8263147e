package com.kavra.search.engine.segment;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * The partition of each document of a segment, as an index of 1, 2, 4, 8, 16 or 32 bits into the
 * segment's partitions. It is on the heap because moves scan it. Thread-safe once it is filled.
 */
final class DocumentPartitions {
  private final int[] ordinals;

  /** The base 2 logarithm of the bits of one index. */
  private final int bitShift;

  private final int mask;
  private final long[] words;

  /** Creates a table in which every document has the first of the ascending {@code ordinals}. */
  DocumentPartitions(int[] ordinals, int documentCount) {
    this.ordinals = ordinals;
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, ordinals.length - 1));
    bitShift = Integer.SIZE - Integer.numberOfLeadingZeros(bitCount - 1);
    mask = -1 >>> -(1 << bitShift);
    words = new long[Math.toIntExact(Math.ceilDiv((long) documentCount << bitShift, Long.SIZE))];
  }

  static DocumentPartitions readFrom(DataInput input, int documentCount) throws IOException {
    int[] ordinals = new int[input.readVInt()];
    input.readInts(ordinals, 0, ordinals.length);
    DocumentPartitions partitions = new DocumentPartitions(ordinals, documentCount);
    input.readLongs(partitions.words, 0, partitions.words.length);
    return partitions;
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeVInt(ordinals.length);
    for (int ordinal : ordinals) {
      output.writeInt(ordinal);
    }
    for (long word : words) {
      output.writeLong(word);
    }
  }

  /** Called at most once for each document. */
  void initializeOrdinal(int document, int ordinal) {
    long bitIndex = (long) document << bitShift;
    words[(int) (bitIndex / Long.SIZE)] |=
        (long) Arrays.binarySearch(ordinals, ordinal) << bitIndex;
  }

  int getOrdinal(int document) {
    long bitIndex = (long) document << bitShift;
    return ordinals[(int) (words[(int) (bitIndex >>> 6)] >>> bitIndex) & mask];
  }

  long getMemoryBytes() {
    return (long) words.length * Long.BYTES;
  }
}
