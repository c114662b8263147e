package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.replication.GroupId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ApplyBudgetTest {
  private static final int MEBIBYTE = 1 << 20;

  private final ApplyBudget budget = new ApplyBudget(MEBIBYTE);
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
  void stoppedReplicaGetsNoReservation() {
    tryReserve("first", MEBIBYTE);
    tryReserve("stopped", MEBIBYTE);
    tryReserve("third", MEBIBYTE);

    budget.cancel(new GroupId("stopped"));
    budget.release(new GroupId("first"));
    assertThat(grantedGroups).containsExactly("third");
  }

  private boolean tryReserve(String groupName, long runBytes) {
    return budget.tryReserve(new GroupId(groupName), runBytes, () -> grantedGroups.add(groupName));
  }
}
