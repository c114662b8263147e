package com.kavra.search.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.GroupConfig;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReadBarrierException;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.ReplicationSettings.ReadBarrierMode;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.group.ListStateMachine;
import com.kavra.search.replication.group.ReplicationService;
import com.kavra.search.replication.log.LogEnvironment.Host;
import com.kavra.search.scheduler.memory.HeapAccounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What every {@link ReplicatedLog} must do, observed through the group that runs on it. */
@Execution(ExecutionMode.CONCURRENT)
abstract class LogContract {
  private static final List<NodeId> FOUNDERS = getIds(0, 1, 2);
  private static final int LARGE_COMMAND_BYTES = 1 << 20;

  /** The read index barrier makes every read a test of the log's own read index. */
  private static final ReplicationSettings SETTINGS =
      new ReplicationSettings(
          Long.MAX_VALUE, Long.MAX_VALUE, 0, ReadBarrierMode.READ_INDEX, Duration.ZERO, 1L << 30);

  private record Member(
      int number, Host host, ListStateMachine stateMachine, ReplicatedGroup<Integer> group) {}

  private final Map<Integer, Member> members = new TreeMap<>();
  private LogEnvironment environment;
  private long nextValue;

  abstract LogEnvironment createEnvironment(Path directory);

  @BeforeEach
  void startFounders(@TempDir Path directory) {
    environment = createEnvironment(directory);
    IntStream.of(2, 1, 0).forEach(this::startMember);
  }

  @AfterEach
  void closeEnvironment() {
    stopAllMembers();
    environment.close();
  }

  @Test
  void appliesTheSameCommandsInOrderOnEveryMember() {
    appendValues(200, 10);
    appendValues(1, ReplicatedGroup.MAX_COMMAND_BYTES - 64);
    waitUntilAllHaveEveryValue();
  }

  @Test
  void refusesOnAFollowerAndNamesTheLeader() {
    appendValues(1, 10);
    waitUntilAllHaveEveryValue();
    Member leader = waitForLeader();

    assertThat(getFailure(findFollower().group.append(new byte[1])))
        .isInstanceOfSatisfying(
            RefusedException.class,
            e -> assertThat(e.getLeaderHint()).isEqualTo(new NodeId(leader.number)));
  }

  @Test
  void givesEveryMemberAReadIndexThatCoversAcknowledgedCommands() {
    environment.waitUntil(
        () -> members.values().stream().allMatch(it -> it.group.getStatus().isRecovered()));
    for (Member member : members.values()) {
      appendValues(5, 10);
      waitFor(member.group.awaitReadBarrier());
      assertThat(member.stateMachine.getPublishedValues()).isEqualTo(getAllValues());
    }
  }

  @Test
  void neitherConfirmsAReadNorAppendsWithoutAMajority() {
    appendValues(1, 10);
    Member leader = waitForLeader();
    environment.waitUntil(() -> leader.group.getStatus().isRecovered());
    waitFor(leader.group.awaitReadBarrier());
    stopMember(findFollower());
    stopMember(findFollower());

    assertThat(getFailure(leader.group.awaitReadBarrier()))
        .isInstanceOf(ReadBarrierException.class);
    environment.waitUntil(() -> !leader.group.getStatus().isLeader());
    assertThat(getFailure(leader.group.append(new byte[1]))).isInstanceOf(RefusedException.class);
  }

  @Test
  void continuesUnderANewLeaderAndUpdatesTheOldOne() {
    appendValues(20, 10);
    Member oldLeader = waitForLeader();
    stopMember(oldLeader);
    appendValues(20, 10);
    startMember(oldLeader.number);
    waitUntilAllHaveEveryValue();
  }

  @Test
  void recoversFromCheckpointAndLogAfterEveryMemberStopped() {
    appendValues(20, 10);
    waitFor(waitForLeader().group.writeCheckpoint());
    appendValues(20, 10);
    stopAllMembers();
    IntStream.range(0, 3).forEach(this::startMember);
    appendValues(1, 10);
    waitUntilAllHaveEveryValue();
  }

  @Test
  void installsACheckpointOnAMemberThatMissedTruncatedEntries() {
    appendValues(1, 10);
    Member absent = findFollower();
    stopMember(absent);
    appendAndTruncate();

    Member returned = startMember(absent.number);
    appendValues(5, 10);
    waitUntilAllHaveEveryValue();
    assertThat(returned.stateMachine.getInstallCount()).isPositive();
  }

