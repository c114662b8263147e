package com.kavra.search.engine.postings.set;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.RecordReader;

/**
 * A set that is read in place, from {@link Containers} whose ranges partition the leaf. So its
 * resolution follows its local density, and a probe reads one directory entry and one line.
 *
 * <p>The file has, in order:
 *
 * <ol>
 *   <li>a record with three bitmaps of blocks: those with a member, those that are dense, and those
 *       in which a container starts; and the numbers of containers and of members outside dense
 *       blocks
 *   <li>the <em>directory</em>, with an int for each block in which containers start: the index of
 *       the first, above a bit for each cell that starts one
 *   <li>the containers
 * </ol>
 *
 * <p>The directory needs no checksum, since a container states its own range.
 */
final class CacheLineDocumentSet extends DocumentSet {
  private static final int CELL_FLAGS_MASK = (1 << Containers.CELLS_PER_BLOCK) - 1;

  /** Below this mean, dense and sparse blocks alternate by chance, and share their containers. */
  private static final int MIN_MEAN_DENSE_BLOCK_SIZE = 24;

  private final CheckedFile file;
  private final BlockSet blocks;
  private final BlockSet denseBlocks;
  private final long[] startBlocks;
  private final int[] startBlockRanks;
  private final int cellCount;
  private final int containerCount;
  private final float sparseBlockSize;
  private final boolean hasFewBlocks;
  private final long directoryOffset;
  private final long containersOffset;

  CacheLineDocumentSet(CheckedFile file, long offset, int size, int maxDocument) {
    super(size);
    this.file = file;
    cellCount = Math.ceilDiv(maxDocument, Containers.CELL_DOCUMENTS);
    long[] blockWords = BlockSet.createWords(maxDocument);
    long[] denseWords = new long[blockWords.length];
    startBlocks = new long[blockWords.length];
    startBlockRanks = new int[blockWords.length + 1];
    int summaryBytes = (3 * blockWords.length + 1) * Long.BYTES;
    RecordReader summary = file.readRecord(offset, summaryBytes);
    int blockCount = 0;
    int denseCount = 0;
    for (int i = 0; i < blockWords.length; i++) {
      blockWords[i] = summary.readLong();
      denseWords[i] = summary.readLong();
      startBlocks[i] = summary.readLong();
      startBlockRanks[i + 1] = startBlockRanks[i] + Long.bitCount(startBlocks[i]);
      blockCount += Long.bitCount(blockWords[i]);
      denseCount += Long.bitCount(denseWords[i]);
    }
    long counts = summary.readLong();
    containerCount = (int) counts;
    int sparseMemberCount = (int) (counts >>> Integer.SIZE);
    if (size - sparseMemberCount < denseCount * MIN_MEAN_DENSE_BLOCK_SIZE) {
      denseCount = 0;
      sparseMemberCount = size;
    }
    sparseBlockSize = (float) sparseMemberCount / Math.max(1, blockCount - denseCount);
    hasFewBlocks = blockCount < BlockSet.getBlock(maxDocument) / 2;
    blocks = BlockSet.fromWords(blockWords);
    denseBlocks = denseCount == 0 ? BlockSet.EMPTY : BlockSet.fromWords(denseWords);
    directoryOffset = offset + summaryBytes + CheckedFile.CHECKSUM_BYTES;
    containersOffset =
        CheckedFile.alignToLine(
            directoryOffset + (long) startBlockRanks[blockWords.length] * Integer.BYTES);
  }

  @Override
  public long getMemoryBytes() {
    return startBlocks.length * (3L * Long.BYTES + Integer.BYTES);
  }

  @Override
  public BlockSet getBlocks() {
    return blocks;
  }

  @Override
  public BlockSet getDenseBlocks() {
    return denseBlocks;
  }

  @Override
  public float getSparseBlockSize() {
    return sparseBlockSize;
  }

  @Override
  public void flagMembers(int[] documents, int count, int[] flags, Scratch scratch) {
    probeDocuments(documents, count, flags, /* needsRanks= */ false, scratch);
  }

