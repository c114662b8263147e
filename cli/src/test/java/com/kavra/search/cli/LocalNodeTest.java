package com.kavra.search.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cli.local.LocalClusterSettings;
import com.kavra.search.cli.local.LocalNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocalNodeTest {
  @Test
  void answersOfAnotherProcessDoNotMakeANodeReady(@TempDir Path directory) throws IOException {
    HttpServer otherNode =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("{\"process_id\":0}".getBytes(UTF_8));
              }
            });
    otherNode.start();
    try {
      LocalNode node = new LocalNode(0, directory, otherNode.getAddress().getPort());

      assertThatThrownBy(
              () -> node.waitUntilServing(Duration.ofMillis(200), ProcessHandle.current()))
          .hasMessageContaining("did not join");
    } finally {
      otherNode.stop(0);
    }
  }

  @Test
  void newNodeKeepsThePropertiesOfEarlierStarts() {
    var options = new ClusterCommand.StartOptions();
    options.nodeProperties = Map.of("node.zone", "b");
    var earlier =
        new LocalClusterSettings(
            9200, null, List.of(), Map.of("path.repo", "/backups", "node.zone", "a"));

    assertThat(options.override(earlier).nodeProperties())
        .isEqualTo(Map.of("path.repo", "/backups", "node.zone", "b"));
  }
}
