package com.kavra.search.engine.segment;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import org.apache.lucene.store.DataOutput;

/**
 * An array of longs in a mapped file, from {@code offset} on. Each is followed by a 32-bit checksum
 * of its value and index, so a verified read costs no further cache miss. Thread-safe.
 */
public record CheckedLongs(MappedFile file, long offset) {
  private static final int ELEMENT_BYTES = Long.BYTES + Integer.BYTES;
  private static final long INDEX_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Appends the elements in order. Not thread-safe. */
  public static final class Writer {
    private final DataOutput output;
    private long index;

    public Writer(DataOutput output) {
      this.output = output;
    }

    public void add(long value) throws IOException {
      output.writeLong(value);
      output.writeInt(computeChecksum(value, index++));
    }
  }

  long get(long index) {
    long elementOffset = offset + index * ELEMENT_BYTES;
    long value = file.readLong(elementOffset);
    if (file.readInt(elementOffset + Long.BYTES) != computeChecksum(value, index)) {
      throw file.recordDamage(elementOffset);
    }
    return value;
  }

  /** Loads an element into the processor's cache. The result has no meaning. */
  long touch(long index) {
    return file.readLong(offset + index * ELEMENT_BYTES);
  }

  private static int computeChecksum(long value, long index) {
    return (int) HashCommon.murmurHash3(value + (index + 1) * INDEX_MULTIPLIER);
  }
}
