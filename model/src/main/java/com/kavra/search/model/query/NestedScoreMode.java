package com.kavra.search.model.query;

/** How a {@code nested} query combines the scores of a parent's matching elements. */
public enum NestedScoreMode {
  AVG,
  SUM,
  MAX,
  MIN,
  /** Every match scores 0. */
  NONE
}
