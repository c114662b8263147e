package com.kavra.search.engine.postings.file;

import com.kavra.search.engine.batch.Scratch;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Values of {@code bitWidth} bits each in the lines of a file. No value spans two lines. */
public final class LineInts implements IntSequence {
  private static final int PAYLOAD_BITS =
      (CheckedFile.LINE_BYTES - CheckedFile.CHECKSUM_BYTES) * Byte.SIZE;

  private static final int BATCH_LINE_COUNT = 32;

  private final CheckedFile file;
  private final long firstOffset;
  private final int bitWidth;
  private final int valuesPerLine;

  /** Divides an index by {@link #valuesPerLine}, in the high word of an unsigned product. */
  private final long lineMultiplier;

  /** Opens the values that were written from {@code offset}. {@code bitWidth} is from 1 to 63. */
  public LineInts(CheckedFile file, long offset, int bitWidth) {
    this.file = file;
    this.firstOffset = CheckedFile.alignToLine(offset);
    this.bitWidth = bitWidth;
    this.valuesPerLine = PAYLOAD_BITS / bitWidth;
    this.lineMultiplier = Long.divideUnsigned(-1L, valuesPerLine) + 1;
  }

  /** Writes the first {@code count} of {@code values}. */
  public static void writeValues(int[] values, int count, int bitWidth, UnitBuffer output) {
    writeLines(index -> values[index], count, bitWidth, output);
  }

  /** Writes the values of the indexes below {@code count}, a bounded number at a time. */
  public static void writeValues(
      IntToLongFunction values, int count, int bitWidth, CheckedOutput output) throws IOException {
    int batchSize = BATCH_LINE_COUNT * (PAYLOAD_BITS / bitWidth);
    long[] batch = new long[Math.min(count, batchSize)];
    UnitBuffer lines = new UnitBuffer();
    for (int from = 0; from < count; from += batchSize) {
      int size = Math.min(count - from, batchSize);
      // With a third kind of function, the JIT would not inline the call in writeLines.
      for (int i = 0; i < size; i++) {
        batch[i] = values.applyAsLong(from + i);
      }
      writeLines(index -> batch[index], size, bitWidth, lines);
      output.writeUnits(lines);
    }
  }

  private static void writeLines(
      IntToLongFunction values, int count, int bitWidth, UnitBuffer output) {
    long[] words = CheckedFile.createLineBuffer();
    int valuesPerLine = PAYLOAD_BITS / bitWidth;
    for (int start = 0; start < count; start += valuesPerLine) {
      Arrays.fill(words, 0);
      long word = 0;
      int bitOffset = 0;
      for (int i = start, end = Math.min(count, start + valuesPerLine); i < end; i++) {
        long value = values.applyAsLong(i);
        word |= value << bitOffset;
        words[bitOffset >>> 6] = word;
        word = (bitOffset & 63) + bitWidth < Long.SIZE ? word : value >>> 1 >>> ~bitOffset;
        bitOffset += bitWidth;
      }
      words[bitOffset >>> 6] = word;
      output.writeLine(words);
    }
  }

  /** Returns the offset that follows {@code count} values that were written from {@code offset}. */
  public static long computeEnd(long offset, int count, int bitWidth) {
    long lineCount = Math.ceilDiv(count, PAYLOAD_BITS / bitWidth);
    return count == 0
        ? offset
        : CheckedFile.alignToLine(offset) + lineCount * CheckedFile.LINE_BYTES;
  }

  public long getLong(int index) {
    long[] words = CheckedFile.createLineBuffer();
    file.readLine(getLineOffset(index), words);
    return extractValue(words, index % valuesPerLine);
  }

  /** Loads the line of a value into the cache. The result has no meaning. */
  public long touchValue(int index) {
    return file.touchByte(getLineOffset(index));
  }

  @Override
  public int get(int index) {
    return (int) getLong(index);
  }

  @Override
  public void copyTo(int start, int[] target, int offset, int count) {
    long[] words = CheckedFile.createLineBuffer();
    for (int copiedCount = 0; copiedCount < count; ) {
      file.readLine(getLineOffset(start + copiedCount), words);
      int first = (start + copiedCount) % valuesPerLine;
      int length = Math.min(count - copiedCount, valuesPerLine - first);
      for (int i = 0; i < length; i++) {
        target[offset + copiedCount + i] = (int) extractValue(words, first + i);
      }
      copiedCount += length;
    }
  }

  @Override
  public void gather(int[] indexes, int count, int[] values, Scratch scratch) {
    int[] lines = scratch.borrowInts();
    for (int i = 0; i < count; i++) {
      lines[i] = (int) Math.unsignedMultiplyHigh(lineMultiplier, indexes[i]);
      values[i] = indexes[i] - lines[i] * valuesPerLine;
    }
    file.touchLines(firstOffset, lines, count);
    long[] words = scratch.borrowLongs();
    for (int i = 0, line = -1; i < count; i++) {
      if (lines[i] != line) {
        line = lines[i];
        file.readLine(firstOffset + (long) line * CheckedFile.LINE_BYTES, words);
      }
      values[i] = (int) extractValue(words, values[i]);
    }
    scratch.release(words);
    scratch.release(lines);
  }

  private long getLineOffset(int index) {
    return firstOffset + (long) (index / valuesPerLine) * CheckedFile.LINE_BYTES;
  }

  private long extractValue(long[] words, int indexInLine) {
    return CheckedFile.extractBits(words, indexInLine * bitWidth) & ((1L << bitWidth) - 1);
  }
}
