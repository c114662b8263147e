package com.kavra.search.acceptance.faults.check;

import java.util.function.Consumer;

/** Checks one promise against a recorded history. */
interface Checker {
  /** Passes a description of each violation to {@code violations}. */
  void check(IndexedHistory history, Consumer<String> violations);
}
