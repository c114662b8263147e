package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.TermFrequencies;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.Window;
import com.kavra.search.engine.search.terms.SegmentTerm;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The members of a {@link DocumentSet}. Not thread-safe. */
public final class SetMatcher extends Matcher {
  /** A set with at least one document in this many usually has a bitmap on the heap. */
  public static final long MAX_BITMAP_INVERSE_DENSITY = 160;

  private static final float BITMAP_PROBE_NANOS = 3;
  private static final float LIST_PROBE_NANOS = 4.5f;

  private final Supplier<DocumentSet> opener;
  private final int size;
  private final @Nullable SegmentTerm term;
  private @Nullable DocumentSet set;
  private @Nullable BlockSummary summary;

  private SetMatcher(
      Supplier<DocumentSet> opener, int size, int maxDocument, @Nullable SegmentTerm term) {
    super(
        (float) size / maxDocument,
        size * MAX_BITMAP_INVERSE_DENSITY >= maxDocument ? BITMAP_PROBE_NANOS : LIST_PROBE_NANOS,
        BLOCK_BITMAP_NANOS);
    this.opener = opener;
    this.size = size;
    this.term = term;
  }

  /** Returns the matcher of {@code set}, which is {@link #NONE} if it is empty. */
  public static Matcher matchSet(DocumentSet set, int maxDocument) {
    return matchLazily(() -> set, set.getSize(), maxDocument);
  }

  /**
   * Like {@link #matchSet}, for a set of {@code size} documents that is opened only if it is read.
   */
  public static Matcher matchLazily(Supplier<DocumentSet> opener, int size, int maxDocument) {
    return size == 0 ? NONE : new SetMatcher(opener, size, maxDocument, null);
  }

  /**
   * Like {@link #matchLazily}, for {@code postings}, whose indexes {@code term} finds unless it is
   * null.
   */
  public static Matcher matchTerm(
      TermFrequencies postings, @Nullable SegmentTerm term, int maxDocument) {
    int size = postings.getDocumentCount();
    return size == 0 ? NONE : new SetMatcher(postings::getDocuments, size, maxDocument, term);
  }

  @Override
  @Nullable SegmentTerm getTerm() {
    return term;
  }

  @Override
  BlockSummary getSummary() {
    if (summary == null) {
      DocumentSet members = getSet();
      summary =
          new BlockSummary(
              members.getBlocks(), members.getDenseBlocks(), members.getSparseBlockSize());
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
  void fillWords(Window window, long[] words, Scratch scratch) {
    getSet().fillWords(window, words, scratch);
  }

  @Override
  void orWords(Window window, long[] words, Scratch scratch) {
    getSet().orWords(window, words, scratch);
  }

  private DocumentSet getSet() {
    if (set == null) {
      set = opener.get();
    }
    return set;
  }
}
