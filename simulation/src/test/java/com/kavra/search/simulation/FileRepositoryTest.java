package com.kavra.search.simulation;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.snapshot.repository.BaseSnapshots;
import com.kavra.search.cluster.snapshot.repository.Repository;
import com.kavra.search.cluster.snapshot.repository.StallDetector;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The contract of a repository, in a directory. */
final class FileRepositoryTest extends RepositoryContract {
  @Override
  Repository openRepository() {
    return Repository.openDirectory(directory.resolve("repository"), new StallDetector());
  }

  @Test
  void uploadsOfOneJobReadAnEarlierSnapshotOnce() throws IOException {
    createSnapshot("a");
    repository.beginSnapshot("b", "name-b", CLUSTER_ID);
    BaseSnapshots baseSnapshots = new BaseSnapshots();
    uploadCheckpoint("b", baseSnapshots);
    try (Stream<Path> paths = Files.walk(directory.resolve("repository"))) {
      Files.write(
          paths.filter(path -> path.endsWith("a/content")).collect(onlyElement()), new byte[100]);
    }

    assertThat(uploadCheckpoint("b", baseSnapshots).streamFiles())
        .allMatch(file -> file.uploaderId().equals("a"))
        .hasSize(1);
    assertThat(uploadCheckpoint("b").streamFiles())
        .allMatch(file -> file.uploaderId().equals("b"))
        .hasSize(1);
  }

  @Test
  void openFileOfADeposedControllerDoesNotBecomeTheSnapshot() throws IOException {
    repository.beginSnapshot("a", "name-a", CLUSTER_ID);
    Path deposedAttempt =
        DurableFiles.listDirectory(directory.resolve("repository/kavra-pending/a")).getFirst();

    try (OutputStream openFile = Files.newOutputStream(deposedAttempt.resolve("content.tmp"))) {
      createSnapshot("a");
      openFile.write(new byte[100]);
    }

    assertRestorable("a");
  }
}
