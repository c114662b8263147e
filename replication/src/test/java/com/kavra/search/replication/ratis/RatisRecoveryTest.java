package com.kavra.search.replication.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.GroupConfig;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.group.ListStateMachine;
import com.kavra.search.replication.group.ReplicationService;
import com.kavra.search.replication.log.LogEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the files that a crash leaves of a Ratis log with one voter. */
final class RatisRecoveryTest {
  private static final int VALUE_COUNT = 3;

  private LogEnvironment environment;
  private LogEnvironment.Host host;
  private ReplicationService service;
  private ListStateMachine stateMachine;
  private Path logDirectory;
  private Path segment;
  private byte[] content;
  private int lastRecordOffset;

  @BeforeEach
  void writeLog(@TempDir Path directory) throws IOException {
    environment = new LogEnvironment.Real(directory, RatisLogFactory::new);
    host = environment.startHost(0);
    service =
        new ReplicationService(
            host.transport(),
            host.logFactory(),
            host.timerExecutor(),
            host.fileExecutor(),
            () -> 0,
            ReplicationSettings.DEFAULT);
    logDirectory = host.directory().resolve("group/log");
    ReplicatedGroup<Integer> group = openGroup();
    environment.waitUntil(() -> group.getStatus().isLeader());
    for (int value = 0; value < VALUE_COUNT; value++) {
      group.append(ListStateMachine.createCommand(value, 150)).join();
    }
    group.close().join();
    service.getDurableIndexes().removeIndex(new GroupId("list"));
    try (Stream<Path> files = Files.walk(logDirectory)) {
      segment =
          files
              .filter(file -> file.toString().contains("log_inprogress_"))
              .findFirst()
              .orElseThrow();
    }
    content = Files.readAllBytes(segment);
    BinaryReader reader = new BinaryReader(content);
    reader.skipBytes("RaftLog1".length());
    while (reader.getRemainingBytes() > 0) {
      lastRecordOffset = content.length - reader.getRemainingBytes();
      reader.skipBytes(reader.readVarInt() + Integer.BYTES);
    }
    // Releases up to 0.2.0 wrote no such file.
    Files.deleteIfExists(logDirectory.resolve("acknowledged-index"));
  }

  @AfterEach
  void stopHost() {
    host.stop().run();
    environment.close();
  }

  @Test
  void dropsATornLastEntryAndKeepsTheOthers() throws IOException {
    zeroFrom(lastRecordOffset + 10);

    ReplicatedGroup<Integer> group = openGroup();
    environment.waitUntil(() -> group.getStatus().isLeader());
    group.close().join();

    assertThat(stateMachine.getPublishedValues()).containsExactly(0L, 1L);
  }

  @Test
  void dropsTheLastRecordWhereverItIsTorn() throws IOException {
    RatisSegment last = RatisSegment.listSegments(logDirectory).getLast();
    long lastIndex = last.recoverRecords(OptionalLong.empty());
    int lastWrittenOffset =
        IntStream.range(0, content.length).filter(i -> content[i] != 0).max().orElseThrow();

    for (int offset = lastRecordOffset + 1; offset <= lastWrittenOffset; offset++) {
      for (OptionalLong acknowledgedIndex :
          List.of(OptionalLong.empty(), OptionalLong.of(lastIndex - 1))) {
        zeroFrom(offset);
        assertThatThrownBy(() -> last.recoverRecords(OptionalLong.of(lastIndex)))
            .isInstanceOf(CorruptLogException.class);
        assertThat(last.recoverRecords(acknowledgedIndex)).isEqualTo(lastIndex - 1);
        assertThat(segment).hasBinaryContent(Arrays.copyOf(content, lastRecordOffset));
      }
    }
  }

  @Test
  void refusesADamagedEntryThatAnotherFollows() throws IOException {
    content[lastRecordOffset - 10] ^= 1;
    Files.write(segment, content);

    assertThatThrownBy(this::openGroup).hasCauseInstanceOf(CorruptLogException.class);
    assertThat(segment).hasBinaryContent(content);
  }

  @Test
  void reportsNoCorruptionIfTheServerCannotStartForAnotherReason() throws IOException {
    Path lockFile = segment.getParent().resolveSibling("in_use.lock");
    Files.deleteIfExists(lockFile);
    Files.createDirectory(lockFile);

    assertThatThrownBy(this::openGroup).hasCauseInstanceOf(UncheckedIOException.class);
  }

  @Test
  void joinerThatHasNotCaughtUpRefusesToVote() throws IOException {
    DurableFiles.deleteRecursively(logDirectory);
    ReplicatedGroup<Integer> joiner = openGroup(List.of());
    var request =
        new TransportRpc.Request<>(
            new GroupId("list"),
            /* admissionIndex= */ 0,
            RequestVoteRequestProto.getDefaultInstance());

    assertThatThrownBy(
            () ->
                host.transport()
                    .send(new NodeId(0), TransportRpc.VOTE, request, Duration.ofSeconds(30))
                    .join())
        .hasMessageContaining("is no voter yet");
    joiner.close().join();
  }

