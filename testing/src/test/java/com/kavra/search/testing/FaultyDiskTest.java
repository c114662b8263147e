package com.kavra.search.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FaultyDiskTest {
  private FaultyDisk disk;
  private Path root;
  private Path file;

  @BeforeEach
  void createDisk(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("file"), "old");
    disk = new FaultyDisk(directory);
    root = disk.getRoot();
    file = root.resolve("file");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newFileNeedsASyncOfEveryNewAncestor(boolean isRootSynced) throws IOException {
    Path directory = Files.createDirectory(root.resolve("directory"));
    Path newFile = Files.writeString(directory.resolve("file"), "new");
    syncPath(newFile);
    syncPath(directory);

    losePower(isRootSynced);

    assertThat(Files.exists(newFile)).isEqualTo(isRootSynced);
  }

  @ParameterizedTest
  @CsvSource({"false, old", "true, new"})
  void replacementNeedsASyncOfTheDirectory(boolean isRootSynced, String expectedContent)
      throws IOException {
    Path temporaryFile = Files.writeString(root.resolve("file.tmp"), "new");
    syncPath(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);

    losePower(isRootSynced);

    assertThat(Files.readString(file)).isEqualTo(expectedContent);
  }

  @Test
  void deletedFileReturnsWithoutItsUnsyncedWrites() throws IOException {
    Files.writeString(file, "new and longer", StandardOpenOption.WRITE);
    Files.delete(file);

    disk.losePower();

    assertThat(Files.readString(file)).isEqualTo("old");
  }

  @Test
  void syncOfTheTargetDirectoryCompletesARename() throws IOException {
    Path directory = Files.createDirectory(root.resolve("directory"));
    syncPath(root);
    Path movedFile = Files.move(file, directory.resolve("file"));
    syncPath(directory);

    disk.losePower();

    assertThat(Files.exists(file)).isFalse();
    assertThat(Files.readString(movedFile)).isEqualTo("old");
  }

  private void losePower(boolean isRootSynced) throws IOException {
    if (isRootSynced) {
      syncPath(root);
    }
    disk.losePower();
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
