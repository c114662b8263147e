package com.kavra.search.engine.batch;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The SIMD version of {@link Compaction}. Loading it needs the module of the Vector API. */
final class VectorCompaction {
  private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;

  private VectorCompaction() {}

  static int compact(int[] values, int[] flags, int count, int[] target) {
    int length = SPECIES.length();
    int keptCount = 0;
    int i = 0;
    // Two vectors at a time, since a load may have to wait for the address of each earlier store.
    for (; i + 2 * length <= count; i += 2 * length) {
      VectorMask<Integer> firstMask =
          IntVector.fromArray(SPECIES, flags, i).compare(VectorOperators.NE, 0);
      VectorMask<Integer> secondMask =
          IntVector.fromArray(SPECIES, flags, i + length).compare(VectorOperators.NE, 0);
      IntVector first = IntVector.fromArray(SPECIES, values, i).compress(firstMask);
      IntVector second = IntVector.fromArray(SPECIES, values, i + length).compress(secondMask);
      first.intoArray(target, keptCount);
      keptCount += firstMask.trueCount();
      second.intoArray(target, keptCount);
      keptCount += secondMask.trueCount();
    }
    if (i + length <= count) {
      VectorMask<Integer> mask =
          IntVector.fromArray(SPECIES, flags, i).compare(VectorOperators.NE, 0);
      IntVector.fromArray(SPECIES, values, i).compress(mask).intoArray(target, keptCount);
      keptCount += mask.trueCount();
      i += length;
    }
    return Compaction.compactRange(values, flags, i, count, target, keptCount);
  }
}
