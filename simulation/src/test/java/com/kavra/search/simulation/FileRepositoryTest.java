package com.kavra.search.simulation;

import com.kavra.search.cluster.snapshot.repository.Repository;
import com.kavra.search.cluster.snapshot.repository.StallDetector;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The contract of a repository, in a directory. */
final class FileRepositoryTest extends RepositoryContract {
  @Override
  Repository openRepository() {
    return Repository.openDirectory(directory.resolve("repository"), new StallDetector());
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
