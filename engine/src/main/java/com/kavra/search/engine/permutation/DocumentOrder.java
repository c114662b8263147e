package com.kavra.search.engine.permutation;

/** The order of the live documents in a new segment. No answer depends on it. */
@FunctionalInterface
public interface DocumentOrder {
  /** One input after another, each in its own order. */
  DocumentOrder CONCATENATED = (_, _, _) -> {};

  /** Rearranges the first {@code count} of {@code addresses}, which ascend. */
  void sortAddresses(int[] addresses, int count, InputRanges ranges);
}
