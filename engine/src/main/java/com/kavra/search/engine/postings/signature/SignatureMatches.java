package com.kavra.search.engine.postings.signature;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.WordExtractor;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The documents of a {@link SignatureList} whose signatures have a mask. Not thread-safe. */
public final class SignatureMatches {
  private static final int SAMPLE_COUNT = 16;
  private static final int SAMPLE_WORDS = 4;

  private final SignatureList list;
  private final long mask;
  private final int estimatedCount;
  private int @Nullable [] sortedDocuments;

  public SignatureMatches(SignatureList list, long mask) {
    this.list = list;
    this.mask = mask;
    this.estimatedCount = estimateCount(Scratch.getForThread());
  }

  /** Returns whether this instance was created from the same arguments. */
  public boolean isResultOf(SignatureList otherList, long otherMask) {
    return list.equals(otherList) && mask == otherMask;
  }

  public int getEstimatedCount() {
    return estimatedCount;
  }

  /** Passes the documents in {@code blocks} to {@code consumer}, in ascending order. */
  public void scanBlocks(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    if (sortedDocuments == null) {
      sortedDocuments = listDocuments(scratch);
    }
    int[] sorted = sortedDocuments;
    blocks.scanDocuments(
        sorted,
        document -> {
          int index = Arrays.binarySearch(sorted, document);
          return index >= 0 ? index : ~index;
        },
        scratch,
        consumer);
  }

  private int estimateCount(Scratch scratch) {
    long[] words = scratch.borrowLongs();
    int wordCount = DocumentSet.countWords(list.getSize());
    int stride = Math.max(SAMPLE_WORDS, wordCount / SAMPLE_COUNT);
    int sampledCount = 0;
    long matchCount = 0;
    for (int word = Math.min(stride / 2, wordCount - 1); word < wordCount; word += stride) {
      SignatureList.Page page = list.pages()[word / Scratch.BATCH_SIZE];
      int start = word % Scratch.BATCH_SIZE;
      int end = Math.min(start + SAMPLE_WORDS, page.getWordCount());
      page.matchMask(mask, words, start, end);
      for (int i = start; i < end; i++) {
        matchCount += Long.bitCount(words[i]);
      }
      sampledCount += end - start;
    }
    scratch.release(words);
    return (int) ((2 * matchCount + 1) * wordCount / (2L * sampledCount)) + 1;
  }

  private int[] listDocuments(Scratch scratch) {
    IntArrayList documents = new IntArrayList(estimatedCount + estimatedCount / 2);
    long[] words = scratch.borrowLongs();
    for (SignatureList.Page page : list.pages()) {
      page.matchMask(mask, words, 0, page.getWordCount());
      WordExtractor.extractBits(
          words,
          page.getWordCount(),
          scratch,
          (positions, count) -> {
            page.convertToDocuments(positions, count);
            documents.addElements(documents.size(), positions, 0, count);
          });
    }
    scratch.release(words);
    int[] sorted = documents.toIntArray();
    Arrays.sort(sorted);
    return sorted;
  }
}
