package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.PackedInts;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Encodes a document's new number above a code of its length in one field. A merge then gets both
 * with one cache miss, and keys sort as the numbers do. Immutable.
 *
 * <p>If the number leaves too few bits for all lengths, a rare length is rounded down. Lengths
 * serve only for upper bounds of scores, which that keeps valid.
 */
final class PostingKeys {
  private static final int NORM_COUNT = 1 << Byte.SIZE;

  private final int documentBits;
  private final int codeBits;
  private final int[] codesByNorm = new int[NORM_COUNT];
  private final int[] normsByCode = new int[NORM_COUNT];

  /**
   * Creates the keys of documents below {@code documentCount}.
   *
   * @param storedLengths token counts plus 1, or 0 for no value
   */
  PostingKeys(int documentCount, int[] storedLengths) {
    documentBits = PackedInts.computeBitWidth(documentCount);
    codeBits = Math.min(Byte.SIZE, Integer.SIZE - 1 - documentBits);
    int[] normCounts = new int[NORM_COUNT];
    for (int storedLength : storedLengths) {
      normCounts[Bm25.encodeLength(Math.max(0, storedLength - 1))] += Math.min(storedLength, 1);
    }
    // Every length needs a code that is not above it.
    normCounts[
            IntStream.range(0, NORM_COUNT)
                .filter(norm -> normCounts[norm] > 0)
                .findFirst()
                .orElse(0)] =
        Integer.MAX_VALUE;
    Arrays.setAll(normsByCode, norm -> norm);
    IntArrays.stableSort(
        normsByCode, (first, second) -> Integer.compare(normCounts[second], normCounts[first]));
    Arrays.sort(normsByCode, 0, 1 << codeBits);
    for (int code = 0; code < 1 << codeBits; code++) {
      codesByNorm[normsByCode[code]] = code;
    }
    for (int norm = 1; norm < NORM_COUNT; norm++) {
      codesByNorm[norm] = Math.max(codesByNorm[norm], codesByNorm[norm - 1]);
    }
  }

  int getDocumentBits() {
    return documentBits;
  }

  int getCodeBits() {
    return codeBits;
  }

  /** Returns a key that is negative if {@code document} is. */
  int createKey(int document, int tokenCount) {
    return document << codeBits | codesByNorm[Bm25.encodeLength(Math.max(0, tokenCount))];
  }

  /**
   * Sets the first {@code count} of {@code norms} to the {@linkplain Bm25#encodeLength norms} of
   * {@code keys}.
   */
  void decodeNorms(int[] keys, int count, int[] norms) {
    int codeMask = (1 << codeBits) - 1;
    for (int i = 0; i < count; i++) {
      norms[i] = normsByCode[keys[i] & codeMask];
    }
  }

  /** Replaces the first {@code count} of {@code keys} with their documents. */
  void decodeDocuments(int[] keys, int count) {
    for (int i = 0; i < count; i++) {
      keys[i] >>>= codeBits;
    }
  }
}
