package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.set.BlockSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;

/**
 * Blocks of a leaf in which every document with some field has a length code of at least {@code
 * minNorm}. That bounds the score of every term of the field in them.
 */
public record LengthStratum(BlockSet blocks, int minNorm) {
  /** The strata of a field about which nothing is known. */
  public static final List<LengthStratum> UNKNOWN_LENGTHS =
      List.of(new LengthStratum(BlockSet.ALL, 0));

  /** A search plans each stratum anew, which fewer blocks do not repay. */
  private static final int MIN_BLOCK_COUNT = 16;

  private static final int MAX_NORM = 255;

  /**
   * Groups blocks into strata, each of which has about as many as all earlier ones or more.
   *
   * @param minNorms the lowest length code in each block
   */
  static List<LengthStratum> groupBlocks(int[] minNorms) {
    int[] sortedNorms = minNorms.clone();
    Arrays.sort(sortedNorms);
    List<LengthStratum> strata = new ArrayList<>();
    for (int start = 0; start < sortedNorms.length; ) {
      int end = start + Math.max(start * 2 / 3, MIN_BLOCK_COUNT);
      int lowest = sortedNorms[start];
      int highest = end + MIN_BLOCK_COUNT > sortedNorms.length ? MAX_NORM : sortedNorms[end - 1];
      FixedBitSet blocks = new FixedBitSet(minNorms.length);
      for (int block = 0; block < minNorms.length; block++) {
        if (minNorms[block] >= lowest && minNorms[block] <= highest) {
          blocks.set(block);
          start++;
        }
      }
      strata.add(
          new LengthStratum(
              blocks.cardinality() == minNorms.length
                  ? BlockSet.ALL
                  : BlockSet.fromWords(blocks.getBits()),
              lowest));
    }
    return List.copyOf(strata);
  }
}
