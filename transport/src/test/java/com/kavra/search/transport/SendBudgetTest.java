package com.kavra.search.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SendBudgetTest {
  private static final int FRAME_BYTES = 1 << 20;

  @Test
  void peersThatStallOneAfterAnotherHoldAtMostOneAndAHalfTimesTheLimit() {
    SendBudget budget = new SendBudget(32 << 20, 64 << 20);
    long countedBytes = 0;
    for (int peer = 0; peer < 160; peer++) {
      SendBudget.Account account = budget.openAccount();
      assertThat(account.tryAddBytes(64 << 10)).isTrue();
      while (account.tryAddBytes(1024)) {
        countedBytes += 1024;
      }
    }

    assertThat(countedBytes >> 20).isBetween(64L, 96L);
  }

  @Test
  void queuesToStalledPeersShareOneLimitAndLeaveAnEmptyQueueUsable() {
    SendBudget budget = new SendBudget(32 << 20, 64 << 20);
    List<SendBudget.Account> accounts = Stream.generate(budget::openAccount).limit(16).toList();
    long frameCount = 0;
    for (int round = 0; round < 32; round++) {
      frameCount += accounts.stream().filter(account -> account.tryAddBytes(FRAME_BYTES)).count();
    }
    assertThat(frameCount).isEqualTo(65);

    SendBudget.Account idle = budget.openAccount();
    assertThat(idle.tryAddBytes(16 << 20)).isTrue();
    assertThat(idle.tryAddBytes(FRAME_BYTES)).isFalse();
    accounts.forEach(account -> account.releaseBytes(4 * FRAME_BYTES));
    assertThat(idle.tryAddBytes(FRAME_BYTES)).isTrue();
  }
}
