package com.kavra.search.engine.postings.file;

/** Stores a sequence of ints as one record if it is short, and otherwise as {@link LineInts}. */
public final class StoredInts {
  private static final int MAX_RECORD_BITS = 512 * Byte.SIZE;

  private StoredInts() {}

  /** Writes the first {@code count} of {@code values}, by way of the empty {@code record}. */
  public static void write(
      int[] values, int count, int bitWidth, RecordWriter record, UnitBuffer output) {
    if (isRecord(count, bitWidth)) {
      record.writePacked(values, 0, count, bitWidth);
      output.writeRecord(record);
    } else {
      LineInts.writeValues(values, count, bitWidth, output);
    }
  }

  /** Returns the values that were written from {@code offset}. {@code bitWidth} is positive. */
  public static IntSequence open(CheckedFile file, long offset, int count, int bitWidth) {
    return isRecord(count, bitWidth)
        ? file.readRecord(offset, PackedInts.computeBytes(count, bitWidth))
            .readPacked(count, bitWidth)
        : new LineInts(file, offset, bitWidth);
  }

  /** Returns the offset that follows the values that were written from {@code offset}. */
  public static long computeEnd(long offset, int count, int bitWidth) {
    return isRecord(count, bitWidth)
        ? offset + PackedInts.computeBytes(count, bitWidth) + CheckedFile.CHECKSUM_BYTES
        : LineInts.computeEnd(offset, count, bitWidth);
  }

  private static boolean isRecord(int count, int bitWidth) {
    return (long) count * bitWidth <= MAX_RECORD_BITS;
  }
}