  @Test
  void refusesTheLogOfAJoinerThatHadNotCaughtUp() throws IOException {
    DurableFiles.deleteRecursively(logDirectory);
    openGroup(List.of()).close().join();

    assertThatThrownBy(() -> openGroup(List.of())).hasCauseInstanceOf(CorruptLogException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void dropsTheSegmentsBeforeAGapThatTheCheckpointCovers(boolean isDeleted) throws IOException {
    // Each term starts a segment.
    for (int term = 0; term < 3; term++) {
      ReplicatedGroup<Integer> group = openGroup();
      environment.waitUntil(() -> group.getStatus().isLeader());
      group.writeCheckpoint().join();
      group.close().join();
    }
    List<RatisSegment> segments = RatisSegment.listSegments(logDirectory);
    Path lostFile = segments.get(1).file();
    Files.write(lostFile, new byte[(int) Files.size(lostFile)]);
    if (isDeleted) {
      Files.delete(lostFile);
    }
    assertThatThrownBy(this::openGroup).hasCauseInstanceOf(CorruptLogException.class);

    ReplicatedGroup<Integer> group =
        openGroup(List.of(new NodeId(0)), stateMachine.getRecoveredGroupState());
    environment.waitUntil(() -> group.getStatus().isLeader());
    group.close().join();

    assertThat(RatisSegment.listSegments(logDirectory).getFirst()).isEqualTo(segments.get(2));
  }

  @Test
  void appendsAfterACheckpointThatIsPastTheEndOfTheLog() throws IOException {
    ReplicatedGroup<Integer> group = awaitLeader(openGroup());
    group.append(ListStateMachine.createCommand(VALUE_COUNT, 150)).join();
    group.writeCheckpoint().join();
    group.close().join();
    restoreFirstSegment();

    assertAppendsAfterReopening(VALUE_COUNT + 1);
  }

  @Test
  void dropsALogWhoseTermDiffersFromTheCheckpoint() throws IOException {
    ReplicatedGroup<Integer> group = awaitLeader(openGroup());
    group.writeCheckpoint().join();
    group.close().join();
    restoreFirstSegment();
    group = awaitLeader(openGroup());
    for (int value = 100; value < 110; value++) {
      group.append(ListStateMachine.createCommand(value, 150)).join();
    }
    group.close().join();

    // Entries that are known to be committed are never dropped.
    assertThatThrownBy(() -> assertAppendsAfterReopening(VALUE_COUNT))
        .hasCauseInstanceOf(CorruptLogException.class);
    service.getDurableIndexes().removeIndex(new GroupId("list"));
    assertAppendsAfterReopening(VALUE_COUNT);
    assertAppendsAfterReopening(VALUE_COUNT + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "log and checkpoint", "checkpoint"})
  void restoresADamagedConfigurationFile(String source) throws IOException {
    if (source.contains("checkpoint")) {
      ReplicatedGroup<Integer> group = awaitLeader(openGroup());
      group.writeCheckpoint().join();
      group.close().join();
    }
    if (!source.contains("log")) {
      deleteSegments();
    }
    Path file = segment.resolveSibling("raft-meta.conf");
    Files.writeString(
        file,
        Files.readString(file, ISO_8859_1)
            .replace(new NodeId(0).toString(), new NodeId(1).toString()),
        ISO_8859_1);

    assertAppendsAfterReopening(VALUE_COUNT);
  }

  @Test
  void failedStartsRetainNoWriteBuffer() throws IOException {
    // The checksums are valid, but Ratis refuses the repeated index while it loads the log.
    Files.write(
        segment,
        Arrays.copyOfRange(content, lastRecordOffset, content.length),
        StandardOpenOption.APPEND);
    long initialBytes = measureDirectBytes();

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(this::openGroup).hasStackTraceContaining("loadLogSegments");
    }

    environment.waitUntil(
        () -> measureDirectBytes() - initialBytes < RatisProperties.WRITE_BUFFER_BYTES);
  }

  private static long measureDirectBytes() {
    System.gc();
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }

  private void assertAppendsAfterReopening(int valueCount) {
    byte[] checkpointState =
        new ListStateMachine(host.directory().resolve("state"), host.fileExecutor())
            .getRecoveredGroupState();
    ReplicatedGroup<Integer> group =
        awaitLeader(openGroup(List.of(new NodeId(0)), checkpointState));
    group.append(ListStateMachine.createCommand(valueCount, 150)).join();
    group.close().join();
    assertThat(stateMachine.getPublishedValues()).hasSize(valueCount + 1);
  }

  private ReplicatedGroup<Integer> awaitLeader(ReplicatedGroup<Integer> group) {
    environment.waitUntil(() -> group.getStatus().isLeader());
    return group;
  }

  private void restoreFirstSegment() throws IOException {
    deleteSegments();
    Files.write(segment, content);
  }

  /** Also removes what would show that entries are missing. */
  private void deleteSegments() throws IOException {
    for (RatisSegment stored : RatisSegment.listSegments(logDirectory)) {
      Files.delete(stored.file());
    }
    service.getDurableIndexes().removeIndex(new GroupId("list"));
    Files.deleteIfExists(logDirectory.resolve("acknowledged-index"));
  }

  private void zeroFrom(int offset) throws IOException {
    Files.write(segment, Arrays.copyOf(Arrays.copyOf(content, offset), content.length + 100));
  }

  private ReplicatedGroup<Integer> openGroup() {
    return openGroup(List.of(new NodeId(0)));
  }

  private ReplicatedGroup<Integer> openGroup(List<NodeId> foundingVoters) {
    return openGroup(foundingVoters, null);
  }

  private ReplicatedGroup<Integer> openGroup(List<NodeId> foundingVoters, byte[] checkpointState) {
    stateMachine = new ListStateMachine(host.directory().resolve("state"), host.fileExecutor());
    GroupConfig config =
        new GroupConfig(
            new GroupId("list"),
            host.directory().resolve("group"),
            foundingVoters,
            checkpointState);
    return service.openGroup(config, stateMachine, host.groupExecutor()).join();
  }
}