  @Override
  public int findRanks(
      int[] documents, int count, int[] batchIndexes, int[] ranks, Scratch scratch) {
    probeDocuments(documents, count, ranks, /* needsRanks= */ true, scratch);
    int memberCount = Compaction.listFlagged(ranks, count, batchIndexes);
    for (int i = 0; i < memberCount; i++) {
      ranks[i] = ranks[batchIndexes[i]] - 1;
    }
    return memberCount;
  }

  @Override
  public void scanBlocks(BlockSet selected, Scratch scratch, BatchConsumer consumer) {
    long[] words = scratch.borrowLongs();
    int[] documents = scratch.borrowInts();
    int[] flags = scratch.borrowInts();
    int count = 0;
    int container = -1;
    int endCell = 0;
    for (int cell = findSelectedCell(selected, 0); cell < cellCount; ) {
      container = cell == endCell ? container + 1 : findContainer(cell);
      readContainer(container, cell, words);
      count = Containers.decodeMembers(words, documents, count);
      endCell = Containers.getEndCell(words);
      cell = findSelectedCell(selected, endCell);
      if (cell >= cellCount || count > Scratch.BATCH_SIZE - Containers.CELL_DOCUMENTS) {
        selected.flagDocuments(documents, count, flags);
        consumer.acceptIfAny(documents, Compaction.retainFlagged(documents, flags, count));
        count = 0;
      }
    }
    scratch.release(flags);
    scratch.release(documents);
    scratch.release(words);
  }

  @Override
  public void orWords(Window window, long[] target, Scratch scratch) {
    int[] firstCells = scratch.borrowInts();
    int[] containers = scratch.borrowInts();
    locateRuns(window, firstCells, containers);
    long[] words = scratch.borrowLongs();
    int[] members = scratch.borrowInts();
    int memberCount = 0;
    // The end of the last container that was read. A list may reach into later runs.
    int readEndCell = 0;
    for (int run = 0; run < window.getRunCount(); run++) {
      int from = window.getRunStart(run);
      int to = window.getRunEnd(run);
      int endCell = Math.ceilDiv(to, Containers.CELL_DOCUMENTS);
      int wordOffset = window.getRunFirstWord(run) - (from >>> 6);
      for (int cell = firstCells[run], container = containers[run]; cell < endCell; container++) {
        if (cell >= readEndCell) {
          readContainer(container, cell, words);
          if (Containers.isBitmap(words)) {
            Containers.orBitmap(words, target, wordOffset + cell++ * Containers.CELL_WORDS);
            continue;
          }
          memberCount = Containers.decodeMembers(words, members, 0);
          readEndCell = Containers.getEndCell(words);
        }
        window.setBits(
            run,
            members,
            countBelow(members, memberCount, from),
            countBelow(members, memberCount, to),
            target);
        cell = readEndCell;
      }
    }
    scratch.release(members);
    scratch.release(words);
    scratch.release(containers);
    scratch.release(firstCells);
  }

  @Override
  public int countBelow(int document) {
    long[] words = CheckedFile.createLineBuffer();
    int[] members = new int[Containers.CELL_DOCUMENTS];
    int cell = Math.min(Containers.getCell(document), cellCount - 1);
    readContainer(findContainer(cell), cell, words);
    return Containers.getFirstRank(words)
        + countBelow(members, Containers.decodeMembers(words, members, 0), document);
  }

  @Override
  public void copyMembers(int fromDocument, int[] target, int offset, int count) {
    if (count == 0) {
      return;
    }
    long[] words = CheckedFile.createLineBuffer();
    int[] members = new int[Containers.CELL_DOCUMENTS];
    int cell = Containers.getCell(fromDocument);
    for (int container = findContainer(cell), copiedCount = 0; copiedCount < count; container++) {
      readContainer(container, cell, words);
      int memberCount = Containers.decodeMembers(words, members, 0);
      int start = countBelow(members, memberCount, fromDocument);
      int length = Math.min(memberCount - start, count - copiedCount);
      System.arraycopy(members, start, target, offset + copiedCount, length);
      copiedCount += length;
      cell = Containers.getEndCell(words);
    }
  }

