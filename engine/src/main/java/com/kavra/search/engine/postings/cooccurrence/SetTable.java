package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.RecordReader;
import com.kavra.search.engine.postings.file.RecordWriter;
import com.kavra.search.engine.postings.file.UnitBuffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.util.ArrayUtil;

/**
 * The {@link PositionSet}s of one {@link CooccurrenceIndex} for the keys below some count, in
 * {@link CooccurrenceFormat#PARTS}. Most sets have one or two members, so a set has no entry of its
 * own unless it is large. Immutable.
 *
 * <p>Consecutive keys form a <em>block</em>. Low keys are frequent terms, so a block's key count
 * grows with its keys: it has those that agree in the {@code precision} bits after their highest.
 * The index's directory has the offset of each block's prefixed record, or 0. That has:
 *
 * <ol>
 *   <li>the number of large sets, and for each its key and its offset, as differences
 *   <li>the number of members of all small sets
 *   <li>their values {@code key * positionCount + position} in Elias-Fano coding: the number of low
 *       bits, the low bits of each, and a bitmap in which value i sets bit {@code i + high bits}
 * </ol>
 *
 * @param firstBlock the index of its first block in the directory
 */
record SetTable(int firstBlock, int keyCount, int precision) {
  /** From this size, a set's own entry, header and checksum cost less than they save. */
  private static final int MIN_LARGE_SIZE = 32;

  /** With about 200 bytes in a block, its overhead is a twentieth. */
  private static final int BLOCK_MEMBER_COUNT = 128;

  /** The members of small sets that take as many bytes as the entry of a large one. */
  private static final int ENTRY_MEMBER_COUNT = 4;

  /** Writes the tables of one index, one after another. Not thread-safe. */
  static final class Writer {
    private final int positionCount;
    private final UnitBuffer output;
    private final Runnable cancellationCheck;
    private final PositionSet.Writer setWriter;
    private final RecordWriter record = new RecordWriter();
    private final IntArrayList directory = new IntArrayList();

    // The current block.
    private final IntArrayList entries = new IntArrayList();
    private long[] values = {};
    private int[] packedValues = {};

    Writer(int positionCount, UnitBuffer output, Runnable cancellationCheck) {
      this.positionCount = positionCount;
      this.output = output;
      this.cancellationCheck = cancellationCheck;
      this.setWriter = new PositionSet.Writer(positionCount, output);
    }

    /** Returns the offsets of the blocks of all tables so far. */
    IntArrayList getDirectory() {
      return directory;
    }

    /**
     * Writes a table of the {@code sets} with {@code keyCount} keys from {@code firstKey}, and
     * returns its precision. Their members are positions, which this overwrites.
     */
    int writeTable(KeyedSets sets, int firstKey, int keyCount) {
      int firstSet = sets.countSetsBelow(firstKey);
      int endSet = sets.countSetsBelow(firstKey + keyCount);
      int precision = choosePrecision(sets, firstSet, endSet, keyCount);
      int firstBlock = directory.size();
      directory.size(firstBlock + countBlocks(keyCount, precision));
      for (int startSet = firstSet, nextSet = firstSet; startSet < endSet; startSet = nextSet) {
        int key = sets.getKey(startSet) - firstKey;
        int blockKeyCount = 1 << computeShift(key, precision);
        int blockKey = firstKey + (key & -blockKeyCount);
        while (nextSet < endSet && sets.getKey(nextSet) < blockKey + blockKeyCount) {
          nextSet++;
        }
        OccurrenceReader.checkCancellation(
            cancellationCheck, sets.getStart(nextSet) - sets.getStart(startSet));
        directory.set(
            firstBlock + computeBlock(key, precision),
            writeBlock(sets, startSet, nextSet, blockKey));
      }
      return precision;
    }

    private static int choosePrecision(KeyedSets sets, int firstSet, int endSet, int keyCount) {
      long memberCount = 0;
      for (int setIndex = firstSet; setIndex < endSet; setIndex++) {
        int size = sets.getSize(setIndex);
        memberCount += size < MIN_LARGE_SIZE ? size : ENTRY_MEMBER_COUNT;
      }
      int precision = 0;
      while (keyCount > 2 << precision
          && (long) countBlocks(keyCount, precision + 1) * BLOCK_MEMBER_COUNT <= memberCount) {
        precision++;
      }
      return precision;
    }

