package com.kavra.search.engine.search.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.FieldLengths;
import com.kavra.search.engine.FieldStatistics;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafKey;
import com.kavra.search.engine.search.match.DocumentSet;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Builds {@link Postings} from a reader, in resumable passes. Not thread-safe.
 *
 * <p>Postings of a short field, such as a title, get packed impacts and tiers. Those of a long
 * field are many times more, and are seldom what decides a ranking, so they get frequencies alone.
 */
final class PostingsLoader implements LeafKey.Loader<Postings> {
  private static final int BATCHES_PER_STEP = 32;
  private static final int DOCUMENTS_PER_STEP = 8192;

  /** The highest average token count of a short field. */
  private static final float MAX_SHORT_FIELD_LENGTH = 40;

  private final PostingsReader reader;
  private final Leaf leaf;
  private final @Nullable FieldLengths lengths;
  private final float averageLength;
  private final DocAndFloatFeatureBuffer batch = new DocAndFloatFeatureBuffer();

  private int[] documents;
  private byte[] frequencies;
  private float @Nullable [] exactFrequencies;
  private float maxFrequency;
  private int size;

  private DocumentSet.@Nullable Builder setBuilder;
  private @Nullable ImpactTiersBuilder tiersBuilder;
  private int indexedCount;
  private int distributedCount;

  /** Creates a loader of postings in {@code field}, with scores if {@code isScored}. */
  PostingsLoader(
      PostingsReader reader,
      int expectedSize,
      LeafContext context,
      String field,
      boolean isScored) {
    this.reader = reader;
    this.leaf = context.getLeaf();
    this.lengths = isScored ? requireNonNull(leaf.getFieldLengths(field)) : null;
    this.averageLength = isScored ? getAverageLength(context, field) : 1;
    // One spare element lets a sparse set keep this array.
    this.documents = new int[expectedSize + 1];
    this.frequencies = new byte[isScored ? expectedSize : 0];
  }

  /** Returns the shard's average length of {@code field}, which is near the cluster's. */
  static float getAverageLength(LeafContext context, String field) {
    FieldStatistics statistics = context.getSnapshot().getFieldStatistics(field);
    return Bm25.computeAverageLength(statistics.documentCount(), statistics.tokenCount());
  }

  @Override
  public @Nullable Postings advance() throws IOException {
    if (setBuilder == null) {
      for (int i = 0; reader.readBatch(batch); i++) {
        appendBatch();
        if (i == BATCHES_PER_STEP) {
          return null;
        }
      }
      if (size == 0) {
        return Postings.EMPTY;
      }
      setBuilder = DocumentSet.createBuilder(documents, size, leaf.getMaxDocument());
      boolean isPacked =
          size < ImpactTiersBuilder.MIN_TIERED_SIZE || averageLength <= MAX_SHORT_FIELD_LENGTH;
      if (lengths != null && exactFrequencies == null && isPacked) {
        tiersBuilder = new ImpactTiersBuilder(size, lengths, averageLength);
      }
    }
    int end = Math.min(size, indexedCount + DOCUMENTS_PER_STEP);
    setBuilder.addRange(indexedCount, end);
    if (tiersBuilder != null && indexedCount < size) {
      tiersBuilder.countRange(documents, frequencies, indexedCount, end);
    }
    indexedCount = end;
    if (indexedCount < size) {
      return null;
    }
    if (tiersBuilder == null) {
      return buildWithoutTiers(setBuilder.build());
    }
    end = Math.min(size, distributedCount + 4 * DOCUMENTS_PER_STEP);
    tiersBuilder.distributeRange(documents, distributedCount, end);
    distributedCount = end;
    return distributedCount < size ? null : tiersBuilder.build(setBuilder.build());
  }

  private Postings buildWithoutTiers(DocumentSet set) {
    if (lengths == null) {
      return Postings.withoutScores(set);
    }
    Impacts impacts =
        exactFrequencies != null
            ? new Impacts.ExactFrequencies(exactFrequencies, lengths)
            : new Impacts.Frequencies(
                frequencies.length == size ? frequencies : Arrays.copyOf(frequencies, size),
                lengths);
    float maxSaturation = maxFrequency * Bm25.computeInverseNorm(0, averageLength);
    return new Postings(set, impacts, ImpactTiers.withBoundOnly(maxSaturation, averageLength));
  }

  private void appendBatch() {
    if (batch.size == 0) {
      return;
    }
    documents = ArrayUtil.grow(documents, size + batch.size + 1);
    System.arraycopy(batch.docs, 0, documents, size, batch.size);
    if (lengths != null) {
      appendFrequencies(batch.features, batch.size);
    }
    size += batch.size;
  }

  private void appendFrequencies(float[] values, int count) {
    frequencies = ArrayUtil.grow(frequencies, size + count);
    int maxBits = 0;
    int differingBits = 0;
    // Integer operations only, which are faster than conversions. Adding 2^23 rounds a float and
    // leaves the result in its low bits, and positive floats are ordered as their bits are.
    for (int i = 0; i < count; i++) {
      float shifted = values[i] + 0x1p23f;
      frequencies[size + i] = (byte) Float.floatToRawIntBits(shifted);
      maxBits = Math.max(maxBits, Float.floatToRawIntBits(values[i]));
      differingBits |=
          Float.floatToRawIntBits(shifted - 0x1p23f) ^ Float.floatToRawIntBits(values[i]);
    }
    maxFrequency = Math.max(maxFrequency, Float.intBitsToFloat(maxBits));
    if (exactFrequencies == null
        && (differingBits != 0 || maxFrequency > Impacts.MAX_PACKED_FREQUENCY)) {
      exactFrequencies = new float[frequencies.length];
      for (int rank = 0; rank < size; rank++) {
        exactFrequencies[rank] = Byte.toUnsignedInt(frequencies[rank]);
      }
    }
    if (exactFrequencies != null) {
      exactFrequencies = ArrayUtil.grow(exactFrequencies, size + count);
      System.arraycopy(values, 0, exactFrequencies, size, count);
    }
  }
}
