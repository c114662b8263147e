package com.kavra.search.scheduler.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.ErrorType;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long MEBIBYTE = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(64 * MEBIBYTE);

  @Test
  void refusesARequestThatCanNeverFit() {
    MemoryAccount account = budget.openAccount();
    account.reserve(32 * MEBIBYTE);

    assertThatThrownBy(() -> account.reserve(1))
        .hasFieldOrPropertyWithValue("type", ErrorType.TOO_LARGE)
        .hasMessageContaining("33554432");
    assertThat(account.getReservedBytes()).isEqualTo(32 * MEBIBYTE);
  }

  @Test
  void largeRequestsLeaveRoomForSmallOnes() {
    budget.openAccount().reserve(24 * MEBIBYTE);
    budget.openAccount().reserve(24 * MEBIBYTE);

    assertThatThrownBy(() -> budget.openAccount().reserve(2 * MEBIBYTE))
        .hasFieldOrPropertyWithValue("type", ErrorType.BUSY);
    budget.openAccount().reserve(MEBIBYTE);
    assertThat(budget.getUsedBytes()).isEqualTo(49 * MEBIBYTE);
  }

  @Test
  void fullHeapRefusesOnlyLargeRequests() {
    MemoryAccount account = new MemoryBudget(64 * MEBIBYTE, () -> true).openAccount();
    account.reserve(MEBIBYTE);

    assertThatThrownBy(() -> account.reserve(1))
        .hasFieldOrPropertyWithValue("type", ErrorType.BUSY);
  }

  @Test
  void closedAccountHoldsNothing() {
    MemoryAccount account = budget.openAccount();
    account.reserve(5000);
    account.reserveUnconditionally(100 * MEBIBYTE);
    account.release(123);
    account.close();
    account.reserve(MEBIBYTE);
    account.release(2 * MEBIBYTE);
    account.close();

    assertThat(budget.getUsedBytes()).isZero();
  }
}
