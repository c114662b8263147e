package com.kavra.search.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.GroupId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.lucene.tests.mockfile.FilterFileSystemProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final NodeDescription NODE = new NodeDescription("node-0", "a", "localhost", 1, 2);
  private static final GroupId GROUP_ID = new GroupId("shard-3");

  private final RandomGenerator random = new SplittableRandom(1);
  @TempDir private Path root;

  @Test
  void foundsAClusterOnlyWhenAskedAndEmpty() throws IOException {
    assertThat(open(false).getInitialMap().getVersion()).isZero();
    assertThat(open(true).getInitialMap().getVersion()).isZero();
  }

  @Test
  void keepsItsIdentityAndMap() throws IOException {
    DataDirectory founder = open(true);
    DataDirectory reopened = open(true);

    assertThat(reopened.getNodeId()).isEqualTo(founder.getNodeId());
    assertThat(reopened.getInitialMap().getMetadataGroup().voters())
        .containsExactly(founder.getNodeId());
    assertThat(reopened.getInitialMap().getClusterId())
        .isEqualTo(founder.getInitialMap().getClusterId());
  }

  @Test
  void corruptMemberIsQuarantinedAndNeverFoundsAnotherCluster() throws IOException {
    DataDirectory founder = open(true);
    flipByte(root.resolve("member/membership"));

    DataDirectory reopened = open(true);

    assertThat(reopened.getNodeId()).isNotEqualTo(founder.getNodeId());
    assertThat(reopened.getInitialMap().getVersion()).isZero();
    assertThat(root.resolve("quarantine")).isDirectoryRecursivelyContaining("glob:**/membership");
  }

  /** A link to itself cannot be examined, like a file on a disk that returns EIO. */
  @ParameterizedTest
  @ValueSource(strings = {"invalid", "expelled"})
  void unreadableFileDoesNotCountAsAbsent(String fileName) throws IOException {
    open(true);
    Path file = root.resolve("member").resolve(fileName);
    Files.createSymbolicLink(file, file);

    assertThatThrownBy(() -> open(false)).hasMessageContaining("cannot read " + file);
  }

  @ParameterizedTest
  @ValueSource(strings = {"quarantined", "disputed"})
  void differingReplicaStaysInQuarantine(String markerName) throws IOException {
    DataDirectory directory = open(true);
    for (int i = 0; i < 3; i++) {
      directory.prepareGroupDirectory(GROUP_ID, /* isNew= */ true);
      Files.createFile(directory.getGroupDirectory(GROUP_ID).resolve(markerName));
      if (i < 2) {
        directory.quarantineOrDeleteGroup(GROUP_ID, directory.getInitialMap());
      }
    }
    directory.markInvalid("rolled back");

    open(false).deleteQuarantine(directory.getInitialMap());

    try (Stream<Path> paths = Files.walk(root)) {
      assertThat(paths.filter(path -> path.endsWith(markerName))).hasSize(3);
    }
  }

  @Test
  void invalidMemberSuppliesSeedsToItsSuccessor() throws IOException {
    DataDirectory founder = open(true);
    founder.markInvalid("rolled back");

    DataDirectory reopened = open(false);

    assertThat(reopened.getNodeId()).isNotEqualTo(founder.getNodeId());
    assertThat(reopened.readFormerPeerAddresses())
        .containsExactly(InetSocketAddress.createUnresolved("localhost", 2));
  }

  @Test
  void missingReplicaIsNotCreatedAgainAndKeepsTheIdentity() throws IOException {
    DataDirectory directory = open(true);
    directory.writeMembership(directory.getInitialMap(), List.of(GROUP_ID), List.of());

    DataDirectory reopened = open(false);

    assertThat(reopened.getNodeId()).isEqualTo(directory.getNodeId());
    assertThatThrownBy(() -> reopened.prepareGroupDirectory(GROUP_ID, /* isNew= */ false))
        .isInstanceOf(CorruptLogException.class);
  }

  @Test
  void tornEpochWriteFallsBackToThePreviousEpoch() throws IOException {
    DataDirectory directory = open(true);
    DiskHistory previous = DiskHistory.INITIAL.startBoot(5);
    directory.writeEpochs(new StoredEpochs(previous, List.of(), List.of()));
    directory.writeEpochs(new StoredEpochs(previous.advanceCounter(), List.of(), List.of()));
    assertThat(open(false).getInitialEpochs().history()).isEqualTo(previous.advanceCounter());

    flipByte(root.resolve("member/disk-epoch-0"));

    assertThat(open(false).getInitialEpochs().history()).isEqualTo(previous);
  }

  @Test
  void readErrorOfAnEpochFileStopsTheStartAndKeepsTheIdentity() throws IOException {
    NodeId nodeId = open(true).getNodeId();
    Path file = root.resolve("member/disk-epoch-0");
    Path hidden = Files.move(file, root.resolve("hidden"));
    Files.createDirectory(file);

    assertThatThrownBy(() -> open(false)).isInstanceOf(UncheckedIOException.class);

    Files.move(hidden, file, StandardCopyOption.REPLACE_EXISTING);
    assertThat(open(false).getNodeId()).isEqualTo(nodeId);
  }

  @Test
  void undeletableTrashStopsNeitherAStartNorALaterDeletion() throws IOException {
    Files.createDirectories(root.resolve("trash/member/undeletable"));
    Files.createDirectories(root.resolve("trash/shard-3/undeletable"));
    Path deletable = Files.createDirectories(root.resolve("trash/shard-4"));
    Path faultyRoot =
        new FilterFileSystemProvider("undeletable://", root.getFileSystem()) {
          @Override
          public boolean deleteIfExists(Path path) throws IOException {
            if (path.endsWith("undeletable")) {
              throw new AccessDeniedException(path.toString());
            }
            return super.deleteIfExists(path);
          }
        }.wrapPath(root);

    DataDirectory directory = DataDirectory.open(faultyRoot, NODE, /* bootstrap= */ true, random);
    directory.prepareGroupDirectory(GROUP_ID, /* isNew= */ true);
    directory.deleteGroup(GROUP_ID);

    assertThat(directory.listGroups()).isEmpty();
    assertThat(deletable).doesNotExist();
    assertThat(root.resolve("member/undeletable")).doesNotExist();
  }

  @Test
  void ignoresAStrayFileInTheQuarantine() throws IOException {
    open(true);
    Files.writeString(Files.createDirectory(root.resolve("quarantine")).resolve("notes.txt"), "");

    assertThat(open(false).readFormerNodeIds()).isEmpty();
  }

  private DataDirectory open(boolean bootstrap) throws IOException {
    return DataDirectory.open(root, NODE, bootstrap, random);
  }

  private static void flipByte(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[20] ^= 1;
    Files.write(file, content);
  }
}
