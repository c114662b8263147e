package com.kavra.search.replication.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.raft.storage.LogMemory;
import com.kavra.search.replication.raft.storage.LogMetadata;
import com.kavra.search.replication.raft.storage.LogStore;
import com.kavra.search.replication.raft.storage.StorageSettings;
import com.kavra.search.replication.raft.storage.Vote;
import com.kavra.search.scheduler.memory.HeapAccount;
import com.kavra.search.testing.FaultyDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log has a joint configuration, and entries 2 to 9, whose term is a third of their index. */
final class RatisDirectoryTest {
  private static final NodeId FIRST_NODE = new NodeId(1);
  private static final NodeId SECOND_NODE = new NodeId(2);
  private static final List<NodeId> VOTERS = List.of(FIRST_NODE, SECOND_NODE);
  private static final StorageSettings SETTINGS = new StorageSettings(64, 0, 0, 0);
  private static final String OPEN_SEGMENT = "log_inprogress_6";
  private static final int LAST_INDEX = 9;

  @TempDir Path directory;

  /** What the built-in log finds after the migration. */
  private record MigratedLog(long baseIndex, long lastIndex, Vote vote, List<NodeId> voters) {}

  @BeforeEach
  void writeLog() throws IOException {
    DurableFiles.deleteRecursively(directory);
    Files.createDirectories(getFile(""));
    writeSegment("log_0-2", 1);
    writeSegment("log_3-5", 4);
    writeSegment(OPEN_SEGMENT, 7);
    Files.writeString(getFile("raft-meta"), "#\nterm=7\nvotedFor=" + SECOND_NODE + "\n");
  }

