package com.kavra.search.cluster.search.changes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.kavra.search.engine.DocumentRevision;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.job.ChangePosition;
import java.util.Comparator;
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

  /**
   * Combines what two replicas of the same partitions return for the same start positions. The
   * result has the revisions of both, and the lower position of each partition.
   */
  public static Changes mergeReplicas(Changes first, Changes second) {
    Map<PartitionId, ChangePosition> secondPositions =
        Maps.uniqueIndex(second.positions, ChangePosition::partition);
    return new Changes(
        Stream.concat(first.revisions.stream(), second.revisions.stream()).distinct().toList(),
        first.positions.stream()
            .filter(position -> secondPositions.containsKey(position.partition()))
            .map(
                position ->
                    Comparators.min(
                        position,
                        requireNonNull(secondPositions.get(position.partition())),
                        Comparator.comparingLong(ChangePosition::nextSequenceNumber)))
            .toList(),
        first.isComplete && second.isComplete);
  }
}
