package com.kavra.search.cluster.search.changes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.kavra.search.cluster.search.protocol.PartitionSet;
import com.kavra.search.engine.DocumentRevision;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.job.ChangePosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that a limit truncates still return every change once. */
final class ChangeScanTaskTest {
  private static final List<PartitionId> COVERED =
      List.of(new PartitionId(0, 0), new PartitionId(0, 1), new PartitionId(1, 0));
  private static final PartitionId HIDDEN = new PartitionId(0, 2);

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000})
  void successiveReadsReturnEachRevisionOnce(int maxRevisionCount) {
    List<DocumentRevision> revisions = createRevisions(new Random(maxRevisionCount));
    List<DocumentRevision> returned = new ArrayList<>();
    Changes changes = new Changes(List.of(), List.of(), /* isComplete= */ false);
    while (!changes.isComplete()) {
      changes = readChanges(revisions, changes.positions(), maxRevisionCount);
      assertThat(changes.revisions()).hasSizeBetween(1, maxRevisionCount);
      returned.addAll(changes.revisions());
    }

    assertThat(returned)
        .containsExactlyInAnyOrderElementsOf(
            revisions.stream().filter(revision -> !revision.partition().equals(HIDDEN)).toList());
    assertThat(readChanges(revisions, List.of(), 0))
        .isEqualTo(new Changes(List.of(), changes.positions(), /* isComplete= */ true));
  }

  private static List<DocumentRevision> createRevisions(Random random) {
    List<DocumentRevision> revisions = new ArrayList<>();
    for (PartitionId partition : Iterables.concat(COVERED, List.of(HIDDEN))) {
      random
          .longs(40, 0, 100)
          .distinct()
          .forEach(
              offset ->
                  revisions.add(
                      new DocumentRevision(
                          partition,
                          "id-" + revisions.size(),
                          1,
                          partition.getFirstSequenceNumber() + offset,
                          random.nextBoolean())));
    }
    Collections.shuffle(revisions, random);
    return revisions;
  }

  private static Changes readChanges(
      List<DocumentRevision> revisions, List<ChangePosition> positions, int maxRevisionCount) {
    DocumentRevision.Scan scan =
        collector -> {
          revisions.stream()
              .filter(
                  revision ->
                      collector.selectRevision(
                          revision.partition().toOrdinal(), revision.sequenceNumber()))
              .forEachOrdered(collector::collectRevision);
          return false;
        };
    return new ChangeScanTask(
            scan, PartitionSet.copyOf(COVERED), new ChangeFeed.Request(positions, maxRevisionCount))
        .runToCompletion();
  }
}
