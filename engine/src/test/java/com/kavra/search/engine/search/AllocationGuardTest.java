package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.testing.SmallHeapProcess;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search that polls but reserves nothing cannot exhaust the heap. */
final class AllocationGuardTest {
  @ParameterizedTest
  @ValueSource(strings = {"1", "6"})
  void unreservedRetentionIsRefusedAndGarbageIsNot(String searchCount) throws Exception {
    SmallHeapProcess.runMain(UnreservedSearches.class, 256, searchCount);
  }

  static final class UnreservedSearches {
    public static void main(String[] arguments) {
      try (var runner = new SearchRunner(MemoryBudget.createForHeap(HeapAccounts.getCurrent()))) {
        List<CompletableFuture<Integer>> searches =
            Stream.generate(() -> runner.startStep(() -> allocateArrays(Integer.MAX_VALUE)))
                .limit(Integer.parseInt(arguments[0]))
                .toList();
        searches.forEach(
            search -> assertThatThrownBy(search::join).hasMessageContaining("limit of its heap"));
        System.gc();
        // A full collection that found the heap full counts until the next one.
        assertThat(runner.startStep(() -> allocateArrays(10_000)).join()).isEqualTo(10_000);
      }
    }

    /** Allocates 2 GB in arrays of 1 KB, and retains the last {@code retainedCount} of them. */
    private static int allocateArrays(int retainedCount) {
      Deque<byte[]> arrays = new ArrayDeque<>();
      for (int i = 0; i < 2_000_000; i++) {
        CurrentTask.pollPreemption();
        arrays.add(new byte[1000]);
        if (arrays.size() > retainedCount) {
          arrays.removeFirst();
        }
      }
      return arrays.size();
    }
  }
}
