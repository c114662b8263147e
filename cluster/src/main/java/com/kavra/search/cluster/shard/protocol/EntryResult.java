package com.kavra.search.cluster.shard.protocol;

import java.util.List;

/** What applying one {@link ShardEntry} produced. */
public sealed interface EntryResult permits CommandResult, EntryResult.Writes {
  /** One {@link BatchResult} for each batch of the entry, in order. */
  record Writes(List<BatchResult> results) implements EntryResult {}
}
