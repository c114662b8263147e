package com.kavra.search.engine.vector;

import com.kavra.search.model.vector.SpaceType;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.util.BitUtil;

/**
 * Computes, for one query, a <em>bound</em> from each entry: the estimated similarity plus a margin
 * of some standard deviations of its error. The scalar and the SIMD form give the same bits.
 * Reusable, and not thread-safe.
 */
final class EntryEstimator {
  /** The entries of a block, whose words are stored word by word. Part of the stored format. */
  static final int BLOCK_ENTRY_COUNT = 16;

  static final int BLOCK_WORD_BYTES = BLOCK_ENTRY_COUNT * Integer.BYTES;

  static final int PLANE_COUNT = 4;
  private static final int LEVEL_COUNT = 1 << PLANE_COUNT;

  /** The best step of a uniform quantizer with 16 levels, in standard deviations. */
  private static final double LEVEL_STEP = 0.335;

  // The variance of a product with the signs, for a unit query: 1 - 2 / pi from the signs
  // themselves, and the rest from the query's levels.
  private static final double SIGN_VARIANCE = 0.364;
  private static final double LEVEL_VARIANCE = 0.0115;

  private final int wordCount;

  /** The bits of the query's levels, as {@link #PLANE_COUNT} words for each word of an entry. */
  final int[] planes;

  /** The same for each two words of an entry. */
  private final long[] pairedPlanes;

  private final byte[] levels;
  private final float[] blockBounds = new float[BLOCK_ENTRY_COUNT];
  private int[] blockWords = {};
  private float productWeight;

  // The coefficients of computeBound, which the kernels read.
  float centroidWeight;
  float distanceWeight;
  float signWeight;
  float squaredNormWeight;
  float constant;

  EntryEstimator(RowFormat format) {
    wordCount = format.getWidth() / Integer.SIZE;
    planes = new int[wordCount * PLANE_COUNT];
    pairedPlanes = new long[planes.length / 2];
    levels = new byte[format.getWidth()];
  }

  void setQuery(DecodedRow query, SpaceType space) {
    double step = LEVEL_STEP / Math.sqrt(levels.length);
    int multiple = (int) (query.getScale() / step * (1 << Short.SIZE));
    byte[] row = query.getRow();
    for (int i = 0; i < levels.length; i++) {
      levels[i] =
          (byte)
              Math.max(
                  0,
                  Math.min(LEVEL_COUNT - 1, ((row[i] * multiple) >> Short.SIZE) + LEVEL_COUNT / 2));
    }
    Arrays.fill(planes, 0);
    for (int i = 0; i < levels.length; i += Long.BYTES) {
      long word = (long) BitUtil.VH_LE_LONG.get(levels, i);
      for (int plane = 0; plane < PLANE_COUNT; plane++) {
        // The product gathers the lowest bit of each byte in the highest byte.
        long bits = ((word >>> plane) & 0x0101010101010101L) * 0x0102040810204080L >>> 56;
        planes[i / Integer.SIZE * PLANE_COUNT + plane] |= (int) bits << i;
      }
    }
    for (int i = 0; i < pairedPlanes.length; i++) {
      int low = 2 * i - i % PLANE_COUNT;
      pairedPlanes[i] = pairWords(planes[low], planes[low + PLANE_COUNT]);
    }
    boolean isDistance = space == SpaceType.L2;
    productWeight = isDistance ? 2 * query.getNorm() : query.getNorm();
    distanceWeight = (float) (-productWeight * step);
    squaredNormWeight = isDistance ? -1 : 0;
    constant = isDistance ? -query.getNorm() * query.getNorm() : 0;
  }

  /** Prepares for the entries of a centroid that has {@code cosine} to the query. */
  void setCentroid(float cosine, float marginDeviations) {
    double margin =
        marginDeviations
            * Math.sqrt(SIGN_VARIANCE * Math.max(0, 1 - cosine * cosine) + LEVEL_VARIANCE);
    centroidWeight = productWeight * cosine;
    signWeight =
        (float)
            (productWeight * margin - distanceWeight * ((LEVEL_COUNT - 1) / 2.0 * levels.length));
  }

  /**
   * Returns the bound of the entry whose words are {@code stride} apart in {@code words}, from
   * {@code start}.
   */
  float computeBound(int[] words, int start, int stride) {
    int distance = 0;
    int index = start;
    // Two words at a time halve the population counts.
    for (int i = 0; i < pairedPlanes.length; i += PLANE_COUNT, index += 2 * stride) {
      long bits = pairWords(words[index], words[index + stride]);
      distance +=
          Long.bitCount(bits ^ pairedPlanes[i])
              + 2 * Long.bitCount(bits ^ pairedPlanes[i + 1])
              + 4 * Long.bitCount(bits ^ pairedPlanes[i + 2])
              + 8 * Long.bitCount(bits ^ pairedPlanes[i + 3]);
    }
    return Float.intBitsToFloat(words[index + EntryEncoder.CENTROID_FACTOR * stride])
            * centroidWeight
        + Float.intBitsToFloat(words[index + EntryEncoder.SIGN_FACTOR * stride])
            * ((float) distance * distanceWeight + signWeight)
        + Float.intBitsToFloat(words[index + EntryEncoder.SQUARED_NORM * stride])
            * squaredNormWeight
        + constant;
  }

  private static long pairWords(int low, int high) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }

  /** Returns the bounds of the block that {@link #scanBlock} has read last. */
  float[] getBlockBounds() {
    return blockBounds;
  }

  /**
   * Returns a bit for each entry of the block at {@code offset} whose bound is at least {@code
   * threshold}.
   */
  int scanBlock(MemorySegment blocks, long offset, float threshold) {
    return ActiveKernels.INSTANCE.scanBlock(this, blocks, offset, threshold, blockBounds);
  }

  /**
   * Returns the words of the block at {@code offset}, in an array that the next call overwrites.
   */
  int[] copyBlock(MemorySegment blocks, long offset) {
    if (blockWords.length == 0) {
      blockWords = new int[(wordCount + EntryEncoder.TRAILER_WORD_COUNT) * BLOCK_ENTRY_COUNT];
    }
    MemorySegment.copy(blocks, EntryTable.WORD, offset, blockWords, 0, blockWords.length);
    return blockWords;
  }
}