  /**
   * Sets each result to 0 for no member, and for a member to 1, plus its rank if that is needed.
   */
  private void probeDocuments(
      int[] documents, int count, int[] results, boolean needsRanks, Scratch scratch) {
    int[] batchIndexes = scratch.borrowInts();
    int candidateCount = count;
    if (hasFewBlocks) {
      blocks.flagDocuments(documents, count, results);
      candidateCount = Compaction.listFlagged(results, count, batchIndexes);
    }
    if (candidateCount == count) {
      probeContainers(documents, count, results, needsRanks, scratch);
    } else if (candidateCount > 0) {
      int[] candidates = scratch.borrowInts();
      Compaction.copyFlagged(documents, results, count, candidates);
      probeContainers(candidates, candidateCount, candidates, needsRanks, scratch);
      for (int i = 0; i < candidateCount; i++) {
        results[batchIndexes[i]] = candidates[i];
      }
      scratch.release(candidates);
    }
    scratch.release(batchIndexes);
  }

  private void probeContainers(
      int[] documents, int count, int[] results, boolean needsRanks, Scratch scratch) {
    int[] containers = scratch.borrowInts();

    for (int i = 0; i < count; i++) {
      containers[i] = findContainer(Containers.getCell(documents[i]));
    }
    file.touchLines(containersOffset, containers, count);
    long[] words = scratch.borrowLongs();
    int firstDocument = 0;
    int length = 0;
    for (int i = 0; i < count; i++) {
      if (Integer.compareUnsigned(documents[i] - firstDocument, length) >= 0) {
        readContainer(containers[i], Containers.getCell(documents[i]), words);
        firstDocument = Containers.getFirstCell(words) * Containers.CELL_DOCUMENTS;
        length = Containers.getEndCell(words) * Containers.CELL_DOCUMENTS - firstDocument;
      }
      int distance = documents[i] - firstDocument;
      results[i] =
          needsRanks
              ? Containers.findRank(words, distance) + 1
              : Containers.testMember(words, distance);
    }
    scratch.release(words);
    scratch.release(containers);
  }

  /**
   * Finds, for each run of {@code window}, the first cell from its start on that may have a member,
   * and its container.
   */
  private void locateRuns(Window window, int[] firstCells, int[] containers) {
    for (int run = 0; run < window.getRunCount(); run++) {
      firstCells[run] = findSelectedCell(blocks, Containers.getCell(window.getRunStart(run)));
    }
    for (int run = 0; run < window.getRunCount(); run++) {
      containers[run] = findContainer(Math.min(firstCells[run], cellCount - 1));
    }
    file.touchLines(containersOffset, containers, window.getRunCount());
  }

  /** Returns the index of the container that covers {@code cell}, if the directory is intact. */
  private int findContainer(int cell) {
    int block = cell >>> 3;
    long startsUpToBlock = startBlocks[block >>> 6] << ~block;
    long entryIndex = startBlockRanks[block >>> 6] + Long.bitCount(startsUpToBlock) - 1L;
    int entry = file.readUncheckedInt(directoryOffset + entryIndex * Integer.BYTES);
    // Every container of an earlier block's entry starts before the cell.
    int cellMask = (2 << (cell & 7)) - 1 | (int) (~startsUpToBlock >> 63);
    int container =
        (entry >>> Containers.CELLS_PER_BLOCK)
            + Integer.bitCount(entry & cellMask & CELL_FLAGS_MASK)
            - 1;
    return Math.min(container & Integer.MAX_VALUE, containerCount - 1);
  }

  private void readContainer(int container, int expectedCell, long[] words) {
    file.readLine(containersOffset + (long) container * CheckedFile.LINE_BYTES, words);
    if (!Containers.coversCell(words, expectedCell)) {
      throw file.recordDamage(directoryOffset);
    }
  }

  /** Returns the first cell from {@code cell} on in a selected block, or one past the leaf. */
  private int findSelectedCell(BlockSet selected, int cell) {
    int block = selected.findNext(cell / Containers.CELLS_PER_BLOCK);
    return block == BlockSet.END ? cellCount : Math.max(cell, block * Containers.CELLS_PER_BLOCK);
  }

  private static int countBelow(int[] members, int count, int document) {
    if (count == 0 || members[0] >= document) {
      return 0;
    }
    if (members[count - 1] < document) {
      return count;
    }
    int belowCount = 0;
    for (int i = 0; i < count; i++) {
      belowCount += (members[i] - document) >>> 31;
    }
    return belowCount;
  }
}
