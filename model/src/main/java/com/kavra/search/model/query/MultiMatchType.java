package com.kavra.search.model.query;

/** How {@code multi_match} queries each field. The results are combined as in {@code dis_max}. */
public enum MultiMatchType {
  BEST_FIELDS,
  MOST_FIELDS,
  /** Treats the fields as one: each term may match in any of them, with blended statistics. */
  CROSS_FIELDS,
  PHRASE,
  PHRASE_PREFIX,
  /** Matches the words in any order, and the last as a prefix. */
  BOOL_PREFIX
}
