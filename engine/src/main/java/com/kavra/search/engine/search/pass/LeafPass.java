package com.kavra.search.engine.search.pass;

import com.kavra.search.engine.batch.Scratch;

/** One part of a search in one leaf. Not thread-safe. */
@FunctionalInterface
public interface LeafPass {
  /** Does one step of tens of microseconds, and returns whether the pass is finished. */
  boolean advance(Scratch scratch);
}
