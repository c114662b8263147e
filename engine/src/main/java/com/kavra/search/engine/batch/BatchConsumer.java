package com.kavra.search.engine.batch;

/** Receives matching documents, in no particular order. */
@FunctionalInterface
public interface BatchConsumer {
  /** Receives the first {@code count} elements of {@code documents}, and may overwrite them. */
  void accept(int[] documents, int count);

  /** Like {@link #accept}, for a batch that may be empty. */
  default void acceptIfAny(int[] documents, int count) {
    if (count > 0) {
      accept(documents, count);
    }
  }
}
