package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.search.cache.LeafContext;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.FieldLengths;
import com.kavra.search.engine.FieldStatistics;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.LeafKey;
import com.kavra.search.engine.search.match.DocumentSet;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Builds {@link Postings} from a reader, in three resumable passes. Not thread-safe. */
final class PostingsLoader implements LeafKey.Loader<Postings> {
  private static final int BATCHES_PER_STEP = 16;
  private static final int DOCUMENTS_PER_STEP = 8192;
  

  private final PostingsReader reader;
  private final int maxDocument;
  private final @Nullable FieldLengths lengths;
  private final float averageLength;
  private final boolean isTiered;
  private final DocAndFloatFeatureBuffer batch = new DocAndFloatFeatureBuffer();

  private int[] documents;
  private char[] impacts;
  private float @Nullable [] exactFrequencies;
  private int size;

  private DocumentSet.@Nullable Builder setBuilder;
  private @Nullable ImpactTiersBuilder tiersBuilder;
  private int indexedCount;
  private int distributedCount;

  /**
   * Creates a loader.
   *
   * @param lengths null for postings without scores
   * @param isTiered whether to build tiers, which pay only if the postings are used again
   */
  PostingsLoader(
      PostingsReader reader,
      int expectedSize,
      int maxDocument,
      @Nullable FieldLengths lengths,
      float averageLength,
      boolean isTiered) {
    this.isTiered = isTiered;
    this.reader = reader;
    this.maxDocument = maxDocument;
    this.lengths = lengths;
    this.averageLength = averageLength;
    // One spare element lets a sparse set keep this array.
    this.documents = new int[expectedSize + 1];
    this.impacts = new char[lengths == null ? 0 : expectedSize];
  }

  /** Returns a loader of scored postings in a text field. */
  static PostingsLoader forTextField(
      PostingsReader reader, int expectedSize, LeafContext context, String field) {
    Leaf leaf = context.getLeaf();
    return new PostingsLoader(reader, expectedSize, leaf.getMaxDocument(), requireNonNull(leaf.getFieldLengths(field)), getAverageLength(context, field), /* isTiered= */ !leaf.isGrowing());
  }

  /** Returns the shard's average length of {@code field}, which is near the cluster's. */
  static float getAverageLength(LeafContext context, String field) {
    FieldStatistics statistics = context.getSnapshot().getFieldStatistics(field);
    return Bm25.computeAverageLength(statistics.documentCount(), statistics.tokenCount());
  }

  @Override
  public @Nullable Postings advance() throws IOException {
    if (setBuilder == null || tiersBuilder == null) {
      for (int i = 0; reader.readBatch(batch); i++) {
        appendBatch();
        if (i == BATCHES_PER_STEP) {
          return null;
        }
      }
      if (size == 0) {
        return Postings.EMPTY;
      }
      setBuilder = DocumentSet.createBuilder(documents, size, maxDocument);
      tiersBuilder = new ImpactTiersBuilder(isTiered ? size : 0, averageLength);
    }
    if (indexedCount < size) {
      int end = Math.min(size, indexedCount + DOCUMENTS_PER_STEP);
      setBuilder.addRange(indexedCount, end);
      if (lengths != null) {
        tiersBuilder.countRange(impacts, exactFrequencies, indexedCount, end);
      }
      indexedCount = end;
    }
    if (indexedCount < size) {
      return null;
    }
    if (lengths == null) {
      return Postings.withoutScores(setBuilder.build());
    }
    int end = Math.min(size, distributedCount + 4 * DOCUMENTS_PER_STEP);
    tiersBuilder.distributeRange(documents, distributedCount, end);
    distributedCount = end;
    if (distributedCount < size) {
      return null;
    }
    return new Postings(
        setBuilder.build(),
        impacts.length == size ? impacts : Arrays.copyOf(impacts, size),
        exactFrequencies,
        tiersBuilder.build());
  }

  private void appendBatch() {
    if (batch.size == 0) {
      return;
    }
    int newSize = size + batch.size;
    documents = ArrayUtil.grow(documents, newSize + 1);
    System.arraycopy(batch.docs, 0, documents, size, batch.size);
    if (lengths != null) {
      impacts = ArrayUtil.grow(impacts, newSize);
      // A loop of its own, so that its cache misses overlap.
      for (int rank = size; rank < newSize; rank++) {
        impacts[rank] = (char) lengths.get(documents[rank]);
      }
      boolean isPackedExactly = exactFrequencies == null;
      for (int i = 0; i < batch.size; i++) {
        int packedFrequency = Math.min((int) batch.features[i], Postings.MAX_PACKED_FREQUENCY);
        isPackedExactly &= packedFrequency == batch.features[i];
        impacts[size + i] = (char) (packedFrequency << 8 | Bm25.encodeLength(impacts[size + i]));
      }
      if (!isPackedExactly) {
        appendExactFrequencies();
      }
    }
    size = newSize;
  }

  private void appendExactFrequencies() {
    if (exactFrequencies == null) {
      exactFrequencies = new float[impacts.length];
      for (int rank = 0; rank < size; rank++) {
        exactFrequencies[rank] = impacts[rank] >>> 8;
      }
    }
    exactFrequencies = ArrayUtil.grow(exactFrequencies, size + batch.size);
    System.arraycopy(batch.features, 0, exactFrequencies, size, batch.size);
  }
}
