package com.kavra.search.engine.search.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.FieldLengths;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.search.match.DocumentSet;
import com.kavra.search.engine.search.match.Matcher;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * The postings of a frequent term in the buffer chunk that is still growing. Each search decodes
 * only the documents that were added since the last one. Thread-safe.
 *
 * <p>The arrays are append-only, so {@link Postings} that were handed out stay valid: they end at
 * their snapshot's last document, and nothing below it changes.
 */
final class GrowingPostings implements LeafValue {
  /** Shorter postings are cheaper to decode again than to keep. */
  static final int MIN_SIZE = 48;

  private final boolean isScored;
  private final float averageLength;
  private final long memoryBytes;

  // Guarded by this.
  private long[] bitmap = new long[0];
  private int[] wordRanks = new int[0];
  private char[] impacts = new char[0];
  private int size;
  private int decodedDocumentCount;
  private float maxSaturation;
  private boolean hasUnpackableFrequency;

  /** Distinct from the key of the term's postings in the same chunk once it is frozen. */
  record Key(PostingsKey.SingleTerm term) implements CacheKey<GrowingPostings> {
    @Override
    public long getMemoryBytes() {
      return term.getMemoryBytes();
    }
  }

  GrowingPostings(boolean isScored, int initialSize, float averageLength) {
    this.isScored = isScored;
    this.averageLength = averageLength;
    // The cache needs a constant size; the chunk's own limit bounds the error.
    this.memoryBytes = 4096 + 8L * initialSize;
  }

  @Override
  public long getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns the postings in {@code leaf}, or null if a frequency does not fit an impact. */
  synchronized @Nullable Postings getPostings(PostingsKey.SingleTerm term, Leaf leaf)
      throws IOException {
    int maxDocument = leaf.getMaxDocument();
    if (maxDocument > decodedDocumentCount && !hasUnpackableFrequency) {
      decodeNewDocuments(term, leaf);
    }
    if (hasUnpackableFrequency) {
      return null;
    }
    int visibleSize = size;
    if (maxDocument < decodedDocumentCount) {
      int wordIndex = maxDocument >>> 6;
      visibleSize =
          wordRanks[wordIndex] + Long.bitCount(bitmap[wordIndex] & ((1L << maxDocument) - 1));
    }
    return new Postings(
        DocumentSet.fromBitmap(bitmap, wordRanks, visibleSize, maxDocument),
        new Impacts.Packed(impacts),
        ImpactTiers.withBoundOnly(maxSaturation, averageLength));
  }

  private void decodeNewDocuments(PostingsKey.SingleTerm term, Leaf leaf) throws IOException {
    int wordCount = Matcher.countWords(leaf.getMaxDocument());
    bitmap = ArrayUtil.grow(bitmap, wordCount);
    wordRanks = ArrayUtil.grow(wordRanks, wordCount);
    int unrankedWord = Matcher.countWords(decodedDocumentCount);
    PostingsEnum postings = term.openPostings(leaf);
    if (postings != null) {
      FieldLengths lengths = requireNonNull(leaf.getFieldLengths(term.field()));
      for (int document = postings.advance(decodedDocumentCount);
          document != DocIdSetIterator.NO_MORE_DOCS;
          document = postings.nextDoc()) {
        while (unrankedWord <= document >>> 6) {
          wordRanks[unrankedWord++] = size;
        }
        bitmap[document >>> 6] |= 1L << document;
        if (isScored) {
          appendImpact(postings.freq(), Bm25.encodeLength(lengths.get(document)));
        }
        size++;
      }
    }
    Arrays.fill(wordRanks, unrankedWord, wordCount, size);
    decodedDocumentCount = leaf.getMaxDocument();
  }

  private void appendImpact(int frequency, int norm) {
    hasUnpackableFrequency |= frequency > Impacts.MAX_PACKED_FREQUENCY;
    impacts = ArrayUtil.grow(impacts, size + 1);
    impacts[size] = (char) (frequency << 8 | norm);
    maxSaturation =
        Math.max(maxSaturation, frequency * Bm25.computeInverseNorm(norm, averageLength));
  }
}
