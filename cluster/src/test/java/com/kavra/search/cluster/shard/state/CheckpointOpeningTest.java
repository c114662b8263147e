package com.kavra.search.cluster.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CheckpointOpeningTest {
  @Test
  void unwritableEngineDirectoryIsNoDamageOfTheCheckpoint(@TempDir Path directory)
      throws IOException {
    try (TestShard source = new TestShard(directory, 0);
        TestShard target = new TestShard(directory, 1)) {
      source.writeCheckpoint();
      Path engineDirectory = directory.resolve("shard-1/engine");
      DurableFiles.deleteRecursively(engineDirectory);
      Files.createFile(engineDirectory);

      Throwable failure =
          catchThrowable(
              () -> target.installCheckpoint(directory.resolve("shard-0/checkpoints/1")));
      Files.delete(engineDirectory);

      assertThat(failure)
          .hasMessageContaining("UncheckedIOException")
          .hasMessageNotContaining("CorruptCheckpointException");
    }
  }
}
