package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.WordExtractor;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.Window;
import com.kavra.search.engine.search.terms.SegmentTerm;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of one leaf's documents that can be evaluated in three ways: by probing it with a batch of
 * documents, as bitmap words, or by enumerating it. A matcher has no position, so blocks and
 * batches may come in any order.
 *
 * <p>Density is local, since similar documents are neighbors. So each block is enumerated in its
 * own way: a <em>dense</em> one through words, and a <em>sparse</em> one from a list.
 */
public abstract class Matcher {
  /** Matches every document. */
  public static final Matcher ALL = new Constant(-1L);

  /** Matches no document. */
  public static final Matcher NONE = new Constant(0L);

  /** The cost of reading and combining the bitmap of one block. */
  static final float BLOCK_BITMAP_NANOS = 50;

  /** The cost of turning a set bit into a document number. */
  static final float EXTRACTION_NANOS = 1.5f;

  private final float density;
  private final float probeNanos;
  private final float wordNanos;

  /**
   * Creates a matcher with cost estimates, which affect only speed.
   *
   * @param density the share of the leaf's documents that match
   * @param probeNanos the cost of {@link #retain}, for each document of the batch
   * @param wordNanos the cost of {@link #fillWords}, for each block
   */
  Matcher(float density, float probeNanos, float wordNanos) {
    this.density = density;
    this.probeNanos = probeNanos;
    this.wordNanos = wordNanos;
  }

  public final float getDensity() {
    return density;
  }

  public final float getProbeNanos() {
    return probeNanos;
  }

  final float getWordNanos() {
    return wordNanos;
  }

  /** Returns where the matches lie. */
  BlockSummary getSummary() {
    return BlockSummary.ALL_DENSE;
  }

  /** Returns the term whose documents are the matches, if it can have indexes. */
  @Nullable SegmentTerm getTerm() {
    return null;
  }

  /** Returns terms that every match has. */
  public List<SegmentTerm> listRequiredTerms() {
    SegmentTerm term = getTerm();
    return term == null ? List.of() : List.of(term);
  }

  /**
   * Returns parts with rare terms whose union is the matches, or none if no such parts are known.
   */
  public List<CoveringTerm> listCoveringTerms() {
    SegmentTerm ownTerm = getTerm();
    List<SegmentTerm> terms = listRequiredTerms();
    return terms.isEmpty()
        ? List.of()
        : List.of(
            new CoveringTerm(
                Collections.min(terms, Comparator.comparingInt(SegmentTerm::getDocumentCount)),
                ownTerm == null ? this : ALL));
  }

  /** Returns whether a probe is a cache miss, which a ranking spares the documents that lose. */
  public boolean isLateFilter() {
    return false;
  }

  /**
   * Returns a matcher of the same documents that is cheaper in a conjunction whose rarest other
   * clause has {@code leadDensity}.
   */
  Matcher adaptToLead(float leadDensity) {
    return this;
  }

  /** Applies {@link #adaptToLead} to each matcher. Returns {@code matchers} if none changes. */
  static Matcher[] adaptAllToLead(Matcher[] matchers, float leadDensity) {
    Matcher[] adapted = matchers;
    for (int i = 0; i < matchers.length; i++) {
      Matcher matcher = matchers[i].adaptToLead(leadDensity);
      if (matcher != matchers[i]) {
        adapted = adapted == matchers ? matchers.clone() : adapted;
        adapted[i] = matcher;
      }
    }
    return adapted;
  }

  /** Returns a number of documents that certainly match, without enumerating any. */
  public int getMinimumCount(int maxDocument) {
    return this == ALL ? maxDocument : 0;
  }

  /** Returns whether no more documents match than {@link #getMinimumCount} says. */
  public boolean isMinimumCountExact() {
    return this == ALL;
  }

  /**
   * Returns a matcher that serves only to count some of the matches cheaply, and is still expected
   * to have {@code minDensity}; or null if that many matches are unlikely.
   */
  public @Nullable Matcher selectCountingSubset(float minDensity) {
    return density < minDensity ? null : this;
  }

  /**
   * Returns a counter of the matches that {@code filter} also matches, if an index lists some of
   * them, so that their blocks need not be read.
   */
  public @Nullable MatchCounter openListCounter(Matcher filter, int maxDocument) {
    return null;
  }