  @Test
  void replacesTheLeaderWithANewVoter() {
    appendAndTruncate();
    Member oldLeader = waitForLeader();
    startMember(3);
    List<NodeId> newVoters = new ArrayList<>(getIds(0, 1, 2, 3));
    newVoters.remove(new NodeId(oldLeader.number));

    environment.waitUntil(
        () -> getFailure(waitForLeader().group.changeVoters(1, newVoters)) == null);

    stopMember(oldLeader);
    stopMember(members.values().iterator().next());
    appendValues(5, 10);
    waitUntilAllHaveEveryValue();
    assertThat(members.get(3).group.getStatus().voters()).isEqualTo(newVoters);

    stopMember(members.get(3));
    startMember(3);
    waitUntilAllHaveEveryValue();
  }

  @Test
  void countsNoJoinerAsTheVoterThatItsNodeOnceWas() throws IOException {
    appendValues(5, 10);
    Member leader = waitForLeader();
    Member emptied = findFollower();
    stopMember(emptied);
    Member other = findFollower();
    DurableFiles.deleteRecursively(emptied.host.directory());
    startMember(emptied.number, List.of());
    stopMember(other);

    assertThat(getFailure(leader.group.append(ListStateMachine.createCommand(5, 10)))).isNotNull();
  }

  @Test
  void givesUpASilentJoinerWhileCommandsAreAppended() {
    appendValues(1, 10);

    CompletableFuture<List<NodeId>> change =
        waitForLeader().group.changeVoters(1, getIds(0, 1, 2, 3));
    environment.waitUntil(
        () -> {
          appendValues(1, 10);
          return change.isDone();
        });

    assertThat(change).isCompletedExceptionally();
    assertThat(waitFor(waitForLeader().group.changeVoters(1, FOUNDERS))).isEqualTo(FOUNDERS);
  }

  @Test
  void suppliesACheckpointForATruncatedLogWithoutALeader() throws IOException {
    appendValues(20, LARGE_COMMAND_BYTES);
    appendValues(3, LARGE_COMMAND_BYTES);
    appendValues(10, 10);
    waitUntilAllHaveEveryValue();
    waitFor(members.get(0).group.writeCheckpoint());
    appendValues(1, 10);
    waitUntilAllHaveEveryValue();
    stopAllMembers();
    startMember(1);
    Host host = environment.startHost(0);
    ReplicationService service = createService(host);
    DurableFiles.deleteRecursively(host.directory().resolve("state"));
    ListStateMachine restored =
        new ListStateMachine(host.directory().resolve("state"), host.fileExecutor());

    environment.waitUntil(
        () ->
            getFailure(
                    service.restoreCheckpoint(
                        new GroupId("list"),
                        host.directory().resolve("group"),
                        getIds(1),
                        restored,
                        host.groupExecutor()))
                == null);

    host.stop().run();
  }

  @Test
  void transfersLeadership() {
    appendValues(5, 10);
    waitUntilAllHaveEveryValue();
    Member successor = findFollower();
    waitFor(waitForLeader().group.transferLeadership(new NodeId(successor.number)));
    assertThat(waitForLeader()).isSameAs(successor);
    appendValues(5, 10);
    waitUntilAllHaveEveryValue();
  }

  @Test
  void refusesToOpenALogWithADamagedEntry() throws IOException {
    appendValues(50, 1000);
    waitUntilAllHaveEveryValue();
    Member member = findFollower();
    stopMember(member);
    try (Stream<Path> files = Files.walk(member.host.directory().resolve("group"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] content = Files.readAllBytes(file);
        if (content.length > 2000) {
          content[1500] ^= 1;
          Files.write(file, content);
        }
      }
    }
    assertThatThrownBy(() -> startMember(member.number))
        .hasCauseInstanceOf(CorruptLogException.class);
  }

  @Test
  void refusesToOpenALogWhoseNewestFileIsShortenedOrMissing() throws IOException {
    // A follower gets the second run only after it has acknowledged the first.
    for (int run = 0; run < 2; run++) {
      appendValues(25, 1000);
      waitUntilAllHaveEveryValue();
    }
    List<Member> stoppedMembers = List.copyOf(members.values());
    stopAllMembers();

    for (Member member : stoppedMembers) {
      try (Stream<Path> files = Files.walk(member.host.directory().resolve("group"))) {
        for (Path file :
            files.filter(path -> path.toString().matches(".*(/log_[^/]*|\\.log)")).toList()) {
          if (member.number == 0) {
            Files.delete(file);
          } else {
            byte[] content = Files.readAllBytes(file);
            Files.write(file, Arrays.copyOf(content, Math.min(content.length, 2000)));
          }
        }
      }

      assertThatThrownBy(() -> startMember(member.number))
          .hasCauseInstanceOf(CorruptLogException.class);
    }
  }

  @Test
  void refusesToOpenWithACheckpointAndNoLog() throws IOException {
    appendValues(5, 10);
    Member member = waitForLeader();
    waitFor(member.group.writeCheckpoint());
    stopMember(member);
    DurableFiles.deleteRecursively(member.host.directory().resolve("group"));
    assertThatThrownBy(() -> startMember(member.number))
        .hasCauseInstanceOf(CorruptLogException.class);
  }

