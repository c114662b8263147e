package com.kavra.search.replication.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.scheduler.memory.HeapAccount;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.testing.SmallHeapProcess;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The heap that logs take does not grow with their number. */
final class LogMemoryTest {
  private static final int LOG_COUNT = 12;
  private static final Vote VOTE = new Vote(1, null, true);

  @Test
  void logsThatExceedTheHeapAreRecoveredConcurrently(@TempDir Path directory) throws Exception {
    for (int number = 0; number < LOG_COUNT; number++) {
      try (LogFiles files = new LogFiles(directory.resolve("log-" + number), 16 << 20)) {
        files.recover(new LogMetadata(), LogCheckpoint.EMPTY, VOTE);
        files.append(List.of(createEntry(1, 4 << 20), createEntry(2, 4 << 20)), 0);
      }
    }
    SmallHeapProcess.runMain(ConcurrentRecovery.class, 32, directory.toString());
  }

  static final class ConcurrentRecovery {
    public static void main(String[] arguments) throws Exception {
      SmallHeapProcess.runConcurrently(
          LOG_COUNT,
          number -> {
            try (LogFiles files = new LogFiles(Path.of(arguments[0], "log-" + number), 16 << 20)) {
              LogMetadata metadata = new LogMetadata();
              files.recover(metadata, LogCheckpoint.EMPTY, VOTE);
              assertThat(metadata.getLastIndex()).isEqualTo(2);
            }
          });
    }
  }

  @Test
  void cachesShareTheLimitOfTheNodeAndKeepEntriesThatAreNotDurable() {
    LogMemory memory = new LogMemory(HeapAccount.createRoot(200_000));
    List<EntryCache> caches = Stream.generate(() -> createCache(memory, 50)).limit(10).toList();
    assertThat(memory.getUnsyncedShareBytes()).isEqualTo(20_000);

    caches.forEach(cache -> cache.evict(10));
    assertThat(caches).allMatch(cache -> cache.getFirstIndex() == 11);

    caches.forEach(cache -> cache.evict(50));
    assertThat(caches.stream().mapToLong(EntryCache::getSizeBytes).sum())
        .isBetween(50_000L, 100_000L);

    caches.forEach(EntryCache::release);
    EntryCache onlyCache = createCache(memory, 90);
    onlyCache.evict(90);
    assertThat(onlyCache.getFirstIndex()).isEqualTo(1);
  }

  @Test
  void fullHeapLeavesLogsAnEighthOfTheirLimits() {
    HeapAccounts heap = HeapAccounts.createForHeap(16 * 80_000);
    LogMemory memory = new LogMemory(heap.log);
    heap.columns.addBytes(heap.getHeapBytes());
    assertThat(memory.getCacheShareBytes()).isEqualTo(10_000);
    assertThat(memory.getUnsyncedShareBytes()).isEqualTo(20_000);
  }

  @Test
  void readWaitsWhileALargeOneHoldsTheLimit() throws InterruptedException {
    LogMemory memory = new LogMemory(HeapAccount.createRoot(200_000));
    Thread reader = new Thread(() -> memory.runWithReadPermit(1, () -> {}));
    memory.runWithReadPermit(
        1 << 20,
        () -> {
          reader.start();
          while (reader.isAlive() && reader.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          assertThat(reader.isAlive()).isTrue();
        });
    reader.join();
  }

  private static EntryCache createCache(LogMemory memory, int entryCount) {
    EntryCache cache = new EntryCache(1 << 20, memory, 1);
    for (int index = 1; index <= entryCount; index++) {
      cache.addEntry(createEntry(index, 1_000));
    }
    return cache;
  }

  private static LogEntry createEntry(long index, int payloadBytes) {
    return new LogEntry.Data(1, index, new byte[payloadBytes]);
  }
}
