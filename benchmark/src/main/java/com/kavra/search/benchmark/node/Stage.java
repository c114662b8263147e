package com.kavra.search.benchmark.node;

/** A measured duration. */
enum Stage {
  /** From the scheduled arrival of a search to the reply of its query. */
  QUERY,
  /** From the scheduled arrival of a search to the last reply, which may be that of a fetch. */
  SUB_REQUEST,
  /** From the scheduled arrival of an update to its acknowledgement. */
  WRITE,
  /** A query's wait for the read barrier, as the node reports it. */
  BARRIER,
  /** A query's wait for a worker, as the node reports it. */
  QUEUE,
  /** The rest of a query's time on the node. */
  EXECUTION
}
