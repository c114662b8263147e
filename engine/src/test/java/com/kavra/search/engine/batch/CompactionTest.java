package com.kavra.search.engine.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CompactionTest {
  static Stream<Compaction.Kernel> listKernels() {
    return Stream.of(Compaction::compactOneByOne, VectorCompaction::compact);
  }

  @ParameterizedTest
  @MethodSource("listKernels")
  void kernelKeepsFlaggedValuesInOrderAndInPlace(Compaction.Kernel kernel) {
    SplittableRandom random = new SplittableRandom(1);
    int[] flagValues = {0, 0, 1, 7, Integer.MIN_VALUE};
    for (int count = 0; count <= 100; count++) {
      int[] values = random.ints(count).toArray();
      int[] flags = random.ints(count, 0, flagValues.length).map(i -> flagValues[i]).toArray();
      int[] expected =
          IntStream.range(0, count).filter(i -> flags[i] != 0).map(i -> values[i]).toArray();

      int keptCount = kernel.compact(values, flags, count, values);

      assertThat(Arrays.copyOf(values, keptCount)).isEqualTo(expected);
    }
  }
}
