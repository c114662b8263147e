package com.kavra.search.replication.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.UnsupportedFormatException;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.scheduler.memory.HeapAccount;
import com.kavra.search.testing.FaultyDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store is "crashed" by opening another on its directory without closing it. */
final class LogStoreTest implements LogStore.Listener {
  private static final List<NodeId> VOTERS = List.of(new NodeId(1));
  private static final int DISK_BYTES = 64 << 10;
  private static final int PAYLOAD_BYTES = 200;
  private static final StorageSettings SETTINGS = new StorageSettings(1000, 0, DISK_BYTES / 4, 0);

  private final Path directory =
      Jimfs.newFileSystem(
              Configuration.unix().toBuilder().setBlockSize(256).setMaxSize(DISK_BYTES).build())
          .getPath("/log");
  private final Queue<Runnable> diskTasks = new ArrayDeque<>();
  private final List<Throwable> failures = new ArrayList<>();
  private final LogMemory memory = new LogMemory(HeapAccount.createRoot(2 << 20));
  private LogStore store;

  @Override
  public void onSynced() {}

  @Override
  public void onStorageFailure(Throwable cause) {
    failures.add(cause);
  }

  @BeforeEach
  void openEmptyStore() throws IOException {
    reopen(LogCheckpoint.EMPTY);
  }

  @Test
  void recoversWhatWasDurableAndNothingElse() throws IOException {
    store.setVote(new Vote(3, new NodeId(2), true));
    appendEntries(3, 12);
    store.append(List.of(createEntry(3, 13)));
    assertThat(store.getDurableIndex()).isEqualTo(12);

    reopen(LogCheckpoint.EMPTY);

    assertThat(store.getVote()).isEqualTo(new Vote(3, new NodeId(2), true));
    assertThat(readTerms(1)).hasSize(12).containsOnly(3L);
  }

  @Test
  void replacesASuffixThatSpansSegments() throws IOException {
    appendEntries(1, 12);
    store.truncateFrom(3);
    assertThat(store.getDurableIndex()).isEqualTo(2);
    appendEntries(2, 2);

    reopen(LogCheckpoint.EMPTY);

    assertThat(readTerms(1)).containsExactly(1L, 1L, 2L, 2L);
  }

  @Test
  void readsEarlierEntriesWhileAWriteHangs(@TempDir Path realDirectory) throws IOException {
    FaultyDisk disk = new FaultyDisk(realDirectory);
    try (LogFiles files = new LogFiles(disk.getRoot().resolve("log"), SETTINGS.segmentBytes())) {
      files.recover(new LogMetadata(), LogCheckpoint.EMPTY, new Vote(1, null, true));
      files.append(List.of(createEntry(1, 1)), /* previousTerm= */ 0);
      disk.blockWrites();
      FutureTask<Boolean> sync =
          new FutureTask<>(
              () -> {
                files.sync();
                return true;
              });
      Thread syncThread = Thread.ofPlatform().start(sync);
      try {
        while (syncThread.getState() == Thread.State.RUNNABLE) {
          Thread.onSpinWait();
        }
        assertThat(assertTimeoutPreemptively(Duration.ofSeconds(30), () -> files.read(1, 1, 1)))
            .hasSize(1);
        assertThat(sync).isNotDone();
      } finally {
        disk.resumeWrites();
      }
    }
  }

  @Test
  void dropsATornLastWrite() throws IOException {
    appendEntries(1, 3);
    flipByteOfEntry(3);
    reopen(LogCheckpoint.EMPTY);
    assertThat(readTerms(1)).hasSize(2);
  }

  @Test
  void reportsDamageBeforeTheLastWriteAsCorruption() throws IOException {
    appendEntries(1, 3);
    flipByteOfEntry(2);
    assertCorrupt(LogCheckpoint.EMPTY);
  }

  @Test
  void reportsDamageToTheLastWriteAsCorruptionAfterAnOrderlyClose() throws IOException {
    appendEntries(1, 3);
    store.close();
    runDiskTasks();
    flipByteOfEntry(3);
    assertCorrupt(LogCheckpoint.EMPTY);
  }

