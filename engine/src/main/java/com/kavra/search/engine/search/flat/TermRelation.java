package com.kavra.search.engine.search.flat;

/** What a document that has a term may also do with it. */
enum TermRelation {
  REPEATS,
  /** The term has the position after that of the lead, the term whose documents are listed. */
  FOLLOWS_LEAD,
  PRECEDES_LEAD
}
