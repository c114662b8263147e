package com.kavra.search.scheduler.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A nominal heap of 1,024 MiB, of which its holders share 864. */
final class SharedHeapTest {
  private static final long MEBIBYTE = 1 << 20;

  private final SharedHeap heap = new SharedHeap(1024 * MEBIBYTE, /* usesZgc= */ false);
  private final MemoryBudget budget = MemoryBudget.createForHeap(1024 * MEBIBYTE, heap);
  private long dataBytes = 680 * MEBIBYTE;
  private long cacheBytes = 170 * MEBIBYTE;
  private long cacheLimitBytes;

  @BeforeEach
  void registerHolders() {
    heap.registerHolders(
        new SharedHeap.Holders(
            () -> dataBytes,
            budget::getTotalUsedBytes,
            () -> cacheBytes,
            maxBytes -> {
              cacheLimitBytes = maxBytes;
              cacheBytes = Math.min(cacheBytes, maxBytes);
            }));
  }

  @Test
  void cacheYieldsToRequestsWhichGetOnlyWhatTheDataLeaves() {
    try (MemoryAccount largest = budget.openAccount()) {
      largest.reserve(128 * MEBIBYTE);
      assertThat(cacheBytes).isEqualTo(24 * MEBIBYTE);

      assertThatThrownBy(() -> budget.openAccount().reserve(60 * MEBIBYTE))
          .isInstanceOfSatisfying(
              KavraException.class, error -> assertThat(error.getType()).isEqualTo(ErrorType.BUSY))
          .hasMessageContaining("memory limit of its heap");
      assertThatThrownBy(() -> budget.openSharedWorkAccount().reserve(60 * MEBIBYTE))
          .hasMessageContaining("memory limit of its heap");
    }
    heap.resizeCache();
    assertThat(cacheLimitBytes).isEqualTo(152 * MEBIBYTE);
  }

  @Test
  void searchWhoseOwnFieldDataExceedsTheBudgetGets413() {
    dataBytes = 0;
    MemoryAccount search = budget.openAccount();
    search.retainSharedResult(370 * MEBIBYTE);
    budget.openSharedWorkAccount(search).reserve(10 * MEBIBYTE);

    assertThat(catchBuildError(budget.openAccount(), 5).getType()).isEqualTo(ErrorType.BUSY);
    assertThat(catchBuildError(search, 5))
        .hasMessageContaining("is " + 384 * MEBIBYTE + " bytes")
        .returns(ErrorType.TOO_LARGE, KavraException::getType);
  }

  @Test
  void fieldDataGets413OnceTheDataHasLeftNoRoomForAMinute() {
    dataBytes = 0;
    heap.sampleDataBytes();
    dataBytes = 680 * MEBIBYTE;
    for (int second = 0; second < 60; second++) {
      assertThat(catchBuildError(budget.openAccount(), 200).getType()).isEqualTo(ErrorType.BUSY);
      heap.sampleDataBytes();
    }

    assertThat(catchBuildError(budget.openAccount(), 200))
        .hasMessageContaining("is " + 184 * MEBIBYTE + " bytes")
        .returns(ErrorType.TOO_LARGE, KavraException::getType);
  }

  @Test
  void holderThatCanWaitGetsWhatOtherDataAndTheMinimumOfRequestsLeave() {
    assertThat(heap.computeLimitBytes(80 * MEBIBYTE, 0)).isEqualTo(80 * MEBIBYTE);
    assertThat(heap.computeLimitBytes(160 * MEBIBYTE, 10 * MEBIBYTE)).isEqualTo(130 * MEBIBYTE);

    dataBytes = 900 * MEBIBYTE;

    assertThat(heap.computeLimitBytes(160 * MEBIBYTE, 10 * MEBIBYTE)).isEqualTo(20 * MEBIBYTE);
  }

  @Test
  void requestThatGrowsInSmallStepsIsRefusedToo() {
    budget.openSharedWorkAccount().reserve(180 * MEBIBYTE);
    MemoryAccount account = budget.openAccount();
    assertThatThrownBy(
            () -> {
              while (account.getReservedBytes() < 5 * MEBIBYTE) {
                account.reserve(1_000);
              }
            })
        .hasMessageContaining("memory limit of its heap");
  }

  @Test
  void dataEmptiesTheCacheButLeavesRequestsASixteenthOfTheHeap() {
    dataBytes = 900 * MEBIBYTE;
    heap.trimCache();
    assertThat(cacheBytes).isZero();

    budget.openAccount().reserve(64 * MEBIBYTE);
    assertThatThrownBy(() -> budget.openAccount().reserve(MEBIBYTE))
        .hasMessageContaining("memory limit of its heap");
    budget.openAccount().reserve(64 << 10);
  }

  private KavraException catchBuildError(MemoryAccount search, int buildMebibytes) {
    return catchThrowableOfType(
        KavraException.class,
        () -> budget.openSharedWorkAccount(search).reserve(buildMebibytes * MEBIBYTE));
  }
}
