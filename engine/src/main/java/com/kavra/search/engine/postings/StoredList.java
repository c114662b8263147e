package com.kavra.search.engine.postings;

import com.kavra.search.engine.batch.Scratch;
import java.io.IOException;
import java.lang.foreign.MemorySegment;

/**
 * A list in a mapped file, of the low 16 bits of each member. The directory gives the high bits,
 * since no bucket spans two <em>chunks</em> of 65,536 documents.
 *
 * <p>The file has the directory, an int with the rank at which each chunk ends, and the members. A
 * scan reads only the last two.
 */
final class StoredList extends DocumentList {
  private static final int CHUNK_SHIFT = Character.SIZE;
  private static final int LANE_COUNT = Long.SIZE / Character.SIZE;
  private static final long LANE_LOW_BITS = 0x0001_0001_0001_0001L;
  private static final long LANE_HIGH_BITS = 0x8000_8000_8000_8000L;

  private final MemorySegment file;
  private final int cellShift;
  private final int maxDocument;
  private final long directoryOffset;
  private final long chunkEndsOffset;
  private final long membersOffset;

  StoredList(MemorySegment file, long offset, int size, FieldLayout layout) {
    super(size);
    this.file = file;
    this.cellShift = computeStoredCellShift(size, layout);
    this.maxDocument = layout.maxDocument();
    this.directoryOffset = Layouts.alignToLong(offset);
    this.chunkEndsOffset =
        directoryOffset + (long) countBuckets(maxDocument, cellShift) * Long.BYTES;
    this.membersOffset = chunkEndsOffset + (long) countChunks(maxDocument) * Integer.BYTES;
  }

  static void write(int[] documents, int size, FieldLayout layout, PostingsOutput output)
      throws IOException {
    int maxDocument = layout.maxDocument();
    int cellShift = computeStoredCellShift(size, layout);
    long[] directory = buildDirectory(documents, size, maxDocument, cellShift);
    output.alignToLong();
    for (long entry : directory) {
      output.writeLong(entry);
    }
    for (int chunk = 1; chunk <= countChunks(maxDocument); chunk++) {
      int bucket = chunk << (CHUNK_SHIFT - BUCKET_SHIFT - cellShift);
      output.writeInt(bucket < directory.length ? getStartRank(directory[bucket]) : size);
    }
    for (int i = 0; i < size; i++) {
      output.writeChar(documents[i]);
    }
  }

  /** Returns the file offset that follows this list. */
  long getEnd() {
    return membersOffset + (long) getSize() * Character.BYTES;
  }

  @Override
  public long getMemoryBytes() {
    return 0;
  }

  @Override
  void flagCandidates(int[] documents, int count, int[] flags) {
    for (int i = 0; i < count; i++) {
      int cell = documents[i] >>> cellShift;
      flags[i] = getCellBit(getEntry(cell >>> BUCKET_SHIFT), cell);
    }
  }

  @Override
  public int countBelow(int document) {
    if (document == 0 || document >= maxDocument) {
      return document == 0 ? 0 : getSize();
    }
    int cell = document >>> cellShift;
    int bucket = cell >>> BUCKET_SHIFT;
    return findCeiling(
        document, estimateRank(getEntry(bucket), cell), getStartRank(getEntry(bucket + 1)));
  }

  @Override
  public void copyMembers(int fromDocument, int[] target, int offset, int count) {
    int rank = countBelow(fromDocument);
    int endRank = rank + count;
    int rankToIndex = offset - rank;
    for (int chunk = fromDocument >>> CHUNK_SHIFT; rank < endRank; chunk++) {
      int chunkEnd =
          Math.min(endRank, file.get(Layouts.INT, chunkEndsOffset + (long) chunk * Integer.BYTES));
      int highBits = chunk << CHUNK_SHIFT;
      // Whole longs for as long as the target has room; the next chunk overwrites the excess.
      for (; rank < chunkEnd && rank + LANE_COUNT <= endRank; rank += LANE_COUNT) {
        long lanes = getLanes(rank);
        target[rank + rankToIndex] = highBits | (char) lanes;
        target[rank + rankToIndex + 1] = highBits | (char) (lanes >>> 16);
        target[rank + rankToIndex + 2] = highBits | (char) (lanes >>> 32);
        target[rank + rankToIndex + 3] = highBits | (int) (lanes >>> 48);
      }
      for (; rank < chunkEnd; rank++) {
        target[rank + rankToIndex] = highBits | (char) getLanes(rank);
      }
      rank = chunkEnd;
    }
  }

  @Override
  void confirmCandidates(int[] candidates, int count, int[] ranks, int[] flags, Scratch scratch) {
    // The loads have a loop without branches, so that their cache misses overlap.
    long[] lanes = scratch.borrowLongs();
    for (int i = 0; i < count; i++) {
      int cell = candidates[i] >>> cellShift;
      ranks[i] = estimateRank(getEntry(cell >>> BUCKET_SHIFT), cell);
      lanes[i] = getLanes(ranks[i]);
    }
    for (int i = 0; i < count; i++) {
      char lowBits = (char) candidates[i];
      int estimate = ranks[i];
      int endRank = getStartRank(getEntry((candidates[i] >>> cellShift >>> BUCKET_SHIFT) + 1));
      // Compares four members at once. The lowest set bit marks the first lane that is equal.
      long difference = lanes[i] ^ (lowBits * LANE_LOW_BITS);
      int lane =
          Long.numberOfTrailingZeros((difference - LANE_LOW_BITS) & ~difference & LANE_HIGH_BITS)
              >>> 4;
      ranks[i] = estimate + lane;
      flags[i] = ((lane - LANE_COUNT) & (estimate + lane - endRank)) >>> 31;
      int lastLaneOrder = (int) (lanes[i] >>> 48) - lowBits;
      if ((lastLaneOrder & (estimate + LANE_COUNT - endRank)) < 0) {
        ranks[i] = findCeiling(candidates[i], estimate + LANE_COUNT, endRank);
        flags[i] = ranks[i] < endRank && (char) getLanes(ranks[i]) == lowBits ? 1 : 0;
      }
    }
    scratch.release(lanes);
  }

  /**
   * Searches a range of ranks in the bucket of {@code document}; returns its end if all are lower.
   */
  private int findCeiling(int document, int startRank, int endRank) {
    int low = startRank;
    int high = endRank;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if ((char) getLanes(middle) < (char) document) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long getEntry(int bucket) {
    return file.get(Layouts.LONG, directoryOffset + (long) bucket * Long.BYTES);
  }

  /** Returns the four members from {@code rank}, of which those past the list are arbitrary. */
  private long getLanes(int rank) {
    return file.get(Layouts.LONG, membersOffset + (long) rank * Character.BYTES);
  }

  private static int computeStoredCellShift(int size, FieldLayout layout) {
    return Math.min(
        computeCellShift(size, layout.maxDocument(), layout.getMinCellsPerMember()),
        CHUNK_SHIFT - BUCKET_SHIFT);
  }

  private static int countChunks(int maxDocument) {
    return (maxDocument >>> CHUNK_SHIFT) + 1;
  }
}
