package com.kavra.search.engine.search.cache;

import com.kavra.search.engine.batch.StepwiseBuilder;

/** The key of a value that is loaded whenever it is needed and not cached. */
public interface LeafKey<V extends LeafValue> extends CacheKey<V> {

  /** Returns a new loader of the value in the leaf of {@code context}. */
  StepwiseBuilder<V> createLoader(LeafContext context);

  /** Returns whether loading takes long even in a small leaf. */
  default boolean isCostly() {
    return true;
  }

  /**
   * Returns whether the value is field data in {@code level}: its cost depends on the leaf and not
   * on a request, and all tasks share {@linkplain LeafContext#buildSharedValue one build} of it.
   */
  default boolean isSharedIn(String level) {
    return false;
  }

  Class<V> getValueType();

  /** Returns the value in a leaf that has no documents. */
  V getEmptyValue();
}
