package com.kavra.search.scheduler.workers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpensiveQueueTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int FLOOD_SHAPE = 1;
  private static final int ORDINARY_SHAPE = 2;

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
  void rejectsAnAdmittedSearchThatWouldWaitTooLong() {
    ExpensiveQueue slowQueue = new ExpensiveQueue(512, 2);
    for (long second = 0; second < 60; second++) {
      for (int i = 0; i < 50; i++) {
        nextSubmitNanos = (second * 1000 + i * 20L) * MILLISECOND;
        slowQueue.offerAdmitted(createEntry(0));
      }
      ExpensiveQueue.Turn turn = slowQueue.poll();
      turn.entry().runSlice(nextSubmitNanos, MILLISECOND);
      slowQueue.finishTurn(turn, nextSubmitNanos);
    }

    assertThat(slowQueue.getSize()).as("seconds of queued work").isBetween(2, 5);
  }

  @Test
  void sharesSlicesBetweenAScanAndTheShortestDemotedSearch() {
    TaskEntry scan = createEntry(0);
    TaskEntry shortSearch = createEntry(3);
    queue.offerAdmitted(scan);
    queue.addDemoted(createEntry(40), 0);
    queue.addDemoted(shortSearch, 0);

    List<TaskEntry> slices = runSlices(20);

    assertThat(Collections.frequency(slices, scan)).isEqualTo(10);
    assertThat(Collections.frequency(slices, shortSearch)).isEqualTo(10);
  }

  @Test
  void promotesADemotedSearchThatIsOlderThanTheAdmittedOnes() {
    TaskEntry longSearch = createEntry(500);
    queue.addDemoted(longSearch, 0);
    queue.offerAdmitted(createEntry(0));

    assertThat(runSlices(10)).containsOnly(longSearch);
  }

  @Test
  void evictsTheOldestSearchOfTheMostNumerousShape() {
    TaskEntry oldestOfFlood = createDemotedEntry(FLOOD_SHAPE, 10);
    TaskEntry ordinary = createDemotedEntry(ORDINARY_SHAPE, 90);
    assertThat(queue.addDemoted(ordinary, 0)).isNull();
    assertThat(queue.addDemoted(oldestOfFlood, 0)).isNull();

    assertThat(queue.addDemoted(createDemotedEntry(FLOOD_SHAPE, 20), 0)).isSameAs(oldestOfFlood);
    assertThat(queue.getSize()).isEqualTo(2);
  }

  @Test
  void keepsAnOldSearchThatCanFinishBeforeItsTimeout() {
    long lateNanos = 2 * DemotedTasks.MIN_EVICTION_WAIT_NANOS;

    assertThat(queue.addDemoted(createDemotedEntry(FLOOD_SHAPE, 10), lateNanos)).isNull();
    assertThat(queue.addDemoted(createDemotedEntry(FLOOD_SHAPE, 10), lateNanos)).isNull();
  }

  @Test
  void acceptsAllTasksOfASearchThatHasOneQueued() {
    for (int i = 0; i < 100; i++) {
      nextSubmitNanos += MILLISECOND;
      assertThat(queue.offerAdmitted(createShardEntry(1))).as("task %d", i).isTrue();
    }

    assertThat(queue.offerAdmitted(createShardEntry(2))).isFalse();
  }

  @Test
  void evictsBeyondCapacityOnlyIfManySearchesAreDemoted() {
    ExpensiveQueue largeQueue = new ExpensiveQueue(2, 64);
    for (int searchId = 0; searchId < 8; searchId++) {
      for (int i = 0; i < 100; i++) {
        assertThat(largeQueue.addDemoted(createShardEntry(searchId), 0)).isNull();
      }
    }

    assertThat(largeQueue.addDemoted(createShardEntry(8), 0).getSearchKey()).isEqualTo(0);
  }

  @Test
  void evictsATaskThatWouldMissItsDeadlineOnlyBesideAnotherSearch() {
    TaskEntry first = createShardEntry(1);
    long lateNanos = first.getDeadlineNanos() - MILLISECOND;
    assertThat(queue.addDemoted(first, lateNanos)).isNull();
    assertThat(queue.addDemoted(createShardEntry(1), lateNanos)).isNull();

    assertThat(queue.addDemoted(createShardEntry(2), lateNanos)).isSameAs(first);
  }

  @Test
  void servesALoneSearchBeforeAFloodThatHasUsedLess() {
    DemotedTasks tasks = new DemotedTasks(100);
    for (int count = 0; count < 50; count++) {
      tasks.addTask(createDemotedEntry(FLOOD_SHAPE, 10));
    }
    TaskEntry ordinary = createDemotedEntry(ORDINARY_SHAPE, 200);
    tasks.addTask(ordinary);

    assertThat(tasks.removeShortest()).isSameAs(ordinary);
  }

  @Test
  void removesCancelledSearches() {
    FakeTask task = FakeTask.createInstant();
    TaskEntry cancelledEntry = new TaskEntry(task, 0, new ClassMetrics(), 0, TaskClock.SYSTEM);
    queue.offerAdmitted(cancelledEntry);
    queue.offerAdmitted(createEntry(0));
    task.cancelled = true;

    assertThat(queue.removeCancelled()).containsExactly(cancelledEntry);
    assertThat(queue.getSize()).isEqualTo(1);
  }

  private TaskEntry createEntry(long usedCpuMillis) {
    return createEntry(FakeTask.createInstant(), usedCpuMillis);
  }

  private TaskEntry createEntry(FakeTask task, long usedCpuMillis) {
    TaskEntry entry =
        new TaskEntry(task, 0, new ClassMetrics(), nextSubmitNanos++, TaskClock.SYSTEM);
    entry.addCpuTime(usedCpuMillis * MILLISECOND);
    return entry;
  }

  private TaskEntry createShardEntry(int searchId) {
    FakeTask task = FakeTask.createInstant();
    task.searchKey = searchId;
    return createEntry(task, 10);
  }

  private TaskEntry createDemotedEntry(int shape, long usedCpuMillis) {
    FakeTask task = FakeTask.createInstant();
    task.shape = shape;
    TaskEntry entry = createEntry(task, usedCpuMillis);
    entry.demote(new ClassMetrics());
    return entry;
  }

  private List<TaskEntry> runSlices(int sliceCount) {
    List<TaskEntry> slices = new ArrayList<>();
    for (int i = 0; i < sliceCount; i++) {
      ExpensiveQueue.Turn turn = queue.poll();
      turn.entry().addCpuTime(MILLISECOND);
      slices.add(turn.entry());
      queue.finishTurn(turn, 0);
    }
    return slices;
  }
}
