package com.kavra.search.engine.postings.set;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.Scratch;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * A sorted array of documents. A probe first tests one bit of a hash filter, which rejects most
 * other documents however the members are clustered, and only then searches the array.
 */
final class HeapList extends DocumentSet {
  private static final int MIN_FILTER_BITS_PER_MEMBER = 32;
  private static final int MAX_FILTER_BITS = 1 << 24;

  /** A binary search of a longer array meets several cache misses, one after another. */
  private static final int MAX_SIZE_WITHOUT_DIRECTORY = 1024;

  private static final int MEAN_MEMBERS_PER_RANGE = 8;

  static final HeapList EMPTY = new HeapList(new int[0], 0, 0);

  private final int[] members;
  private final int maxDocument;

  /** A document's range is its number without this many low bits. */
  private final int rangeShift;

  /** The directory: the rank of the first member from each range on, and then the size. */
  private final int[] rangeRanks;

  // Built when first needed, since many lists are only copied. Racing threads store equal values.
  private volatile long @Nullable [] filter;
  private @Nullable Summary summary;

  private record Summary(BlockSet blocks, BlockSet denseBlocks, float sparseBlockSize) {}

  HeapList(int[] members, int size, int maxDocument) {
    super(size);
    this.members = members;
    this.maxDocument = maxDocument;
    if (size <= MAX_SIZE_WITHOUT_DIRECTORY) {
      rangeShift = Integer.SIZE - 1;
      rangeRanks = new int[] {0, size};
    } else {
      rangeShift =
          Integer.SIZE
              - 1
              - Integer.numberOfLeadingZeros(maxDocument / size * MEAN_MEMBERS_PER_RANGE);
      rangeRanks = buildDirectory();
    }
  }

  @Override
  public long getMemoryBytes() {
    return ((long) members.length + rangeRanks.length) * Integer.BYTES
        + (countFilterBits() + BlockSet.getBlock(maxDocument)) / Byte.SIZE;
  }

  @Override
  public BlockSet getBlocks() {
    return getSummary().blocks;
  }

  @Override
  public BlockSet getDenseBlocks() {
    return getSummary().denseBlocks;
  }

  @Override
  public float getSparseBlockSize() {
    return getSummary().sparseBlockSize;
  }

  @Override
  public void flagMembers(int[] documents, int count, int[] flags, Scratch scratch) {
    int[] batchIndexes = scratch.borrowInts();
    flagIndexes(
        batchIndexes, findRanks(documents, count, batchIndexes, flags, scratch), flags, count);
    scratch.release(batchIndexes);
  }

  @Override
  public int findRanks(
      int[] documents, int count, int[] batchIndexes, int[] ranks, Scratch scratch) {
    long[] words = getFilter();
    int wordMask = words.length - 1;
    for (int i = 0; i < count; i++) {
      ranks[i] = (int) (words[documents[i] >>> 6 & wordMask] >>> documents[i]) & 1;
    }
    int candidateCount = Compaction.listFlagged(ranks, count, batchIndexes);
    int[] candidates = scratch.borrowInts();
    for (int i = 0; i < candidateCount; i++) {
      candidates[i] = documents[batchIndexes[i]];
    }
    findNearestRanks(candidates, candidateCount, ranks, scratch);
    int memberCount = 0;
    for (int i = 0; i < candidateCount; i++) {
      int rank = ranks[i];
      batchIndexes[memberCount] = batchIndexes[i];
      ranks[memberCount] = rank;
      memberCount += ((members[rank] ^ candidates[i]) - 1) >>> 31;
    }
    scratch.release(candidates);
    return memberCount;
  }

  /**
   * Like {@link #findNearestRank}. All searches take each step together, so that their cache misses
   * overlap.
   */
  private void findNearestRanks(int[] documents, int count, int[] ranks, Scratch scratch) {
    int[] lengths = scratch.borrowInts();
    int maxLength = 0;
    for (int i = 0; i < count; i++) {
      int range = documents[i] >>> rangeShift;
      ranks[i] = Math.min(rangeRanks[range], getSize() - 1);
      lengths[i] = rangeRanks[range + 1] - ranks[i];
      maxLength = Math.max(maxLength, lengths[i]);
    }
    for (; maxLength > 1; maxLength -= maxLength >>> 1) {
      for (int i = 0; i < count; i++) {
        int half = lengths[i] >>> 1;
        ranks[i] += half & ~((documents[i] - members[ranks[i] + half]) >> 31);
        lengths[i] -= half;
      }
    }
    scratch.release(lengths);
  }

