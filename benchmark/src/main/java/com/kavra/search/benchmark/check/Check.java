package com.kavra.search.benchmark.check;

/** The properties of answers that the benchmark verifies. */
public enum Check {
  /** A 200 response is well formed, did not time out and reports no failed shard. */
  COMPLETE_RESPONSE,
  /** No id occurs twice in a response. */
  NO_DUPLICATE,
  /** Each hit's source is a version of the listing with that id. */
  SOURCE,
  /** Each hit's source satisfies the query and the filters. */
  HIT_MATCHES,
  /** Hits are in order, and their sort values are those of their source. */
  ORDER,
  /** A search that starts after an acknowledgement sees that write. */
  READ_AFTER_WRITE,
  /** A write is answered "not found" only if its listing was deleted. */
  WRITE_RESULT,
  /** The total and the number of hits are right. */
  COUNT,
  /** A page sorted by a field holds the model's values. */
  SORTED_PAGE,
  /** Facet buckets hold the model's counts. */
  FACETS,
  /** A title has exactly its matching words marked. */
  HIGHLIGHT,
  /** No listing that must outscore a hit is missing or ranked below it. */
  RANKING,
  /** Scores agree with BM25. */
  SCORE,
  /** The index holds the result of every acknowledged write. */
  FINAL_STATE
}