  @Test
  void keepsTheEntriesAndTheVote() throws IOException {
    assertThat(migrateLog(LogCheckpoint.EMPTY)).isEqualTo(createExpectedLog(0, LAST_INDEX));
    assertThat(getFile("")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesACrashAtEachFsync(boolean losesPower) throws IOException {
    for (int syncCount = 1; ; syncCount++) {
      writeLog();
      FaultyDisk disk = new FaultyDisk(directory);
      AtomicInteger remainingCount = new AtomicInteger(syncCount);
      disk.failNextSync(_ -> remainingCount.decrementAndGet() == 0);
      try {
        new RatisDirectory(disk.getRoot()).migrateLog(true, LogCheckpoint.EMPTY, 0, SETTINGS);
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("injected");
      }
      if (losesPower) {
        disk.losePower();
      }

      assertThat(migrateLog(LogCheckpoint.EMPTY)).isEqualTo(createExpectedLog(0, LAST_INDEX));
      if (disk.getInjectedErrorCount() == 0) {
        assertThat(syncCount).isGreaterThan(10);
        return;
      }
    }
  }

  @Test
  void dropsTheLastRecordWhereverItIsTorn() throws IOException {
    for (int lostBytes = 1; lostBytes <= encodeRecord(LAST_INDEX).length; lostBytes++) {
      writeLog();
      zeroTail(lostBytes);

      assertThat(migrateLog(LogCheckpoint.EMPTY)).isEqualTo(createExpectedLog(0, LAST_INDEX - 1));
    }
  }

  @Test
  void refusesALogThatLacksAnAcknowledgedEntry() throws IOException {
    Files.write(
        directory.resolve("acknowledged-index"), appendChecksum(Longs.toByteArray(LAST_INDEX)));
    zeroTail(encodeRecord(LAST_INDEX).length);

    assertCorrupt("before the acknowledged entry 9");
  }

  @Test
  void refusesADamagedEntryThatAnotherFollows() throws IOException {
    byte[] content = Files.readAllBytes(getFile(OPEN_SEGMENT));
    content[10] ^= 1;
    Files.write(getFile(OPEN_SEGMENT), content);

    assertCorrupt("entry 7");
  }

  @ParameterizedTest
  @CsvSource({
    "log_0-2,does not follow entry 0",
    "log_3-5,does not follow entry 3",
    "raft-meta,vote file"
  })
  void refusesAMissingFile(String fileName, String expectedMessage) throws IOException {
    Files.delete(getFile(fileName));

    assertCorrupt(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"log_0-2,3,3", "log_0-2,4,4", "log_0-2,8,4", "log_3-5,6,6", "log_3-5,9,7"})
  void continuesAfterAGapThatTheCheckpointCovers(
      String fileName, int checkpointIndex, int expectedBaseIndex) throws IOException {
    Files.delete(getFile(fileName));

    assertThat(migrateLog(new LogCheckpoint(getTerm(checkpointIndex), checkpointIndex, VOTERS)))
        .isEqualTo(createExpectedLog(expectedBaseIndex, LAST_INDEX));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20})
  void dropsALogThatAPeerCheckpointSupersedes(int checkpointIndex) throws IOException {
    assertThat(migrateLog(new LogCheckpoint(7, checkpointIndex, VOTERS)))
        .isEqualTo(createExpectedLog(checkpointIndex, checkpointIndex));
  }

  @Test
  void joinerThatHadNotCaughtUpIsNotAdmitted() throws IOException {
    Files.createFile(directory.resolve("joining"));

    assertThat(migrateLog(LogCheckpoint.EMPTY).vote()).isEqualTo(new Vote(7, SECOND_NODE, false));
  }

  private void assertCorrupt(String expectedMessage) {
    assertThatThrownBy(() -> migrateLog(LogCheckpoint.EMPTY))
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(getFile(OPEN_SEGMENT)).exists();
  }

  /** Also checks the term and the payload of every migrated entry. */
  private MigratedLog migrateLog(LogCheckpoint checkpoint) throws IOException {
    new RatisDirectory(directory).migrateLog(false, checkpoint, 0, SETTINGS);
    LogStore.forEachEntry(
        directory,
        entry -> {
          assertThat(entry.term()).isEqualTo(getTerm(entry.index()));
          if (entry.index() > 1) {
            assertThat(((LogEntry.Data) entry).payload())
                .isEqualTo(Longs.toByteArray(entry.index()));
          }
        });
    List<Runnable> diskTasks = new ArrayList<>();
    LogStore store =
        LogStore.open(
            directory,
            /* recordFile= */ null,
            /* isNewGroup= */ true,
            List.of(),
            checkpoint,
            0,
            SETTINGS,
            new LogMemory(HeapAccount.createRoot(2 << 20)),
            diskTasks::add);
    store.close();
    diskTasks.forEach(Runnable::run);
    LogMetadata metadata = store.getMetadata();
    return new MigratedLog(
        metadata.getBaseIndex(), metadata.getLastIndex(), store.getVote(), metadata.getVoters());
  }

  private static MigratedLog createExpectedLog(long baseIndex, long lastIndex) {
    return new MigratedLog(baseIndex, lastIndex, new Vote(7, SECOND_NODE, true), VOTERS);
  }

  private static long getTerm(long index) {
    return Math.ceilDiv(index, 3);
  }

  private Path getFile(String name) {
    return directory.resolve(new UUID(1, 2) + "/current").resolve(name);
  }

  private void zeroTail(int byteCount) throws IOException {
    byte[] content = Files.readAllBytes(getFile(OPEN_SEGMENT));
    Arrays.fill(content, content.length - byteCount, content.length, (byte) 0);
    Files.write(getFile(OPEN_SEGMENT), content);
  }

  private void writeSegment(String name, long firstIndex) throws IOException {
    Files.write(
        getFile(name),
        Bytes.concat(
            "RaftLog1".getBytes(UTF_8),
            encodeRecord(firstIndex),
            encodeRecord(firstIndex + 1),
            encodeRecord(firstIndex + 2)));
  }

  private static byte[] encodeRecord(long index) {
    byte[] content =
        index == 1
            ? encodeField(
                4,
                Bytes.concat(
                    encodePeer(1, FIRST_NODE),
                    encodePeer(2, FIRST_NODE),
                    encodePeer(2, SECOND_NODE)))
            : encodeField(3, encodeField(1, Longs.toByteArray(index)));
    byte[] position = {1 << 3, (byte) getTerm(index), 2 << 3, (byte) (index - 1)};
    return appendChecksum(
        new BinaryWriter().writeByteArray(Bytes.concat(position, content)).toByteArray());
  }

  private static byte[] encodePeer(int field, NodeId node) {
    return encodeField(field, encodeField(1, node.toString().getBytes(UTF_8)));
  }

  private static byte[] encodeField(int field, byte[] value) {
    return new BinaryWriter().writeByte((field << 3) | 2).writeByteArray(value).toByteArray();
  }

  private static byte[] appendChecksum(byte[] content) {
    return Bytes.concat(content, Ints.toByteArray(Crc32c.computeChecksum(content)));
  }
}
