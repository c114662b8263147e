package com.kavra.search.engine.storage.merge;

/** What a shard has been doing recently, which decides the merges that are worth their cost. */
enum Workload {
  /** Partitions are leaving, so a merge would rewrite documents that are about to be dropped. */
  EXPORTING,

  /** Documents arrive so fast that a merged segment would soon be merged again. */
  LOADING,

  SERVING
}