    /**
     * Writes the sets of one block, whose keys start at {@code blockKey}, and returns its offset.
     */
    private int writeBlock(KeyedSets sets, int startSet, int endSet, int blockKey) {
      int[] positions = sets.getMembers();
      entries.clear();
      int valueCount = 0;
      for (int setIndex = startSet, end = sets.getStart(startSet); setIndex < endSet; setIndex++) {
        int keyInBlock = sets.getKey(setIndex) - blockKey;
        int start = end;
        end = sets.getStart(setIndex + 1);
        if (end - start >= MIN_LARGE_SIZE) {
          entries.add(keyInBlock);
          entries.add(Math.toIntExact(output.getOffset()));
          setWriter.writeSet(positions, start, end);
          continue;
        }
        if (values.length < valueCount + MIN_LARGE_SIZE) {
          values = ArrayUtil.grow(values, valueCount + BLOCK_MEMBER_COUNT);
        }
        for (int i = start; i < end; i++) {
          values[valueCount++] = (long) keyInBlock * positionCount + positions[i];
        }
      }
      record.writeVarLong(entries.size() / 2);
      for (int i = 0; i < entries.size(); i++) {
        record.writeVarLong(entries.getInt(i) - (i < 2 ? 0 : entries.getInt(i - 2)));
      }
      record.writeVarLong(valueCount);
      if (valueCount > 0) {
        encodeValues(valueCount);
      }
      int offset = Math.toIntExact(output.getOffset());
      output.writePrefixedRecord(record);
      return offset;
    }

    private void encodeValues(int count) {
      long lastValue = values[count - 1];
      // This leaves a mean gap of 0.7 to 1.4 in the high bits, which takes the fewest bits in all.
      int lowBits =
          Math.min(PackedInts.computeBitWidth(lastValue * 5 / 7 / count), Integer.SIZE - 1);
      int bitmapBytes = Math.toIntExact((lastValue >>> lowBits) + count + 7) / Byte.SIZE;
      packedValues = ArrayUtil.growNoCopy(packedValues, Math.max(count, bitmapBytes));
      for (int i = 0; i < count; i++) {
        packedValues[i] = (int) (values[i] & ((1L << lowBits) - 1));
      }
      record.writeByte(lowBits);
      record.writePacked(packedValues, 0, count, lowBits);
      Arrays.fill(packedValues, 0, bitmapBytes, 0);
      for (int i = 0; i < count; i++) {
        int bit = (int) (values[i] >>> lowBits) + i;
        packedValues[bit >>> 3] |= 1 << (bit & 7);
      }
      record.writePacked(packedValues, 0, bitmapBytes, Byte.SIZE);
    }
  }

  /** Returns the table of {@code nextKeyCount} keys that follows this one in the directory. */
  SetTable createNext(int nextKeyCount, int nextPrecision) {
    return new SetTable(firstBlock + countBlocks(keyCount, precision), nextKeyCount, nextPrecision);
  }

  /** Returns the index in the directory of the block of {@code key}. */
  int findBlock(int key) {
    return firstBlock + computeBlock(Objects.checkIndex(key, keyCount), precision);
  }

  /** Returns the set of {@code key}, given the offset of its block from {@code indexOffset}. */
  PositionSet openSet(
      CheckedFile file, long indexOffset, int blockOffset, int key, int positionCount) {
    RecordReader record = new RecordReader();
    long _ = file.readPrefixedRecord(indexOffset + blockOffset, record);
    int keyInBlock = key & ((1 << computeShift(key, precision)) - 1);
    for (int remainingCount = record.readVarInt(), entryKey = 0, offset = 0;
        remainingCount > 0;
        remainingCount--) {
      entryKey += record.readVarInt();
      offset += record.readVarInt();
      if (entryKey == keyInBlock) {
        return new PositionSet(file, indexOffset + offset, positionCount);
      }
    }
    int[] gaps = new int[MIN_LARGE_SIZE];
    int size = readSmallSet(record, (long) keyInBlock * positionCount, positionCount, gaps);
    return new PositionSet(file, gaps, size);
  }

  /** Reads the {@code gaps} of the values in a range, and returns their number. */
  private static int readSmallSet(RecordReader record, long firstValue, int length, int[] gaps) {
    int valueCount = record.readVarInt();
    if (valueCount == 0) {
      return 0;
    }
    int lowBits = record.readByte();
    PackedInts lows = record.readPacked(valueCount, lowBits);
    int size = 0;
    long previous = firstValue;
    for (int index = 0, firstBit = 0; index < valueCount; firstBit += Long.SIZE) {
      long word = record.readLong();
      if (firstBit + Long.SIZE - index - Long.bitCount(word) < firstValue >>> lowBits) {
        index += Long.bitCount(word);
        continue;
      }
      for (; word != 0 && index < valueCount; word &= word - 1, index++) {
        long high = (long) firstBit + Long.numberOfTrailingZeros(word) - index;
        long value = high << lowBits | lows.get(index);
        if (value >= firstValue + length) {
          return size;
        }
        if (value >= firstValue) {
          gaps[size++] = (int) (value - previous);
          previous = value;
        }
      }
    }
    return size;
  }

  /** Returns the binary logarithm of the key count of the block of {@code key}. */
  private static int computeShift(int key, int precision) {
    return Math.max(0, PackedInts.computeBitWidth(key) - 1 - precision);
  }

  private static int computeBlock(int key, int precision) {
    int shift = computeShift(key, precision);
    return (shift << precision) + (key >>> shift);
  }

  private static int countBlocks(int keyCount, int precision) {
    return keyCount == 0 ? 0 : computeBlock(keyCount - 1, precision) + 1;
  }
}
