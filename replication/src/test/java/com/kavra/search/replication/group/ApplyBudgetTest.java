package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReplicationSettings.ReadBarrierMode;
import com.kavra.search.replication.group.state.ApplyBudget;
import com.kavra.search.scheduler.memory.HeapAccounts;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ApplyBudgetTest {
  private static final int MEBIBYTE = 1 << 20;

  private final HeapAccounts heap = HeapAccounts.createForHeap(128L * MEBIBYTE);
  private final ApplyBudget budget = new ApplyBudget(heap.appliedEntries);
  private final List<String> grantedGroups = new ArrayList<>();

  @Test
  void runsWaitInOrderOfArrivalOnceTheLimitIsReached() {
    assertThat(tryReserve("first", 15 * MEBIBYTE)).isTrue();
    assertThat(tryReserve("second", MEBIBYTE)).isFalse();
    assertThat(tryReserve("small", 1_000)).isTrue();

    budget.release(new GroupId("first"));
    assertThat(tryReserve("first", MEBIBYTE)).isFalse();
    assertThat(tryReserve("second", MEBIBYTE)).isTrue();

    budget.release(new GroupId("second"));
    assertThat(grantedGroups).containsExactly("second", "first");
  }

  @Test
  void ordinaryRunsContinueBesideALargeOneAndPassOneThatWaits() {
    assertThat(tryReserve("slow", 15 * MEBIBYTE)).isTrue();
    assertThat(tryReserve("large", 15 * MEBIBYTE)).isFalse();
    assertThat(tryReserve("first", MEBIBYTE / 2)).isTrue();
    assertThat(tryReserve("second", MEBIBYTE / 2)).isFalse();

    budget.release(new GroupId("first"));
    assertThat(grantedGroups).containsExactly("second");

    budget.release(new GroupId("slow"));
    assertThat(grantedGroups).containsExactly("second", "large");
  }

  @Test
  void fullHeapLeavesAnEighthOfTheLimit() throws IOException {
    try (var _ = fillHeap()) {
      assertThat(tryReserve("first", MEBIBYTE / 8)).isTrue();
      assertThat(tryReserve("second", MEBIBYTE / 8)).isFalse();

      budget.release(new GroupId("first"));

      assertThat(grantedGroups).containsExactly("second");
    }
  }

  @Test
  void waitingReplicaThatReservesAfterTheLimitHasGrownIsCountedOnce() throws IOException {
    try (var _ = fillHeap()) {
      tryReserve("first", MEBIBYTE / 8);
      assertThat(tryReserve("second", MEBIBYTE / 8)).isFalse();
    }
    assertThat(tryReserve("second", MEBIBYTE / 8)).isTrue();

    budget.release(new GroupId("first"));
    budget.release(new GroupId("second"));

    assertThat(heap.appliedEntries.getUsedBytes()).isZero();
  }

  @Test
  void stoppedReplicaGetsNoReservation() {
    tryReserve("first", MEBIBYTE);
    tryReserve("stopped", MEBIBYTE);
    tryReserve("third", MEBIBYTE);

    budget.cancel(new GroupId("stopped"));
    budget.release(new GroupId("first"));
    assertThat(grantedGroups).containsExactly("third");
  }

  @Test
  void replicaAppliesALargeEntryOnlyOnceItsNodeHasBudget() {
    SimulatedGroup group = new SimulatedGroup(1, 3, 3, ReadBarrierMode.LEADERLESS);
    SimulatedGroup.Node leader = group.waitUntilSettled();
    SimulatedGroup.Node follower = group.nodes.get(1);
    // Simulated replicas never apply concurrently, so the test reserves the budget itself.
    ApplyBudget followerBudget =
        (ApplyBudget) assertThat(follower.getGroup()).extracting("context.applyBudget").actual();
    GroupId otherGroup = new GroupId("other");
    assertThat(followerBudget.tryReserve(otherGroup, Runtime.getRuntime().maxMemory(), () -> {}))
        .isTrue();
    assertThat(
            followerBudget.tryReserve(
                new GroupId("ordinary"), Runtime.getRuntime().maxMemory() / 256, () -> {}))
        .isTrue();

    group.simulator.waitFor(leader.getGroup().append(new byte[32 << 10]));
    group.simulator.runFor(Duration.ofSeconds(1));
    assertThat(follower.stateMachine.getPublishedValues()).isEmpty();

    followerBudget.release(otherGroup);
    group.simulator.runFor(Duration.ofSeconds(1));
    assertThat(follower.stateMachine.getPublishedValues()).containsExactly(0L);
  }

  private Closeable fillHeap() {
    heap.columns.setUsedBytes(heap.getHeapBytes());
    return () -> heap.columns.setUsedBytes(0);
  }

  private boolean tryReserve(String groupName, long runBytes) {
    return budget.tryReserve(new GroupId(groupName), runBytes, () -> grantedGroups.add(groupName));
  }
}