  /** The log of the damaged member ends with a committed import, and no leader exists. */
  final void assertSuppliesACheckpointThatIncludesTheLastEntry() throws IOException {
    appendValues(1, 10);
    waitUntilAllHaveEveryValue();
    stopAllMembers();
    startMember(1);
    Host host = environment.startHost(0);
    ReplicationService service = createService(host);
    service.getDurableIndexes().recordIndex(new GroupId("list"), Long.MAX_VALUE);
    DurableFiles.deleteRecursively(host.directory().resolve("state"));
    ListStateMachine restored =
        new ListStateMachine(host.directory().resolve("state"), host.fileExecutor());
    restored.requireFilesForCommands();

    // The peer applies the entry in the background after the first request.
    boolean isRestored =
        Stream.generate(
                () ->
                    service.restoreCheckpoint(
                        new GroupId("list"),
                        host.directory().resolve("group"),
                        getIds(1),
                        restored,
                        host.groupExecutor()))
            .limit(100)
            .anyMatch(attempt -> getFailure(attempt) == null);
    host.stop().run();

    assertThat(isRestored).isTrue();
  }

  private Member startMember(int number) {
    return startMember(number, number < FOUNDERS.size() ? FOUNDERS : List.of());
  }

  private Member startMember(int number, List<NodeId> foundingVoters) {
    Host host = environment.startHost(number);
    ListStateMachine stateMachine =
        new ListStateMachine(host.directory().resolve("state"), host.fileExecutor());
    GroupConfig config =
        new GroupConfig(
            new GroupId("list"),
            host.directory().resolve("group"),
            foundingVoters,
            stateMachine.getRecoveredGroupState());
    var opening = createService(host).openGroup(config, stateMachine, host.groupExecutor());
    if (getFailure(opening) != null) {
      host.stop().run();
    }
    members.put(number, new Member(number, host, stateMachine, opening.join()));
    return members.get(number);
  }

  private static ReplicationService createService(Host host) {
    return new ReplicationService(
        host.transport(),
        host.logFactory(),
        host.timerExecutor(),
        host.fileExecutor(),
        () -> 0,
        SETTINGS,
        HeapAccounts.createForProcess().appliedEntries);
  }

  private void stopAllMembers() {
    members.values().forEach(member -> member.group.close());
    List.copyOf(members.values()).forEach(this::stopMember);
  }

  private void stopMember(Member member) {
    waitFor(member.group.close());
    member.host.stop().run();
    members.remove(member.number);
  }

  private void appendValues(int count, int paddingBytes) {
    Member leader = waitForLeader();
    List<CompletableFuture<Integer>> results = new ArrayList<>();
    long firstValue = nextValue;
    for (int i = 0; i < count; i++) {
      results.add(leader.group.append(ListStateMachine.createCommand(nextValue++, paddingBytes)));
    }
    for (int i = 0; i < count; i++) {
      assertThat(waitFor(results.get(i)).longValue()).isEqualTo(firstValue + i);
    }
  }

  /** Fills several log files, so that every implementation has something to delete. */
  private void appendAndTruncate() {
    appendValues(20, LARGE_COMMAND_BYTES);
    waitUntilAllHaveEveryValue();
    members.values().forEach(member -> waitFor(member.group.writeCheckpoint()));
  }

  private Member waitForLeader() {
    environment.waitUntil(() -> findLeader().isPresent());
    return findLeader().orElseGet(this::waitForLeader);
  }

  private Optional<Member> findLeader() {
    return members.values().stream().filter(it -> it.group.getStatus().isLeader()).findFirst();
  }

  private Member findFollower() {
    Member leader = waitForLeader();
    return members.values().stream().filter(it -> it != leader).findFirst().orElseThrow();
  }

  private void waitUntilAllHaveEveryValue() {
    for (Member member : members.values()) {
      environment.waitUntil(() -> member.stateMachine.getPublishedCount() >= nextValue);
      assertThat(member.stateMachine.getPublishedValues()).isEqualTo(getAllValues());
    }
  }

  private List<Long> getAllValues() {
    return LongStream.range(0, nextValue).boxed().toList();
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    environment.waitUntil(future::isDone);
    return future.join();
  }

  /** Returns null if {@code future} succeeds. */
  private Throwable getFailure(CompletableFuture<?> future) {
    return waitFor(future.handle((_, e) -> e == null ? null : KavraException.unwrap(e)));
  }

  private static List<NodeId> getIds(int... numbers) {
    return Arrays.stream(numbers).mapToObj(NodeId::new).toList();
  }
}