  /** Returns a better estimate than {@link #getDensity}, for which it may consult an index. */
  public float measureDensity() {
    return density;
  }

  /** Moves the matching documents of a batch to its start, in order, and returns their number. */
  public abstract int retain(int[] documents, int count, Scratch scratch);

  /**
   * Passes each match in {@code blocks} to {@code consumer} once.
   *
   * @param blocks derived from {@link BlockSet#coverLeaf}
   */
  public final void scan(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    BlockSet dense = getSummary().selectDense(blocks);
    if (!dense.isEmpty()) {
      scanDense(dense, scratch, consumer);
    }
    BlockSet sparse = getSummary().selectSparse(blocks);
    if (!sparse.isEmpty()) {
      scanSparse(sparse, scratch, consumer);
    }
  }

  /** Returns the number of documents that {@link #scan} passes. */
  public final int count(BlockSet blocks, Scratch scratch) {
    BlockSet dense = getSummary().selectDense(blocks);
    int[] total = {dense.isEmpty() ? 0 : countDense(dense, scratch)};
    BlockSet sparse = getSummary().selectSparse(blocks);
    if (!sparse.isEmpty()) {
      scanSparse(sparse, scratch, (_, count) -> total[0] += count);
    }
    return total[0];
  }

  /** Adds 1 to {@code marks[i]} for each {@code documents[i]} that matches. */
  public void mark(int[] documents, int count, int[] marks, Scratch scratch) {
    int[] matches = scratch.borrowInts();
    System.arraycopy(documents, 0, matches, 0, count);
    int matchCount = retain(matches, count, scratch);
    for (int i = 0, matchIndex = 0; matchIndex < matchCount; i++) {
      int isMatch = ((documents[i] ^ matches[matchIndex]) - 1) >>> 31;
      marks[i] += isMatch;
      matchIndex += isMatch;
    }
    scratch.release(matches);
  }

  /** Lists the index in {@code documents} of each match, ascending, and returns their number. */
  public int findMatches(int[] documents, int count, int[] batchIndexes, Scratch scratch) {
    int[] flags = scratch.borrowInts();
    flagMatches(documents, count, flags, scratch);
    int matchCount = Compaction.listFlagged(flags, count, batchIndexes);
    scratch.release(flags);
    return matchCount;
  }

  /** Sets {@code flags[i]} to 1 if {@code documents[i]} matches, else to 0. */
  void flagMatches(int[] documents, int count, int[] flags, Scratch scratch) {
    Arrays.fill(flags, 0, count, 0);
    mark(documents, count, flags, scratch);
  }

  /** Implements {@link #retain} for a matcher that has its own {@link #flagMatches}. */
  final int retainByFlags(int[] documents, int count, Scratch scratch) {
    int[] flags = scratch.borrowInts();
    flagMatches(documents, count, flags, scratch);
    int keptCount = Compaction.retainFlagged(documents, flags, count);
    scratch.release(flags);
    return keptCount;
  }

  /** Implements {@link #mark} for a matcher that has its own {@link #flagMatches}. */
  final void markByFlags(int[] documents, int count, int[] marks, Scratch scratch) {
    int[] flags = scratch.borrowInts();
    flagMatches(documents, count, flags, scratch);
    for (int i = 0; i < count; i++) {
      marks[i] += flags[i];
    }
    scratch.release(flags);
  }

  /** The complement of {@link #retain}. */
  final int remove(int[] documents, int count, Scratch scratch) {
    int[] flags = scratch.borrowInts();
    flagMatches(documents, count, flags, scratch);
    for (int i = 0; i < count; i++) {
      flags[i] ^= 1;
    }
    int keptCount = Compaction.retainFlagged(documents, flags, count);
    scratch.release(flags);
    return keptCount;
  }

  /** Writes the bitmap of {@code window} to {@code words}. Bits past the leaf are arbitrary. */
  abstract void fillWords(Window window, long[] words, Scratch scratch);

