package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.scheduler.HeapReservation;
import com.kavra.search.testing.SmallHeapProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large writes are checked against the heap that is really in use. */
final class HeapReservationTest {
  @ParameterizedTest
  @ValueSource(strings = {"G1GC", "SerialGC", "ZGC"})
  void memoryThatNoBudgetCountsRefusesALargeWriteUntilItIsFreed(String collector) throws Exception {
    SmallHeapProcess.runMainWithCollector(UncountedMemory.class, 256, collector);
  }

  static final class UncountedMemory {
    private static final List<byte[]> UNCOUNTED_ARRAYS = new ArrayList<>();

    public static void main(String[] arguments) {
      try (var _ = HeapReservation.reserveForRequest(64 << 20)) {
        assertThatThrownBy(() -> HeapReservation.reserveForRequest(8 << 20))
            .hasMessageContaining("large writes in flight");
      }
      HeapReservation.reserveForRequest(128 << 20).close();

      Stream.generate(() -> new byte[16 << 10]).limit(8 << 10).forEach(UNCOUNTED_ARRAYS::add);
      assertThatThrownBy(() -> HeapReservation.reserveBytes(128 << 20))
          .hasMessageContaining("past the limit of its heap");
      assertThat(HeapReservation.getReservedBytes()).isZero();

      UNCOUNTED_ARRAYS.clear();
      System.gc();
      HeapReservation.reserveBytes(128 << 20).close();
    }
  }
}
