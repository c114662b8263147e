package com.kavra.search.engine.postings.set;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.Scratch;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * An immutable set of one leaf's <em>blocks</em>, which are runs of {@link #BLOCK_DOCUMENTS}
 * documents. A search combines these summaries before it reads any document.
 */
public final class BlockSet {
  /** The bitmap of a block fills eight lines of a file. */
  public static final int BLOCK_DOCUMENTS = 3072;

  /** What a search for a block returns if there is none. */
  public static final int END = Integer.MAX_VALUE;

  public static final BlockSet EMPTY = new BlockSet(0, new long[0], Integer.MAX_VALUE);

  /** Every block of any leaf. It can be combined with other sets, but not enumerated. */
  public static final BlockSet ALL = new BlockSet(0, new long[0], Integer.MAX_VALUE);

  private final int firstWord;
  private final long[] words;
  private final int size;

  /** The end of the leaf, if this set is derived from {@link #coverLeaf}. */
  private final int maxDocument;

  private BlockSet(int firstWord, long[] words, int maxDocument) {
    this(firstWord, words, DocumentSet.countBits(words, words.length), maxDocument);
  }

  private BlockSet(int firstWord, long[] words, int size, int maxDocument) {
    this.firstWord = firstWord;
    this.words = words;
    this.size = size;
    this.maxDocument = maxDocument;
  }

  /** Returns the blocks of a leaf, the last of which ends at {@code maxDocument}. */
  public static BlockSet coverLeaf(int maxDocument) {
    long[] words = createWords(maxDocument);
    Arrays.fill(words, -1L);
    if (words.length > 0) {
      words[words.length - 1] >>>= -Math.ceilDiv(maxDocument, BLOCK_DOCUMENTS);
    }
    return new BlockSet(0, words, maxDocument);
  }

  /** Returns an empty bitmap of the blocks of a leaf, for {@link #fromWords}. */
  public static long[] createWords(int maxDocument) {
    return new long[Math.ceilDiv(maxDocument, BLOCK_DOCUMENTS * Long.SIZE)];
  }

  /** Returns the set whose bitmap is {@code words}, which it keeps. */
  public static BlockSet fromWords(long[] words) {
    return new BlockSet(0, words, Integer.MAX_VALUE);
  }

  public static int getBlock(int document) {
    return document / BLOCK_DOCUMENTS;
  }

  /** Returns the first document of {@code block}, or the end of the leaf if that is lower. */
  public int getFirstDocument(int block) {
    return (int) Math.min((long) block * BLOCK_DOCUMENTS, maxDocument);
  }

  public boolean isEmpty() {
    return this != ALL && size == 0;
  }

  public int getSize() {
    return size;
  }

  /** Returns the first member from {@code block} on, or {@link #END}. */
  public int findNext(int block) {
    int start = Math.max(block, firstWord << 6);
    long mask = -1L << start;
    for (int index = (start >>> 6) - firstWord; index < words.length; index++) {
      if ((words[index] & mask) != 0) {
        return (firstWord + index) << 6 | Long.numberOfTrailingZeros(words[index] & mask);
      }
      mask = -1L;
    }
    return END;
  }

  /** Returns the member that follows the first {@code count} from {@code block} on, or END. */
  public int skipBlocks(int block, int count) {
    if (count >= size) {
      return END;
    }
    int start = Math.max(block, firstWord << 6);
    int remainingCount = count;
    long mask = -1L << start;
    for (int index = (start >>> 6) - firstWord; index < words.length; index++) {
      long word = words[index] & mask;
      if (remainingCount < Long.bitCount(word)) {
        for (; remainingCount > 0; remainingCount--) {
          word &= word - 1;
        }
        return (firstWord + index) << 6 | Long.numberOfTrailingZeros(word);
      }
      remainingCount -= Long.bitCount(word);
      mask = -1L;
    }
    return END;
  }

  /** Returns how many consecutive members start at {@code block}, at most 64. */
  public int getRunLength(int block) {
    long bits = getWord(block >>> 6) >>> block | getWord((block >>> 6) + 1) << 1 << ~block;
    return Long.numberOfTrailingZeros(~bits);
  }

  /** Sets {@code flags[i]} to 1 if the block of {@code documents[i]} is a member, else to 0. */
  public void flagDocuments(int[] documents, int count, int[] flags) {
    for (int i = 0; i < count; i++) {
      int block = getBlock(documents[i]);
      flags[i] = (int) (getWord(block >>> 6) >>> block) & 1;
    }
  }

