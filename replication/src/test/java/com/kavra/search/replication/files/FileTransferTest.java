package com.kavra.search.replication.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.simulated.SimulatedMachine;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.testing.FaultyDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FileTransferTest {
  private static final NodeId SOURCE = new NodeId(1);
  private static final NodeId TARGET = new NodeId(2);
  private static final NodeId RELAY = new NodeId(3);
  private static final int CHUNK_COUNT = 22;
  private static final int BYTES_PER_SECOND = FileMessages.CHUNK_BYTES;
  private static final int LARGE_FILE_BYTES = 20 * FileMessages.CHUNK_BYTES + 5;
  private static final List<String> FILE_NAMES = List.of("empty", "nested/large", "small");

  private final Simulator simulator = new Simulator(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulator);
  private final SimulatedMachine sourceMachine = new SimulatedMachine(simulator, network, "source");
  private final SimulatedMachine targetMachine = new SimulatedMachine(simulator, network, "target");
  private final Path sourceDirectory = sourceMachine.getDataDirectory();
  private final Path targetDirectory = targetMachine.getDataDirectory();
  private final FileTransfer source = startTransfer(sourceMachine, SOURCE);
  private final FileTransfer target = startTransfer(targetMachine, TARGET);
  private final SimulatedMachine relayMachine = new SimulatedMachine(simulator, network, "relay");
  private final FileTransfer relay = startTransfer(relayMachine, RELAY);
  private final AtomicInteger releaseCount = new AtomicInteger();

  private final AtomicInteger sourceReadCount = new AtomicInteger();

  @BeforeEach
  void countSourceReads() {
    network.addListener(
        message -> {
          if (message.typeName().equals("files.read")) {
            sourceReadCount.incrementAndGet();
          }
        });
  }

  @BeforeEach
  void shareFiles() throws IOException {
    Files.createDirectories(sourceDirectory.resolve("nested"));
    int[] sizes = {0, LARGE_FILE_BYTES, 100};
    for (int i = 0; i < sizes.length; i++) {
      byte[] content = new byte[sizes[i]];
      simulator.getRandom().nextBytes(content);
      Files.write(sourceDirectory.resolve(FILE_NAMES.get(i)), content);
    }
    source.share("set", new FileSet(sourceDirectory, FILE_NAMES, releaseCount::incrementAndGet));
  }

  @Test
  void copiesEveryFileAtTheConfiguredRate() throws IOException {
    assertThat(measureDownload()).isBetween(Duration.ofSeconds(19), Duration.ofSeconds(21));
    assertDirectoriesEqual();
  }

  @Test
  void nodesThatShareADiskShareTheRate() {
    target.shareRateLimit(2);

    assertThat(measureDownload()).isBetween(Duration.ofSeconds(38), Duration.ofSeconds(42));
  }

  @Test
  void concurrentCopiesReadMostChunksFromTheSourceOnce() throws IOException {
    FileDownload relayed = relay.download(SOURCE, "set", relayMachine.getDataDirectory());

    assertThat(measureDownload()).isLessThan(Duration.ofSeconds(23));
    simulator.waitFor(relayed.getCompletion());
    // The first node requests four chunks before it learns of the second.
    assertThat(sourceReadCount).hasValueBetween(CHUNK_COUNT, CHUNK_COUNT + 4);
    assertDirectoriesEqual();
  }

  @Test
  void relayServesFilesThatItsOwnerHasRenamed() throws IOException {
    Path relayDirectory = relayMachine.getDataDirectory().resolve("partial");
    simulator.waitFor(relay.download(SOURCE, "set", relayDirectory).getCompletion());
    Files.move(relayDirectory, relayDirectory.resolveSibling("complete"));

    simulator.waitFor(target.download(SOURCE, "set", targetDirectory).getCompletion());

    assertThat(sourceReadCount).hasValueLessThan(2 * CHUNK_COUNT);
    assertDirectoriesEqual();
  }

  @Test
  void continuesFromTheSourceWhenTheRelayFails() throws IOException {
    FileDownload relayed = relay.download(SOURCE, "set", relayMachine.getDataDirectory());
    FileDownload download = target.download(SOURCE, "set", targetDirectory);
    simulator.runFor(Duration.ofSeconds(8));
    relayed.cancel();

    simulator.waitFor(download.getCompletion());
    assertDirectoriesEqual();
  }

  @Test
  void ignoresARelayWhoseCopyIsDamaged() throws IOException {
    Path relayDirectory = relayMachine.getDataDirectory();
    simulator.waitFor(relay.download(SOURCE, "set", relayDirectory).getCompletion());
    Files.write(relayDirectory.resolve("nested/large"), new byte[LARGE_FILE_BYTES]);

    measureDownload();

    assertDirectoriesEqual();
  }

  @Test
  void retriesLostMessages() throws IOException {
    network.setLossProbability(0.05);
    measureDownload();
    assertDirectoriesEqual();
  }

  @Test
  void resumesAfterACancelledCopy() throws IOException {
    FileDownload first = target.download(SOURCE, "set", targetDirectory);
    simulator.runFor(Duration.ofSeconds(12));
    first.cancel();
    assertThatThrownBy(() -> simulator.waitFor(first.getCompletion()))
        .isInstanceOf(CancellationException.class);
    assertThat(first.getCopiedBytes()).isBetween(1L, first.getTotalBytes() - 1);

    assertThat(measureDownload()).isLessThan(Duration.ofSeconds(7));
    assertDirectoriesEqual();
  }

  @Test
  void repairsDamagedLongerAndExtraFiles() throws IOException {
    measureDownload();
    byte[] content = Files.readAllBytes(targetDirectory.resolve("nested/large"));
    content[LARGE_FILE_BYTES / 2] ^= 1;
    Files.write(targetDirectory.resolve("nested/large"), content);
    Files.write(targetDirectory.resolve("small"), new byte[500]);
    Files.write(targetDirectory.resolve("extra"), new byte[5]);

    assertThat(measureDownload()).isLessThan(Duration.ofSeconds(2));
    assertDirectoriesEqual();
    assertThat(targetDirectory.resolve("extra")).doesNotExist();
  }

  @Test
  void copyThatResumesAfterAFailedSyncSurvivesAPowerLoss(@TempDir Path directory)
      throws IOException {
    FaultyDisk disk = new FaultyDisk(directory);
    disk.failNextSync(path -> path.endsWith("large"));
    FileDownload first = target.download(SOURCE, "set", disk.getRoot());
    assertThatThrownBy(() -> simulator.waitFor(first.getCompletion()))
        .hasMessageContaining("injected");

    simulator.waitFor(target.download(SOURCE, "set", disk.getRoot()).getCompletion());
    disk.losePower();

    assertThat(
            Files.mismatch(
                sourceDirectory.resolve("nested/large"), directory.resolve("nested/large")))
        .isEqualTo(-1);
  }

  @Test
  void refusesACopyThatWouldFillTheDisk() {
    SimulatedMachine smallMachine =
        new SimulatedMachine(simulator, network, "small", LARGE_FILE_BYTES);

    FileDownload download = target.download(SOURCE, "set", smallMachine.getDataDirectory());

    assertThatThrownBy(() -> simulator.waitFor(download.getCompletion()))
        .hasCauseInstanceOf(InsufficientSpaceException.class);
    assertThat(download.getCopiedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheCopyOfACheckpointBorrowsSpace(boolean isCheckpoint) {
    Path directory =
        new SimulatedMachine(simulator, network, "small", LARGE_FILE_BYTES * 3L / 2)
            .getDataDirectory();
    target.setSpaceLender((missingBytes, _) -> missingBytes < LARGE_FILE_BYTES);

    FileDownload download =
        isCheckpoint
            ? target.download(SOURCE, "set", directory)
            : target.downloadLeavingReserve(
                SOURCE, "set", directory, /* unflushedBytes= */ 0, /* reservedBytes= */ () -> 0);
    simulator.waitUntil(download.getCompletion()::isDone);

    assertThat(download.getCompletion().isCompletedExceptionally()).isNotEqualTo(isCheckpoint);
  }

  @Test
  void refusesTheSecondOfTwoCopiesThatFitOnlySingly() {
    Path directory =
        new SimulatedMachine(simulator, network, "small", LARGE_FILE_BYTES * 5L / 2)
            .getDataDirectory();
    FileDownload first = target.download(SOURCE, "set", directory.resolve("first"));
    simulator.waitUntil(() -> first.getTotalBytes() > 0);
    FileDownload second = target.download(SOURCE, "set", directory.resolve("second"));

    assertThatThrownBy(() -> simulator.waitFor(second.getCompletion()))
        .hasCauseInstanceOf(InsufficientSpaceException.class);
    simulator.waitFor(first.getCompletion());
  }

  /** The copy leaves 1.25 times the reserve, and the source's files then free as much again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesOfALocalSourceCountTowardTheMarginOfACopy(boolean isSourceLocal) {
    long reserveBytes = LARGE_FILE_BYTES;
    SimulatedMachine machine =
        new SimulatedMachine(simulator, network, "small", LARGE_FILE_BYTES + reserveBytes * 5 / 4);
    NodeId node = new NodeId(4);
    FileTransfer transfer = startTransfer(machine, node, reserveBytes);
    transfer.share("set", new FileSet(sourceDirectory, FILE_NAMES, () -> {}));

    CompletableFuture<?> completion =
        transfer
            .downloadLeavingReserve(
                isSourceLocal ? node : SOURCE,
                "set",
                machine.getDataDirectory(),
                /* unflushedBytes= */ 0,
                /* reservedBytes= */ () -> 0)
            .getCompletion();

    if (isSourceLocal) {
      simulator.waitFor(completion);
    } else {
      assertThatThrownBy(() -> simulator.waitFor(completion))
          .hasCauseInstanceOf(InsufficientSpaceException.class);
    }
  }

  @Test
  void failsAndReleasesWhenTheSetIsNoLongerShared() {
    FileDownload download = target.download(SOURCE, "set", targetDirectory);
    simulator.runFor(Duration.ofSeconds(2));
    source.unshare("set");
    source.unshare("set");

    assertThatThrownBy(() -> simulator.waitFor(download.getCompletion()))
        .hasMessageContaining("does not share file set [set]");
    assertThat(releaseCount).hasValue(1);
  }

  @Test
  void refusesAFileNameOutsideTheDirectory() {
    source.share(
        "outside", new FileSet(sourceDirectory.resolve("nested"), List.of("../small"), () -> {}));
    FileDownload download = target.download(SOURCE, "outside", targetDirectory.resolve("inner"));

    assertThatThrownBy(() -> simulator.waitFor(download.getCompletion()))
        .hasMessageContaining("outside the download directory");
    assertThat(targetDirectory.resolve("small")).doesNotExist();
  }

  private FileTransfer startTransfer(SimulatedMachine machine, NodeId node) {
    return startTransfer(machine, node, /* diskReserveBytes= */ 0);
  }

  private FileTransfer startTransfer(SimulatedMachine machine, NodeId node, long diskReserveBytes) {
    SimulatedMachine.Boot boot = machine.boot(node);
    boot.transport().setAddress(SOURCE, SimulatedNetwork.getAddress("source"));
    boot.transport().setAddress(RELAY, SimulatedNetwork.getAddress("relay"));
    boot.transport().setAddress(TARGET, SimulatedNetwork.getAddress("target"));
    return new FileTransfer(
        boot.transport(),
        boot.process().createSerialExecutor(),
        boot.process().getFileExecutor(),
        BYTES_PER_SECOND,
        diskReserveBytes);
  }

  private Duration measureDownload() {
    long startNanos = simulator.getNowNanos();
    simulator.waitFor(target.download(SOURCE, "set", targetDirectory).getCompletion());
    return Duration.ofNanos(simulator.getNowNanos() - startNanos);
  }

  private void assertDirectoriesEqual() throws IOException {
    for (String name : FILE_NAMES) {
      assertThat(Files.mismatch(sourceDirectory.resolve(name), targetDirectory.resolve(name)))
          .as("the first differing byte of %s", name)
          .isEqualTo(-1);
    }
  }
}
