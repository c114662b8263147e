package com.kavra.search.engine.postings.set;

import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.RecordWriter;
import com.kavra.search.engine.postings.file.UnitBuffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** Writes one {@link CacheLineDocumentSet}. Not thread-safe. */
final class CacheLineDocumentSetWriter {
  private final int[] members;
  private final int size;
  private final int cellCount;
  private final long[] blocks;
  private final long[] denseBlocks;
  private final long[] startBlocks;
  private final IntArrayList directory = new IntArrayList();
  private final List<Container> containers = new ArrayList<>();
  private int denseMemberCount;

  // Where the next container starts.
  private int nextCell;
  private int nextRank;

  private record Container(
      int firstCell, int endCell, int startRank, int endRank, boolean isBitmap) {}

  private CacheLineDocumentSetWriter(int[] members, int size, int maxDocument) {
    this.members = members;
    this.size = size;
    this.cellCount = Math.ceilDiv(maxDocument, Containers.CELL_DOCUMENTS);
    this.blocks = BlockSet.createWords(maxDocument);
    this.denseBlocks = new long[blocks.length];
    this.startBlocks = new long[blocks.length];
  }

  /** Writes the first {@code size} of {@code members}, by way of the empty {@code record}. */
  static void writeSet(
      int[] members, int size, SetLayout layout, RecordWriter record, UnitBuffer output) {
    CacheLineDocumentSetWriter writer =
        new CacheLineDocumentSetWriter(members, size, layout.maxDocument());
    writer.planContainers(layout.minBitmapBlockSize());
    writer.writeIndex(record, output);
    writer.writeContainers(output);
  }

  private void planContainers(int minBitmapBlockSize) {
    for (int startRank = 0; startRank < size; ) {
      int block = BlockSet.getBlock(members[startRank]);
      int firstCell = block * Containers.CELLS_PER_BLOCK;
      int endCell = Math.min(cellCount, firstCell + Containers.CELLS_PER_BLOCK);
      int endRank = findRank(startRank, endCell);
      blocks[block >>> 6] |= 1L << block;
      if (endRank - startRank >= DocumentSet.MIN_DENSE_BLOCK_SIZE) {
        denseBlocks[block >>> 6] |= 1L << block;
        denseMemberCount += endRank - startRank;
      }
      if (endRank - startRank >= minBitmapBlockSize) {
        addLists(firstCell, startRank);
        while (nextCell < endCell) {
          addBitmap();
        }
      }
      startRank = endRank;
    }
    addLists(cellCount, size);
  }

  /**
   * Covers the cells below {@code endCell}, whose members end at {@code endRank}, with full lists.
   */
  private void addLists(int endCell, int endRank) {
    while (nextCell < endCell) {
      int firstDocument = nextCell * Containers.CELL_DOCUMENTS;
      int rank = nextRank;
      while (rank < endRank
          && Containers.fitsList(rank + 1 - nextRank, members[rank] - firstDocument)) {
        rank++;
      }
      int cell = rank == endRank ? endCell : Containers.getCell(members[rank]);
      while (rank > nextRank && Containers.getCell(members[rank - 1]) == cell) {
        rank--;
      }
      if (cell == nextCell) {
        // One cell has more members than a list holds.
        addBitmap();
      } else {
        addContainer(cell, rank, /* isBitmap= */ false);
      }
    }
  }

  private void addBitmap() {
    addContainer(nextCell + 1, findRank(nextRank, nextCell + 1), /* isBitmap= */ true);
  }

  private void addContainer(int endCell, int endRank, boolean isBitmap) {
    int block = nextCell / Containers.CELLS_PER_BLOCK;
    boolean hasEntry = (startBlocks[block >>> 6] >>> block & 1) != 0;
    int entry = hasEntry ? directory.popInt() : containers.size() << Containers.CELLS_PER_BLOCK;
    directory.add(entry | 1 << nextCell % Containers.CELLS_PER_BLOCK);
    startBlocks[block >>> 6] |= 1L << block;
    containers.add(new Container(nextCell, endCell, nextRank, endRank, isBitmap));
    nextCell = endCell;
    nextRank = endRank;
  }

  /** Returns the first rank from {@code startRank} on whose member is not below {@code cell}. */
  private int findRank(int startRank, int cell) {
    long firstDocument = (long) cell * Containers.CELL_DOCUMENTS;
    int rank = startRank;
    while (rank < size && members[rank] < firstDocument) {
      rank++;
    }
    return rank;
  }

  private void writeIndex(RecordWriter record, UnitBuffer output) {
    for (int i = 0; i < blocks.length; i++) {
      record.writeLong(blocks[i]);
      record.writeLong(denseBlocks[i]);
      record.writeLong(startBlocks[i]);
    }
    record.writeLong((long) (size - denseMemberCount) << Integer.SIZE | containers.size());
    output.writeRecord(record);
    for (int i = 0; i < directory.size(); i++) {
      output.writeUncheckedInt(directory.getInt(i));
    }
  }

  private void writeContainers(UnitBuffer output) {
    long[] words = CheckedFile.createLineBuffer();
    for (Container container : containers) {
      if (container.isBitmap) {
        Containers.encodeBitmap(
            members, container.startRank, container.endRank, container.firstCell, words);
      } else {
        Containers.encodeList(
            members,
            container.startRank,
            container.endRank,
            container.firstCell,
            container.endCell,
            words);
      }
      output.writeLine(words);
    }
  }
}
