package com.kavra.search.engine.postings.set;

import com.kavra.search.engine.batch.Scratch;
import java.util.Arrays;

/**
 * Visits a set of blocks in groups whose bitmaps, one after another, fit one array of {@link
 * Scratch}. So a loop over words is long however scattered the blocks are, and the cache misses at
 * the starts of their <em>runs</em> of consecutive blocks can overlap. Not thread-safe.
 */
public final class Window {
  private static final int BLOCK_WORDS = BlockSet.BLOCK_DOCUMENTS / Long.SIZE;
  private static final int MAX_BLOCK_COUNT = Scratch.BATCH_SIZE / BLOCK_WORDS;

  private final BlockSet blocks;

  /**
   * For each block, what to add to the index of a bit of the window's bitmap to get its document.
   */
  private final int[] documentOffsets;

  /** The index of the first bit of each run, and then the number of bits. */
  private final int[] runStarts;

  private int runCount;
  private int nextBlock;

  /** Creates a window before the first of {@code blocks}, which know the end of their leaf. */
  public Window(BlockSet blocks) {
    this.blocks = blocks;
    this.nextBlock = blocks.findNext(0);
    this.documentOffsets = new int[Math.min(MAX_BLOCK_COUNT, blocks.getSize())];
    this.runStarts = new int[documentOffsets.length + 1];
  }

  /** Returns false if there is no further block. */
  public boolean moveToNext() {
    runCount = 0;
    for (int blockCount = 0; blockCount < MAX_BLOCK_COUNT && nextBlock != BlockSet.END; ) {
      int length = Math.min(blocks.getRunLength(nextBlock), MAX_BLOCK_COUNT - blockCount);
      int offset = (nextBlock - blockCount) * BlockSet.BLOCK_DOCUMENTS;
      Arrays.fill(documentOffsets, blockCount, blockCount + length, offset);
      runStarts[++runCount] = blocks.getFirstDocument(nextBlock + length) - offset;
      blockCount += length;
      nextBlock = blocks.findNext(nextBlock + length);
    }
    return runCount > 0;
  }

  public int getWordCount() {
    return DocumentSet.countWords(runStarts[runCount]);
  }

  public int getRunCount() {
    return runCount;
  }

  /** Returns the first document of {@code run}, which is the first of a block. */
  public int getRunStart(int run) {
    return getDocument(runStarts[run]);
  }

  /** Returns the document that follows {@code run}. */
  public int getRunEnd(int run) {
    return getDocument(runStarts[run + 1] - 1) + 1;
  }

  /** Returns the index in the window's bitmap of the first word of {@code run}. */
  public int getRunFirstWord(int run) {
    return runStarts[run] >>> 6;
  }

  public int getRunWordCount(int run) {
    return DocumentSet.countWords(runStarts[run + 1] - runStarts[run]);
  }

  /** Returns the document of the bit with {@code bitIndex} in the window's bitmap. */
  public int getDocument(int bitIndex) {
    return bitIndex + documentOffsets[BlockSet.getBlock(bitIndex)];
  }

  /** Copies the window's part of {@code bitmap}, which covers the leaf, to {@code words}. */
  public void copyWords(long[] bitmap, long[] words) {
    for (int run = 0; run < runCount; run++) {
      System.arraycopy(
          bitmap, getRunStart(run) >>> 6, words, getRunFirstWord(run), getRunWordCount(run));
    }
  }

  /** The inverse of {@link #copyWords}. */
  public void storeWords(long[] words, long[] bitmap) {
    for (int run = 0; run < runCount; run++) {
      System.arraycopy(
          words, getRunFirstWord(run), bitmap, getRunStart(run) >>> 6, getRunWordCount(run));
    }
  }

  /**
   * Sets the bits of the elements of {@code documents} from {@code start} to {@code end - 1}, which
   * are in {@code run}.
   */
  public void setBits(int run, int[] documents, int start, int end, long[] words) {
    DocumentSet.setBits(documents, start, end, getRunStart(run) - runStarts[run], words);
  }

  /** Clears the bits past the end of the leaf in the last word of the window's bitmap. */
  public void clearExcessBits(long[] words) {
    words[getWordCount() - 1] &= -1L >>> -runStarts[runCount];
  }

  /** Replaces each of {@code count} ascending bit indexes, at least one, with its document. */
  public void convertToDocuments(int[] bitIndexes, int count) {
    int offset = getDocument(bitIndexes[0]) - bitIndexes[0];
    if (getDocument(bitIndexes[count - 1]) - bitIndexes[count - 1] == offset) {
      for (int i = 0; i < count; i++) {
        bitIndexes[i] += offset;
      }
    } else {
      for (int i = 0; i < count; i++) {
        bitIndexes[i] = getDocument(bitIndexes[i]);
      }
    }
  }
}
