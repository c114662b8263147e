package com.kavra.search.engine.column;

import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.CheckedOutput;
import com.kavra.search.engine.postings.file.LineInts;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.RecordReader;
import com.kavra.search.engine.postings.file.RecordWriter;
import java.io.IOException;
import java.util.PrimitiveIterator;

/**
 * Locates longs in the lines of a {@link CheckedFile}. Each is stored as its distance from {@code
 * minimum} in the layout of {@link LineInts}, and equal values take no space.
 */
record PackedLongs(long offset, int count, long minimum, long maximum) {
  /** Stands for an array that a file lacks. */
  static final PackedLongs EMPTY = new PackedLongs(0, 0, 0, 0);

  private static final int PAYLOAD_BITS =
      (CheckedFile.LINE_BYTES - CheckedFile.CHECKSUM_BYTES) * Byte.SIZE;
  private static final int BATCH_LINE_COUNT = 32;
  private static final long[] NO_WORDS = {};

  /** Writes all of {@code values}, which lie from 0 to {@code maximum}. */
  static PackedLongs writeValues(
      PrimitiveIterator.OfLong values, long maximum, CheckedOutput output) throws IOException {
    Writer writer = new Writer(0, maximum, output);
    while (values.hasNext()) {
      writer.addValue(values.nextLong());
    }
    return writer.finishArray();
  }

  void writeTo(RecordWriter output) {
    output.writeVarLong(offset);
    output.writeVarLong(count);
    output.writeLong(minimum);
    output.writeLong(maximum);
  }

  static PackedLongs readFrom(RecordReader input) {
    return new PackedLongs(
        input.readVarLong(), input.readVarInt(), input.readLong(), input.readLong());
  }

  Reader openReader(CheckedFile file) {
    return new Reader(file, this);
  }

  /** Appends one array to a file, to which nothing else is written meanwhile. */
  static final class Writer {
    private final CheckedOutput output;
    private final long offset;
    private final long minimum;
    private final long maximum;
    private final int bitWidth;
    private final long[] batch;
    private int batchSize;
    private int count;

    Writer(long minimum, long maximum, CheckedOutput output) {
      this.output = output;
      this.minimum = minimum;
      this.maximum = maximum;
      offset = CheckedFile.alignToLine(output.getOffset());
      bitWidth = PackedInts.computeBitWidth(maximum - minimum);
      batch = new long[bitWidth == 0 ? 1 : BATCH_LINE_COUNT * (PAYLOAD_BITS / bitWidth)];
    }

    /** Adds {@code value}, or the bound that it exceeds. */
    void addValue(long value) throws IOException {
      batch[batchSize++] = Math.clamp(value, minimum, maximum) - minimum;
      count = Math.incrementExact(count);
      if (batchSize == batch.length) {
        flushBatch();
      }
    }

    int getCount() {
      return count;
    }

    PackedLongs finishArray() throws IOException {
      flushBatch();
      return new PackedLongs(offset, count, minimum, maximum);
    }

    private void flushBatch() throws IOException {
      if (bitWidth > 0) {
        LineInts.writeValues(index -> batch[index], batchSize, bitWidth, output);
      }
      batchSize = 0;
    }
  }

  /** Keeps the last line that it verified. Not thread-safe. */
  static final class Reader {
    private final CheckedFile file;
    private final long offset;
    private final long minimum;
    private final int bitWidth;
    private final int valuesPerLine;
    private final long mask;
    private long[] words = NO_WORDS;

    // The indexes of the values in words.
    private int lineStart;
    private int lineEnd;

    private Reader(CheckedFile file, PackedLongs array) {
      this.file = file;
      offset = array.offset;
      minimum = array.minimum;
      bitWidth = PackedInts.computeBitWidth(array.maximum - array.minimum);
      valuesPerLine = bitWidth == 0 ? Integer.MAX_VALUE : PAYLOAD_BITS / bitWidth;
      mask = -1L >>> -bitWidth;
    }

    long getValue(int index) {
      if (index < lineStart || index >= lineEnd) {
        loadLine(index);
      }
      return minimum + (CheckedFile.extractBits(words, (index - lineStart) * bitWidth) & mask);
    }

    /** Copies {@code count} values from index {@code start} to the start of {@code target}. */
    void readValues(int start, int count, long[] target) {
      for (int copiedCount = 0; copiedCount < count; ) {
        int index = start + copiedCount;
        if (index < lineStart || index >= lineEnd) {
          loadLine(index);
        }
        int end = copiedCount + Math.min(count - copiedCount, lineEnd - index);
        long[] line = words;
        for (int bitOffset = (index - lineStart) * bitWidth;
            copiedCount < end;
            copiedCount++, bitOffset += bitWidth) {
          target[copiedCount] = minimum + (CheckedFile.extractBits(line, bitOffset) & mask);
        }
      }
    }

    /** Loads the line of a value into the processor's cache. The result has no meaning. */
    long touchValue(int index) {
      return bitWidth == 0 ? 0 : file.touchByte(getLineOffset(index / valuesPerLine));
    }

    private void loadLine(int index) {
      if (words.length == 0) {
        words = CheckedFile.createLineBuffer();
      }
      int line = index / valuesPerLine;
      // A damaged line must not be read from the buffer either.
      lineEnd = 0;
      if (bitWidth > 0) {
        file.readLine(getLineOffset(line), words);
      }
      lineStart = line * valuesPerLine;
      lineEnd = lineStart + valuesPerLine;
    }

    private long getLineOffset(int line) {
      return offset + (long) line * CheckedFile.LINE_BYTES;
    }
  }
}
