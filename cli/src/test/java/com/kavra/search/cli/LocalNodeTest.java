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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LocalNodeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"process_id":0}              | did not join
          {"version":{"kavra":"0.2.0"}} | runs release 0.2.0
          """)
  void answersOfAnotherProcessOrReleaseDoNotMakeANodeReady(
      String responseBody, String expectedMessage, @TempDir Path directory) throws IOException {
    HttpServer otherNode =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(responseBody.getBytes(UTF_8));
              }
            });
    otherNode.start();
    try {
      LocalNode node = new LocalNode(0, directory, otherNode.getAddress().getPort());

      assertThatThrownBy(
              () -> node.waitUntilServing(Duration.ofMillis(200), ProcessHandle.current()))
          .hasMessageContaining(expectedMessage);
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
