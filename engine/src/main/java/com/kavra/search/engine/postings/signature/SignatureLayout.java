package com.kavra.search.engine.postings.signature;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * Assigns the bits of a signature to the terms of one field of a segment. Immutable.
 *
 * <p>The bits form <em>lanes</em>, from the most frequent terms to the rarest, with equal shares of
 * the postings. A search enumerates its rarest term and tests for more frequent ones, so the {@link
 * SignatureList} of a frequent term needs only the first lanes.
 */
public final class SignatureLayout {
  static final int BITS_PER_TERM = 4;

  private static final int LANE_COUNT = 3;
  private static final int LANE_BITS = 19;

  /** The bits of all lanes. */
  public static final int BIT_COUNT = LANE_COUNT * LANE_BITS;

  /** The lowest document frequency in each lane, descending. A rarer term has no bits. */
  private final int[] minFrequencies = new int[LANE_COUNT];

  /**
   * Creates the layout for terms with the document frequencies {@code sortedFrequencies},
   * ascending.
   */
  SignatureLayout(int[] sortedFrequencies) {
    long postingCount = Arrays.stream(sortedFrequencies).asLongStream().sum();
    long assignedCount = 0;
    int index = sortedFrequencies.length;
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      while (assignedCount * LANE_COUNT < postingCount * (lane + 1)) {
        assignedCount += sortedFrequencies[--index];
      }
      minFrequencies[lane] = postingCount == 0 ? Integer.MAX_VALUE : sortedFrequencies[index];
    }
  }

  /** Returns the bits that every document with {@code term} has. A rare term has none. */
  public long computeMask(BytesRef term, int documentFrequency) {
    if (documentFrequency < minFrequencies[LANE_COUNT - 1]) {
      return 0;
    }
    long mask = 0;
    int hash = StringHelper.murmurhash3_x86_32(term, /* seed= */ 0);
    for (int draw = 0; Long.bitCount(mask) < BITS_PER_TERM; draw++) {
      mask |= 1L << Math.floorMod(HashCommon.murmurHash3(hash + draw), LANE_BITS);
    }
    return mask << (countLeadingBits(documentFrequency) - LANE_BITS);
  }

  /** Returns how many of the lowest bits serve the terms with {@code documentFrequency} or more. */
  public int countLeadingBits(int documentFrequency) {
    int lane = 0;
    while (lane < LANE_COUNT - 1 && documentFrequency < minFrequencies[lane]) {
      lane++;
    }
    return (lane + 1) * LANE_BITS;
  }
}
