package com.kavra.search.cluster.shard.ownership;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.kavra.search.model.PartitionId;
import java.util.List;

/**
 * Identifies one set of exported files. Replicas have different segments, so each leader of the
 * source makes its own export.
 *
 * @param term the term of the leader that made it
 * @param logIndex its applied index at that time
 */
public record ExportId(MoveId move, long term, long logIndex) {
  private static final String SEPARATOR = "_";

  /** Parses the output of {@link #toString}. */
  public static ExportId parse(String text) {
    List<String> parts = Splitter.on(SEPARATOR).splitToList(text);
    checkArgument(parts.size() == 4, "expected PARTITION_EPOCH_TERM_INDEX, got [%s]", text);
    MoveId move = new MoveId(PartitionId.parse(parts.get(0)), Long.parseLong(parts.get(1)));
    return new ExportId(move, Long.parseLong(parts.get(2)), Long.parseLong(parts.get(3)));
  }

  /** Returns a form that is valid as a file name. */
  @Override
  public String toString() {
    return move.partition() + SEPARATOR + move.epoch() + SEPARATOR + term + SEPARATOR + logIndex;
  }
}
