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
    int vectorEnd = SPECIES.loopBound(count);
    int keptCount = 0;
    for (int i = 0; i < vectorEnd; i += SPECIES.length()) {
      VectorMask<Integer> isFlagged =
          IntVector.fromArray(SPECIES, flags, i).compare(VectorOperators.NE, 0);
      IntVector.fromArray(SPECIES, values, i).compress(isFlagged).intoArray(target, keptCount);
      keptCount += isFlagged.trueCount();
    }
    return Compaction.compactRange(values, flags, vectorEnd, count, target, keptCount);
  }
}
