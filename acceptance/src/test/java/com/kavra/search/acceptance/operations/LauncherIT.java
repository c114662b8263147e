package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalCluster;
import com.kavra.search.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LauncherIT {
  @Test
  void removesADeadNodeThatHasLeftTheClusterMap(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        TestCluster.start(directory, 4, Map.of("cluster.repair_delay", "2s"))) {
      LocalCluster launcher = cluster.getLocalCluster();
      LocalNode node = cluster.getNode(3);
      node.kill();
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () ->
                  launcher
                      .fetchStatus()
                      .filter(status -> status.get("nodes").size() == 3)
                      .isPresent());

      launcher.remove(List.of(node));

      assertThat(node.directory()).doesNotExist();
    }
  }

  @Test
  void startReturnsIfOneOfThreeNodesIsDrained(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      LocalCluster launcher = cluster.getLocalCluster();
      cluster.getClient(0).post("/_kavra/nodes/node-2/drain", "").requireSuccess();
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () ->
                  launcher
                      .fetchStatus()
                      .filter(status -> status.get("metadata_voters").size() == 2)
                      .isPresent());

      assertTimeoutPreemptively(Duration.ofSeconds(45), () -> launcher.start(3));
    }
  }
}
