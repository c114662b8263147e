package com.kavra.search.engine.search.match;

import static com.kavra.search.engine.postings.set.DocumentSet.countWords;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The members of a {@link DocumentSet}. Not thread-safe. */
public final class SetMatcher extends Matcher {
  private static final float PROBE_NANOS = 4;

  /** Longer lists are cheaper to turn into words than to probe other sets with. */
  private static final float MAX_SPARSE_BLOCK_SIZE = 40;

  private final Supplier<DocumentSet> opener;
  private final int size;
  private @Nullable DocumentSet set;
  private @Nullable BlockSummary summary;

  private SetMatcher(Supplier<DocumentSet> opener, int size, int maxDocument) {
    super((float) size / maxDocument, PROBE_NANOS, BLOCK_BITMAP_NANOS);
    this.opener = opener;
    this.size = size;
  }

  /** Returns the matcher of {@code set}, which is {@link #NONE} if it is empty. */
  public static Matcher matchSet(DocumentSet set, int maxDocument) {
    return matchLazily(() -> set, set.getSize(), maxDocument);
  }

  /**
   * Like {@link #matchSet}, for a set of {@code size} documents that is opened only if it is read.
   */
  public static Matcher matchLazily(Supplier<DocumentSet> opener, int size, int maxDocument) {
    return size == 0 ? NONE : new SetMatcher(opener, size, maxDocument);
  }

  @Override
  BlockSummary getSummary() {
    if (summary == null) {
      DocumentSet members = getSet();
      float sparseBlockSize = members.getSparseBlockSize();
      summary =
          sparseBlockSize > MAX_SPARSE_BLOCK_SIZE
              ? new BlockSummary(members.getBlocks(), members.getBlocks(), 0)
              : new BlockSummary(members.getBlocks(), members.getDenseBlocks(), sparseBlockSize);
    }
    return summary;
  }

  @Override
  public int getMinimumCount(int maxDocument) {
    return size;
  }

  @Override
  public boolean isMinimumCountExact() {
    return true;
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    return retainByFlags(documents, count, scratch);
  }

  @Override
  public void mark(int[] documents, int count, int[] marks, Scratch scratch) {
    markByFlags(documents, count, marks, scratch);
  }

  @Override
  void flagMatches(int[] documents, int count, int[] flags, Scratch scratch) {
    getSet().flagMembers(documents, count, flags, scratch);
  }

  @Override
  void scanSparse(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    getSet().scanBlocks(blocks, scratch, consumer);
  }

  @Override
  void fillWords(int from, int to, long[] words, Scratch scratch) {
    Arrays.fill(words, 0, countWords(to - from), 0);
    orWords(from, to, words, scratch);
  }

  @Override
  void orWords(int from, int to, long[] words, Scratch scratch) {
    getSet().orWords(from, to, words, scratch);
  }

  private DocumentSet getSet() {
    if (set == null) {
      set = opener.get();
    }
    return set;
  }
}
