package com.kavra.search.engine.postings.set;

import com.kavra.search.engine.batch.Scratch;

/**
 * Visits a set of blocks in <em>windows</em>: runs of consecutive blocks whose bitmap fits one
 * array of {@link Scratch}. Not thread-safe.
 */
public final class WindowCursor {
  private static final int MAX_BLOCK_COUNT =
      Scratch.BATCH_SIZE * Long.SIZE / BlockSet.BLOCK_DOCUMENTS;

  private final BlockSet blocks;
  private int endBlock;
  private int from;
  private int to;

  /**
   * Creates a cursor before the first window of {@code blocks}, which know the end of their leaf.
   */
  public WindowCursor(BlockSet blocks) {
    this.blocks = blocks;
  }

  /** Clears the bits from {@code to} on in the last word of the bitmap of a window. */
  public static void clearExcessBits(int from, int to, long[] words) {
    words[(to - 1 - from) >>> 6] &= -1L >>> -to;
  }

  /** Returns false if there is no further window. */
  public boolean moveToNext() {
    int firstBlock = blocks.findNext(endBlock);
    if (firstBlock == BlockSet.END) {
      return false;
    }
    endBlock = firstBlock + Math.min(blocks.getRunLength(firstBlock), MAX_BLOCK_COUNT);
    from = blocks.getFirstDocument(firstBlock);
    to = blocks.getFirstDocument(endBlock);
    return true;
  }

  /** Returns the first document of the window. */
  public int getFrom() {
    return from;
  }

  /** Returns the document that follows the window. */
  public int getTo() {
    return to;
  }

  public int getWordCount() {
    return DocumentSet.countWords(to - from);
  }
}