  @Test
  void reportsAShortenedFileAsCorruption() throws IOException {
    appendEntries(1, 4);
    Path file = DurableFiles.listDirectory(directory).getFirst();
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 300));
    assertCorrupt(LogCheckpoint.EMPTY);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void reportsAnyMissingFileAsCorruption(int position) throws IOException {
    appendEntries(1, 12);
    List<Path> files = DurableFiles.listDirectory(directory);
    assertThat(files).as("three segments and the vote").hasSize(4);
    Files.delete(files.get(position));
    assertCorrupt(LogCheckpoint.EMPTY);
  }

  @Test
  void deletesSegmentsThatACheckpointCovers() throws IOException {
    appendEntries(1, 12);
    store.discardBefore(12);
    runDiskTasks();
    assertThat(DurableFiles.listDirectory(directory)).hasSize(2);

    assertCorrupt(new LogCheckpoint(1, 4, VOTERS));
    reopen(new LogCheckpoint(1, 11, VOTERS));
    assertThat(readTerms(12)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 7, 12, 50})
  void continuesFromACheckpointThatItsLogDoesNotMatch(long index) throws IOException {
    appendEntries(1, 12);
    LogCheckpoint checkpoint = new LogCheckpoint(2, index, VOTERS);

    reopen(checkpoint);
    appendEntries(2, 1);
    reopen(checkpoint);

    assertThat(store.getMetadata().getBaseIndex()).isEqualTo(index);
    assertThat(readTerms(index + 1)).containsExactly(2L);
  }

  @Test
  void warnsOfAFullDiskThenStopsWithoutLosingDurableEntries() throws IOException {
    Path filler = Files.write(directory.resolveSibling("filler"), new byte[DISK_BYTES * 7 / 8]);
    store.checkFreeSpace();
    runDiskTasks();
    assertThat(store.isDiskAlmostFull()).isTrue();

    while (failures.isEmpty()) {
      appendEntries(1, 1);
    }
    long durableIndex = store.getDurableIndex();
    assertThat(durableIndex).isLessThan(store.getMetadata().getLastIndex());

    Files.delete(filler);
    reopen(LogCheckpoint.EMPTY);
    assertThat(readTerms(1)).hasSizeGreaterThanOrEqualTo((int) durableIndex);
  }

  @Test
  void unflushedDataMayTakeHalfOfTheReserve() {
    store.checkFreeSpace();
    runDiskTasks();
    store.setUnflushedBytes(DISK_BYTES * 3 / 4);
    assertThat(store.getDiskSpace()).isEqualTo(DiskSpace.SUFFICIENT);
    store.setUnflushedBytes(DISK_BYTES * 7 / 8);
    assertThat(store.getDiskSpace()).isEqualTo(DiskSpace.LOW);
    assertThat(store.hasSpaceFor(PAYLOAD_BYTES)).isTrue();
  }

  @Test
  void largeEntryWaitsWhileOtherLogsFillTheMemoryOfTheNode() {
    LogEntry largeEntry = new LogEntry.Data(1, 1, new byte[3 << 20]);
    EntryCache otherLog = new EntryCache(0, memory, 1);
    otherLog.addEntry(largeEntry);
    assertThat(store.hasMemoryFor(List.of(largeEntry))).isFalse();
    assertThat(store.hasMemoryFor(List.of(createEntry(1, 1)))).isTrue();

    otherLog.evict(1);
    assertThat(store.hasMemoryFor(List.of(largeEntry))).isTrue();
  }

  @Test
  void segmentOfALaterReleaseIsUnsupportedAndStaysUnchanged() throws IOException {
    appendEntries(1, 2);
    Path file = DurableFiles.listDirectory(directory).getFirst();
    int checksumOffset = 29;
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    content.putInt(Integer.BYTES, 2);
    content.putInt(checksumOffset, Crc32c.computeChecksum(content.array(), 0, checksumOffset));
    Files.write(file, content.array());

    assertThatThrownBy(() -> reopen(LogCheckpoint.EMPTY))
        .isInstanceOf(UnsupportedFormatException.class);
    assertThat(Files.readAllBytes(file)).isEqualTo(content.array());
  }

  private void reopen(LogCheckpoint checkpoint) throws IOException {
    diskTasks.clear();
    store =
        LogStore.open(
            directory,
            /* recordFile= */ null,
            /* isNewGroup= */ true,
            VOTERS,
            checkpoint,
            /* minimumIndex= */ 0,
            SETTINGS,
            memory,
            diskTasks::add);
    store.setListener(this);
  }

  private void assertCorrupt(LogCheckpoint checkpoint) {
    assertThatThrownBy(() -> reopen(checkpoint)).isInstanceOf(CorruptLogException.class);
  }

  /** Syncs after each entry. */
  private void appendEntries(long term, int count) {
    for (int i = 0; i < count; i++) {
      store.append(List.of(createEntry(term, store.getMetadata().getLastIndex() + 1)));
      runDiskTasks();
    }
  }

  private void runDiskTasks() {
    while (!diskTasks.isEmpty()) {
      diskTasks.remove().run();
    }
  }

  private List<Long> readTerms(long firstIndex) {
    List<Long> terms = new ArrayList<>();
    for (long index = firstIndex; index <= store.getMetadata().getLastIndex(); index++) {
      LogEntry.Data entry = (LogEntry.Data) store.readFromDisk(index, index, 1).getFirst();
      assertThat(entry.payload()).isEqualTo(createEntry(entry.term(), index).payload());
      terms.add(entry.term());
    }
    return terms;
  }

  private void flipByteOfEntry(int index) throws IOException {
    Path file = DurableFiles.listDirectory(directory).getFirst();
    byte[] content = Files.readAllBytes(file);
    content[index * PAYLOAD_BYTES] ^= 1;
    Files.write(file, content);
  }

  private static LogEntry.Data createEntry(long term, long index) {
    byte[] payload = new byte[PAYLOAD_BYTES];
    Arrays.fill(payload, (byte) (term * 100 + index));
    return new LogEntry.Data(term, index, payload);
  }
}
