package com.kavra.search.scheduler.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Lists;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A nominal heap of 1,024 MiB, of which its holders share 864. */
final class HeapAccountsTest {
  private static final long MEBIBYTE = 1 << 20;

  private final HeapAccounts heap = HeapAccounts.createForHeap(1024 * MEBIBYTE);
  private final MemoryBudget budget = MemoryBudget.createForHeap(heap);
  private long cacheBytes = 170 * MEBIBYTE;
  private long cacheLimitBytes;

  @BeforeEach
  void registerHolders() {
    setDataBytes(680 * MEBIBYTE);
    heap.registerCache(
        () -> cacheBytes,
        maxBytes -> {
          cacheLimitBytes = maxBytes;
          cacheBytes = Math.min(cacheBytes, maxBytes);
        });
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
    heap.sampleUsage();
    assertThat(cacheLimitBytes).isEqualTo(152 * MEBIBYTE);
  }

  @Test
  void searchWhoseOwnFieldDataExceedsTheBudgetGets413() {
    heap.columns.setUsedBytes(0);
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
    heap.columns.setUsedBytes(0);
    heap.sampleUsage();
    setDataBytes(680 * MEBIBYTE);
    for (int second = 0; second < 60; second++) {
      assertThat(catchBuildError(budget.openAccount(), 200).getType()).isEqualTo(ErrorType.BUSY);
      heap.sampleUsage();
    }

    assertThat(catchBuildError(budget.openAccount(), 200))
        .hasMessageContaining("is " + 184 * MEBIBYTE + " bytes")
        .returns(ErrorType.TOO_LARGE, KavraException::getType);
  }

  @Test
  void holderThatCanWaitGetsWhatOtherDataAndTheMinimumOfRequestsLeave() {
    heap.log.addBytes(10 * MEBIBYTE);
    heap.parsing.addBytes(16 * MEBIBYTE);
    assertThat(heap.appliedEntries.getLimitBytes()).isEqualTo(80 * MEBIBYTE);
    assertThat(heap.log.getLimitBytes()).isEqualTo(120 * MEBIBYTE);
    heap.columns.setUsedBytes(900 * MEBIBYTE);
    assertThat(heap.log.getLimitBytes()).isEqualTo(16 * MEBIBYTE);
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
    heap.columns.setUsedBytes(900 * MEBIBYTE);
    heap.trimCache();
    assertThat(cacheBytes).isZero();

    budget.openAccount().reserve(64 * MEBIBYTE);
    assertThatThrownBy(() -> budget.openAccount().reserve(MEBIBYTE))
        .hasMessageContaining("memory limit of its heap");
    budget.openAccount().reserve(64 << 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {256, 1024, 6144, 40_960})
  void fullAccountsFitTheHeapInAnyOrderOfFilling(int heapMebibytes) {
    for (int seed = 0; seed < 200; seed++) {
      HeapAccounts accounts = HeapAccounts.createForHeap(heapMebibytes * MEBIBYTE);
      assertThat(accounts.getColumnLimitBytes()).isEqualTo(accounts.getMaxColumnLimitBytes());
      List<HeapAccount> stored =
          List.of(
              accounts.columns,
              accounts.sessions,
              accounts.definitions,
              accounts.termStatistics,
              accounts.liveCounts,
              accounts.pointsInTime);
      List<HeapAccount> leaves = Lists.newArrayList(accounts.listAccounts());
      leaves.removeIf(account -> !account.getChildren().isEmpty());
      Collections.shuffle(leaves, new Random(seed));
      // Stored data displaces the others only as their work ends.
      leaves.sort(Comparator.comparing(account -> !stored.contains(account)));

      leaves.forEach(account -> account.setUsedBytes(account.getLimitBytes()));

      assertThat(accounts.getFreeBytes()).as("seed %d", seed).isZero();
    }
  }

  @Test
  void pledgedGrowthLimitsOnlyStoredData() {
    setDataBytes(500 * MEBIBYTE);
    long definitionLimitBytes = heap.definitions.getLimitBytes();

    heap.columns.addPledgedBytes(100 * MEBIBYTE);

    assertThat(heap.definitions.getLimitBytes()).isEqualTo(definitionLimitBytes - 100 * MEBIBYTE);
    assertThat(heap.requests.getLimitBytes()).isEqualTo(364 * MEBIBYTE);
  }

  @Test
  void requestsAndLogEntriesDoNotBorrowTheSameBytes() {
    budget.openAccount().reserve(100 * MEBIBYTE);
    assertThat(heap.log.getLimitBytes()).isEqualTo((16 + 84) * MEBIBYTE);

    budget.openAccount().reserveUnconditionally(500 * MEBIBYTE);
    assertThat(heap.log.getLimitBytes()).isEqualTo(16 * MEBIBYTE);
  }

  /** Fills the guarantees of writes, and gives the rest of {@code byteCount} to the columns. */
  private void setDataBytes(long byteCount) {
    heap.columns.setUsedBytes(byteCount);
    for (HeapAccount account :
        List.of(
            heap.backlog,
            heap.growingChunks,
            heap.merges,
            heap.writeQueues,
            heap.log,
            heap.appliedEntries,
            heap.parsing)) {
      account.setUsedBytes(account.getGuaranteedBytes());
      heap.columns.addBytes(-account.getGuaranteedBytes());
    }
  }

  private KavraException catchBuildError(MemoryAccount search, int buildMebibytes) {
    return catchThrowableOfType(
        KavraException.class,
        () -> budget.openSharedWorkAccount(search).reserve(buildMebibytes * MEBIBYTE));
  }
}
