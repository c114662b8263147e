package com.kavra.search.cluster.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.replication.files.UnreadableLogException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ShardDirectoryTest {
  /** A link to itself cannot be examined, like a file on a disk that returns EIO. */
  @Test
  void unreadableQuarantineMarkerDoesNotCountAsAbsent(@TempDir Path root) throws IOException {
    ShardDirectory directory = new ShardDirectory(root);
    assertThat(directory.mayHoldUniqueData()).isFalse();
    Files.createSymbolicLink(root.resolve("quarantined"), root.resolve("quarantined"));

    assertThatThrownBy(directory::prepareForOpen).hasCauseInstanceOf(UnreadableLogException.class);
    assertThat(directory.mayHoldUniqueData()).isTrue();
  }
}