  /**
   * Intersects {@code words}, which has no bit past the leaf, with the bitmap of {@code window}.
   */
  void andWords(Window window, long[] words, Scratch scratch) {
    long[] ownWords = scratch.borrowLongs();
    fillWords(window, ownWords, scratch);
    for (int i = 0, wordCount = window.getWordCount(); i < wordCount; i++) {
      words[i] &= ownWords[i];
    }
    scratch.release(ownWords);
  }

  /** Unites {@code words} with the bitmap of {@code window}. */
  void orWords(Window window, long[] words, Scratch scratch) {
    long[] ownWords = scratch.borrowLongs();
    fillWords(window, ownWords, scratch);
    for (int i = 0, wordCount = window.getWordCount(); i < wordCount; i++) {
      words[i] |= ownWords[i];
    }
    scratch.release(ownWords);
  }

  /**
   * Probes the documents of {@code uncertain}, and clears those that do not match in {@code words}.
   * The arrays may be one.
   */
  final void clearMismatches(Window window, long[] uncertain, long[] words, Scratch scratch) {
    int[] documents = scratch.borrowInts();
    int[] flags = scratch.borrowInts();
    WordExtractor.extractBits(
        uncertain,
        window.getWordCount(),
        scratch,
        (bitIndexes, count) -> {
          for (int i = 0; i < count; i++) {
            documents[i] = window.getDocument(bitIndexes[i]);
          }
          flagMatches(documents, count, flags, scratch);
          for (int i = 0; i < count; i++) {
            words[bitIndexes[i] >>> 6] &= ~((flags[i] ^ 1L) << bitIndexes[i]);
          }
        });
    scratch.release(flags);
    scratch.release(documents);
  }

  /** Implements {@link #fillWords} for a matcher that has its own {@link #andWords}. */
  final void fillWordsByIntersection(Window window, long[] words, Scratch scratch) {
    ALL.fillWords(window, words, scratch);
    window.clearExcessBits(words);
    andWords(window, words, scratch);
  }

  /** Like {@link #scan}, for blocks that the summary says are sparse. */
  void scanSparse(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    scanDense(blocks, scratch, consumer);
  }

  /** Like {@link #scan}, for blocks that the summary says are dense. */
  void scanDense(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    long[] words = scratch.borrowLongs();

    for (Window window = new Window(blocks); window.moveToNext(); ) {
      fillWindow(window, words, scratch);
      WordExtractor.extractBits(
          words,
          window.getWordCount(),
          scratch,
          (batch, count) -> {
            window.convertToDocuments(batch, count);
            consumer.accept(batch, count);
          });
    }
    scratch.release(words);
  }

  private int countDense(BlockSet blocks, Scratch scratch) {
    long[] words = scratch.borrowLongs();
    int count = 0;
    for (Window window = new Window(blocks); window.moveToNext(); ) {
      fillWindow(window, words, scratch);
      count += DocumentSet.countBits(words, window.getWordCount());
    }
    scratch.release(words);
    return count;
  }

  private void fillWindow(Window window, long[] words, Scratch scratch) {
    fillWords(window, words, scratch);
    window.clearExcessBits(words);
  }

  private static final class Constant extends Matcher {
    private final long word;

    Constant(long word) {
      super(word == 0 ? 0 : 1, 0, 0);
      this.word = word;
    }

    @Override
    BlockSummary getSummary() {
      return word == 0 ? BlockSummary.EMPTY : BlockSummary.ALL_DENSE;
    }

    @Override
    public int retain(int[] documents, int count, Scratch scratch) {
      return count & (int) word;
    }

    @Override
    void scanDense(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
      int[] documents = scratch.borrowInts();
      for (int block = blocks.findNext(0);
          block != BlockSet.END;
          block = blocks.findNext(block + 1)) {
        int end = blocks.getFirstDocument(block + 1);
        for (int start = blocks.getFirstDocument(block); start < end; start += Scratch.BATCH_SIZE) {
          int count = Math.min(end - start, Scratch.BATCH_SIZE);
          for (int i = 0; i < count; i++) {
            documents[i] = start + i;
          }
          consumer.accept(documents, count);
        }
      }
      scratch.release(documents);
    }

    @Override
    void fillWords(Window window, long[] words, Scratch scratch) {
      Arrays.fill(words, 0, window.getWordCount(), word);
    }
  }
}
