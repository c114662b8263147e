package com.kavra.search.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpensiveQueueTest {
  private static final long MILLISECOND = 1_000_000;

  private final ExpensiveQueue queue = new ExpensiveQueue(2, 2);
  private long nextSubmitNanos;

  @Test
  void runsTheOldestAdmittedSearchToCompletion() {
    TaskEntry first = createEntry(0);
    queue.offerAdmitted(first);
    queue.offerAdmitted(createEntry(0));

    assertThat(runSlices(10)).containsOnly(first);
  }

  @Test
  void rejectsAnAdmittedSearchBeyondCapacity() {
    assertThat(queue.offerAdmitted(createEntry(0))).isTrue();
    assertThat(queue.offerAdmitted(createEntry(0))).isTrue();
    assertThat(queue.offerAdmitted(createEntry(0))).isFalse();
  }

  @Test
  void sharesSlicesBetweenAScanAndTheShortestDemotedSearch() {
    TaskEntry scan = createEntry(0);
    TaskEntry shortSearch = createEntry(3);
    queue.offerAdmitted(scan);
    queue.addDemoted(createEntry(40));
    queue.addDemoted(shortSearch);

    List<TaskEntry> slices = runSlices(20);

    assertThat(Collections.frequency(slices, scan)).isEqualTo(10);
    assertThat(Collections.frequency(slices, shortSearch)).isEqualTo(10);
  }

  @Test
  void givesALongDemotedSearchItsTurnByAge() {
    TaskEntry longSearch = createEntry(500);
    queue.addDemoted(longSearch);
    queue.offerAdmitted(createEntry(0));

    assertThat(runSlices(10)).containsOnly(longSearch);
  }

  @Test
  void evictsTheDemotedSearchThatHasUsedMost() {
    TaskEntry longest = createEntry(30);
    assertThat(queue.addDemoted(createEntry(10))).isNull();
    assertThat(queue.addDemoted(longest)).isNull();

    assertThat(queue.addDemoted(createEntry(3))).isSameAs(longest);
  }

  @Test
  void removesCancelledSearches() {
    FakeTask task = FakeTask.createInstant();
    TaskEntry cancelledEntry = new TaskEntry(task, 0, new ClassMetrics(), 0);
    queue.offerAdmitted(cancelledEntry);
    queue.offerAdmitted(createEntry(0));
    task.cancelled = true;

    assertThat(queue.removeCancelled()).containsExactly(cancelledEntry);
    assertThat(queue.getSize()).isEqualTo(1);
  }

  private TaskEntry createEntry(long usedCpuMillis) {
    TaskEntry entry =
        new TaskEntry(FakeTask.createInstant(), 0, new ClassMetrics(), nextSubmitNanos++);
    entry.addCpuTime(usedCpuMillis * MILLISECOND);
    return entry;
  }

  private List<TaskEntry> runSlices(int sliceCount) {
    List<TaskEntry> slices = new ArrayList<>();
    for (int i = 0; i < sliceCount; i++) {
      ExpensiveQueue.Turn turn = queue.poll();
      turn.entry().addCpuTime(MILLISECOND);
      slices.add(turn.entry());
      queue.requeue(turn);
    }
    return slices;
  }
}
