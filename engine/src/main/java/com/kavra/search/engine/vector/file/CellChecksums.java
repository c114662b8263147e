package com.kavra.search.engine.vector.file;

import com.kavra.search.engine.vector.EntryTable;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.zip.CRC32C;

/**
 * The checksum of each cell of a {@link StoredCells} file. It covers the cell's number, its range
 * of entries, and every block that has one of them. An instance computes them from the blocks in
 * order.
 */
final class CellChecksums {
  private final int[] starts;
  private final int wordCount;
  private final int[] checksums;
  private final CRC32C current = new CRC32C();
  private int cell;
  private long addedBytes;

  /** {@code starts} has the first entry of each cell, and then the number of entries. */
  CellChecksums(int[] starts, int wordCount) {
    this.starts = starts;
    this.wordCount = wordCount;
    checksums = new int[starts.length - 1];
  }

  /**
   * Returns the checksum of {@code cell}, which has the entries from {@code start} to {@code end}.
   */
  static int computeChecksum(EntryTable entries, int cell, int start, int end) {
    CRC32C crc = new CRC32C();
    if (start < end) {
      long offset = EntryTable.computeBlockOffset(start, entries.wordCount());
      crc.update(
          entries
              .blocks()
              .asSlice(offset, EntryTable.computeBytes(end, entries.wordCount()) - offset)
              .asByteBuffer());
    }
    return addRange(crc, cell, start, end);
  }

  void addBlocks(byte[] blocks) {
    long limit = addedBytes + blocks.length;
    for (; cell < checksums.length; cell++) {
      int start = starts[cell];
      int end = starts[cell + 1];
      if (start < end) {
        long from = Math.max(addedBytes, EntryTable.computeBlockOffset(start, wordCount));
        long to = EntryTable.computeBytes(end, wordCount);
        current.update(blocks, (int) (from - addedBytes), (int) (Math.min(limit, to) - from));
        if (to > limit) {
          break;
        }
      }
      checksums[cell] = addRange(current, cell, start, end);
      current.reset();
    }
    addedBytes = limit;
  }

  /** Returns the checksum of a cell, once all blocks were added. */
  int getChecksum(int cellNumber) {
    return checksums[cellNumber];
  }

  private static int addRange(CRC32C crc, int cell, int start, int end) {
    return (int) HashCommon.mix(HashCommon.mix(~((long) start << Integer.SIZE | end)) + cell)
        ^ (int) crc.getValue();
  }
}