  /**
   * Passes those of {@code sortedDocuments} that lie in these blocks to {@code consumer}.
   *
   * @param ranks returns how many of the documents are below a given one
   */
  public void scanDocuments(
      int[] sortedDocuments, IntUnaryOperator ranks, Scratch scratch, BatchConsumer consumer) {
    int[] documents = scratch.borrowInts();
    int[] flags = scratch.borrowInts();
    int endRank = ranks.applyAsInt(getFirstDocument(getEndWord() << 6));
    for (int rank = 0; rank < endRank; ) {
      int block = findNext(getBlock(sortedDocuments[rank]));
      rank = Math.clamp(ranks.applyAsInt(getFirstDocument(block)), rank, endRank);
      int count = Math.min(endRank - rank, Scratch.BATCH_SIZE);
      System.arraycopy(sortedDocuments, rank, documents, 0, count);
      rank += count;
      flagDocuments(documents, count, flags);
      consumer.acceptIfAny(documents, Compaction.retainFlagged(documents, flags, count));
    }
    scratch.release(flags);
    scratch.release(documents);
  }

  /** Returns the members from {@code fromBlock} to {@code toBlock - 1}. */
  public BlockSet selectRange(int fromBlock, int toBlock) {
    if (fromBlock <= firstWord << 6 && toBlock == END) {
      return this;
    }
    int start = Math.max(firstWord, fromBlock >>> 6);
    int end = Math.min(getEndWord(), (toBlock >>> 6) + 1);
    if (start >= end) {
      return EMPTY;
    }
    long[] result = Arrays.copyOfRange(words, start - firstWord, end - firstWord);
    result[0] &= start == fromBlock >>> 6 ? -1L << fromBlock : -1L;
    result[result.length - 1] &= end - 1 == toBlock >>> 6 ? ~(-1L << toBlock) : -1L;
    return new BlockSet(start, result, maxDocument);
  }

  /** Returns the common members. The result ends where this set's leaf does. */
  public BlockSet intersect(BlockSet other) {
    if (this == ALL || other == ALL) {
      return this == ALL ? other : this;
    }
    int count = countCommon(other);
    // Most results are this set or empty, and then need no array.
    if (count == 0 || count == size) {
      return count == 0 ? EMPTY : this;
    }
    return maskWords(
        other,
        0,
        Math.max(firstWord, other.firstWord),
        Math.min(getEndWord(), other.getEndWord()),
        count);
  }

  /** Returns the members that {@code other} lacks. This set must not be {@link #ALL}. */
  public BlockSet subtract(BlockSet other) {
    if (other == ALL || other == EMPTY) {
      return other == ALL ? EMPTY : this;
    }
    int count = size - countCommon(other);
    if (count == 0 || count == size) {
      return count == 0 ? EMPTY : this;
    }
    return maskWords(other, -1L, firstWord, getEndWord(), count);
  }

  public BlockSet unite(BlockSet other) {
    if (this == ALL || other == EMPTY) {
      return this;
    }
    if (other == ALL || this == EMPTY) {
      return other;
    }
    int start = Math.min(firstWord, other.firstWord);
    int end = Math.max(getEndWord(), other.getEndWord());
    long[] result = copyWords(start, end);
    long[] added = other.firstWord == start ? other.words : other.copyWords(start, end);
    for (int i = 0; i < added.length; i++) {
      result[i] |= added[i];
    }
    return new BlockSet(start, result, maxDocument);
  }

  private int countCommon(BlockSet other) {
    int start = Math.max(firstWord, other.firstWord);
    int length = Math.min(getEndWord(), other.getEndWord()) - start;
    int offset = start - firstWord;
    int otherOffset = start - other.firstWord;
    int count = 0;
    for (int i = 0; i < length; i++) {
      count += Long.bitCount(words[offset + i] & other.words[otherOffset + i]);
    }
    return count;
  }

  private BlockSet maskWords(BlockSet other, long inversion, int start, int end, int resultSize) {
    // The JIT vectorizes a loop that stores only if it uses one index for all arrays.
    long[] result = other.copyWords(start, end);
    long[] ownWords = firstWord == start ? words : copyWords(start, end);
    for (int i = 0; i < result.length; i++) {
      result[i] = ownWords[i] & (result[i] ^ inversion);
    }
    return new BlockSet(start, result, resultSize, maxDocument);
  }

  private long[] copyWords(int start, int end) {
    long[] copy = new long[end - start];
    int from = Math.max(start, firstWord);
    int to = Math.min(end, getEndWord());
    if (from < to) {
      System.arraycopy(words, from - firstWord, copy, from - start, to - from);
    }
    return copy;
  }

  private int getEndWord() {
    return firstWord + words.length;
  }

  private long getWord(int wordIndex) {
    int index = wordIndex - firstWord;
    return index >= 0 && index < words.length ? words[index] : 0;
  }
}