  @Override
  public void scanBlocks(BlockSet selected, Scratch scratch, BatchConsumer consumer) {
    selected.scanSortedDocuments(members, this::countBelow, scratch, consumer);
  }

  @Override
  public void orWords(Window window, long[] words, Scratch scratch) {
    for (int run = 0, rank = 0; run < window.getRunCount() && rank < getSize(); run++) {
      if (members[rank] < window.getRunEnd(run)) {
        int startRank = countBelow(window.getRunStart(run));
        rank = countBelow(window.getRunEnd(run));
        window.setBits(run, members, startRank, rank, words);
      }
    }
  }

  @Override
  public void copyMembers(int fromDocument, int[] target, int offset, int count) {
    System.arraycopy(members, countBelow(fromDocument), target, offset, count);
  }

  private int[] buildDirectory() {
    int[] ranks = new int[(maxDocument >>> rangeShift) + 2];
    for (int i = 0; i < getSize(); i++) {
      ranks[(members[i] >>> rangeShift) + 1]++;
    }
    for (int range = 1; range < ranks.length; range++) {
      ranks[range] += ranks[range - 1];
    }
    return ranks;
  }

  private Summary getSummary() {
    Summary result = summary;
    if (result == null) {
      result = buildSummary();
      summary = result;
    }
    return result;
  }

  private Summary buildSummary() {
    long[] words = BlockSet.createWords(maxDocument);
    long[] denseWords = new long[words.length];
    int sparseBlockCount = 0;
    int sparseMemberCount = 0;
    for (int rank = 0; rank < getSize(); ) {
      int block = BlockSet.getBlock(members[rank]);
      int startRank = rank;
      long endDocument = (block + 1L) * BlockSet.BLOCK_DOCUMENTS;
      do {
        rank++;
      } while (rank < getSize() && members[rank] < endDocument);
      words[block >>> 6] |= 1L << block;
      if (rank - startRank >= MIN_DENSE_BLOCK_SIZE) {
        denseWords[block >>> 6] |= 1L << block;
      } else {
        sparseBlockCount++;
        sparseMemberCount += rank - startRank;
      }
    }
    return new Summary(
        BlockSet.fromWords(words),
        sparseMemberCount == getSize() ? BlockSet.EMPTY : BlockSet.fromWords(denseWords),
        (float) sparseMemberCount / Math.max(1, sparseBlockCount));
  }

  private int countFilterBits() {
    long bitCount = Math.min(maxDocument, (long) getSize() * MIN_FILTER_BITS_PER_MEMBER);
    return BitUtil.nextHighestPowerOfTwo(Math.clamp(bitCount, Long.SIZE, MAX_FILTER_BITS));
  }

  /** Returns a bitmap of the members modulo its length. */
  private long[] getFilter() {
    long[] words = filter;
    if (words == null) {
      words = new long[countFilterBits() / Long.SIZE];
      for (int i = 0; i < getSize(); i++) {
        words[members[i] >>> 6 & (words.length - 1)] |= 1L << members[i];
      }
      filter = words;
    }
    return words;
  }

  @Override
  public int countBelow(int document) {
    if (document == 0 || document >= maxDocument || getSize() == 0) {
      return document == 0 ? 0 : getSize();
    }
    int rank = findNearestRank(document);
    return members[rank] < document ? rank + 1 : rank;
  }

  /**
   * Returns, without a branch on data, the rank of the last member up to {@code document}, or of
   * the member after that if {@code document} is no member.
   */
  private int findNearestRank(int document) {
    int range = document >>> rangeShift;
    int rank = Math.min(rangeRanks[range], getSize() - 1);
    for (int length = rangeRanks[range + 1] - rank; length > 1; length -= length >>> 1) {
      int half = length >>> 1;
      rank += half & ~((document - members[rank + half]) >> 31);
    }
    return rank;
  }
}
