package com.kavra.search.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.kavra.search.cli.local.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node can lead a shard before it opens its HTTP port, so it must stop gracefully then too. */
final class StopDuringWarmUpIT {
  @Test
  void sigtermStopsTheNodeGracefully(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 2)) {
      cluster
          .getClient(1)
          .put("/listings", "{\"settings\": {\"number_of_replicas\": 1}}")
          .requireSuccess();
      cluster.waitUntilGreen();
      LocalNode node = cluster.getNode(1);
      node.kill();
      // The warm-up waits for this peer's sample of searches.
      cluster.sendSignal(0, "STOP");
      Process process = cluster.getLocalCluster().launchNode(node, List.of());
      HostAndPort address = HostAndPort.fromString(node.getTransportAddress());
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .untilAsserted(
              () -> new Socket(InetAddress.getLoopbackAddress(), address.getPort()).close());

      process.destroy();
      cluster.sendSignal(0, "CONT");

      assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(2));
      assertThat(node.getLogFile()).content().contains("Stopping node");
    }
  }
}
