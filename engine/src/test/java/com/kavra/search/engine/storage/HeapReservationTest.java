package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.scheduler.memory.HeapReservation;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.testing.SmallHeapProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large writes are checked against the heap that is really in use. */
final class HeapReservationTest {
  @ParameterizedTest
  @ValueSource(strings = {"G1GC", "SerialGC", "ZGC"})
  void memoryThatNoBudgetCountsRefusesALargeWriteUntilItIsFreed(String collector) throws Exception {
    SmallHeapProcess.runMainWithCollector(UncountedMemory.class, 256, collector, collector);
  }

  @Test
  void largeHeapRefusesAWriteByItsAccountedHolders() throws Exception {
    SmallHeapProcess.runMain(AccountedMemory.class, 1024);
  }

  @ParameterizedTest
  @ValueSource(strings = {"G1GC", "SerialGC", "ZGC"})
  void fullOldGenerationRefusesLargeRequests(String collector) throws Exception {
    SmallHeapProcess.runMainWithCollector(FullOldGeneration.class, 256, collector);
  }

  static final class AccountedMemory {
    public static void main(String[] arguments) {
      AtomicLong cacheBytes = new AtomicLong(170 << 20);
      HeapAccounts heap = HeapAccounts.getCurrent();
      heap.columns.addBytes(500 << 20);
      MemoryBudget.createForHeap(heap).openAccount().reserveUnconditionally(190 << 20);
      heap.registerCache(cacheBytes::get, cacheBytes::set);
      assertThat(heap.getBytesForLogEntry()).isEqualTo(174 << 20);
      try (var _ = HeapReservation.reserveBytes(100 << 20)) {
        assertThat(cacheBytes).hasValue(42 << 20);
        assertThatThrownBy(() -> HeapReservation.reserveBytes(100 << 20))
            .hasMessageContaining("past the limit of its heap");
      }
      // The requests never end, and a log entry cannot be refused.
      HeapReservation.reserveAndAwaitBytes(200 << 20).close();
      assertThat(cacheBytes).hasValue(0);
      assertThat(HeapAccounts.getCurrent().getReservedBytes()).isZero();
    }
  }

  static final class FullOldGeneration {
    private static final List<byte[]> UNCOUNTED_ARRAYS = new ArrayList<>();

    /** Ends with an {@code OutOfMemoryError} if no reservation is refused. */
    public static void main(String[] arguments) {
      MemoryBudget budget = MemoryBudget.createForHeap(HeapAccounts.getCurrent());
      allocateMebibytes(200);
      while (budget.getRefusalCount() == 0) {
        allocateMebibytes(1);
        System.gc();
        try (MemoryAccount account = budget.openAccount()) {
          account.reserve(2 << 20);
        } catch (KavraException e) {
          UNCOUNTED_ARRAYS.clear();
          assertThat(e).hasMessageContaining("serves only small requests");
        }
      }
    }

    private static void allocateMebibytes(int mebibyteCount) {
      Stream.generate(() -> new byte[4 << 10])
          .limit(256L * mebibyteCount)
          .forEach(UNCOUNTED_ARRAYS::add);
    }
  }

  static final class UncountedMemory {
    private static final List<byte[]> UNCOUNTED_ARRAYS = new ArrayList<>();

    public static void main(String[] arguments) {
      assertThat(HeapAccounts.getCurrent().getBytesForLogEntry() == 160 << 20)
          .isEqualTo(arguments[0].equals("ZGC"));
      try (var _ = HeapReservation.reserveForRequest(64 << 20)) {
        assertThatThrownBy(() -> HeapReservation.reserveForRequest(8 << 20))
            .hasMessageContaining("large writes in flight");
      }
      HeapReservation.reserveForRequest(128 << 20).close();

      Stream.generate(() -> new byte[16 << 10]).limit(8 << 10).forEach(UNCOUNTED_ARRAYS::add);
      assertThatThrownBy(() -> HeapReservation.reserveBytes(128 << 20))
          .hasMessageContaining("past the limit of its heap");
      assertThat(HeapAccounts.getCurrent().getReservedBytes()).isZero();

      UNCOUNTED_ARRAYS.clear();
      System.gc();
      HeapReservation.reserveBytes(128 << 20).close();
    }
  }
}
