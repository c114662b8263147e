package com.kavra.search.cluster.search.changes;

import com.kavra.search.engine.DocumentRevision;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.job.ChangePosition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The last revision of each id that has changed since some positions.
 *
 * @param positions those after {@code revisions}
 * @param isComplete false if a limit has left later changes for the next read
 */
public record Changes(
    List<DocumentRevision> revisions, List<ChangePosition> positions, boolean isComplete) {
  /** Combines the changes of disjoint partitions, which were read from {@code startPositions}. */
  static Changes mergeChanges(List<ChangePosition> startPositions, List<Changes> parts) {
    Map<PartitionId, ChangePosition> positions = new TreeMap<>();
    Stream.concat(startPositions.stream(), parts.stream().flatMap(part -> part.positions.stream()))
        .forEach(position -> positions.put(position.partition(), position));
    return new Changes(
        parts.stream().flatMap(part -> part.revisions.stream()).toList(),
        List.copyOf(positions.values()),
        parts.stream().allMatch(Changes::isComplete));
  }
}
