package com.kavra.search.engine;

import java.util.function.IntConsumer;

/** Finds a leaf's documents by ranges of the hashes of their ids. Thread-safe. */
@FunctionalInterface
public interface IdHashIndex {
  /**
   * Visits every document in an inclusive range whose ends have one sign, and a few others, live or
   * not.
   */
  void visitDocuments(long minHash, long maxHash, IntConsumer visitor);
}
