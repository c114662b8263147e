package com.kavra.search.engine.search.match;

/** Receives matching documents, in no particular order. */
@FunctionalInterface
public interface BatchConsumer {
  /** Receives the first {@code count} elements of {@code documents}, and may overwrite them. */
  void accept(int[] documents, int count);
}
