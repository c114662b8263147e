package com.kavra.search.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  @Test
  void listensOnLoopbackByDefault() {
    NodeConfig config =
        parse(
            Map.of(
                "http.port",
                "9300",
                "cluster.seeds",
                "a:1, [::1]:2",
                "cluster.repair_delay",
                "2m"));

    assertThat(config.bindHost()).isEqualTo("127.0.0.1");
    assertThat(config.getNode().transportPort()).isEqualTo(10_300);
    assertThat(config.settings().seeds())
        .extracting(InetSocketAddress::getHostString)
        .containsExactly("a", "::1");
    assertThat(config.settings().controller().repairDelay()).isEqualTo(Duration.ofMinutes(2));
  }

  @ParameterizedTest
  @CsvSource({
    "network.host, 0.0.0.0, security.trusted_network",
    "network.advertised_host, 0.0.0.0, network.advertised_host",
    "security.https, true, security.directory",
    "security.https, yes, true or false",
    "http.port, 70000, at most 65535",
    "http.prot, 9200, unknown configuration keys [http.prot]",
    "cluster.seeds, localhost, host:port",
    "cluster.repair_delay, 60, a time value",
    "replication.read_barrier, none, leaderless",
    "indexing.buffer_limit_mb, 999999999, two thirds of the heap",
    "node.name, <b>, node.name must match",
    "node.name, '', node.name is required"
  })
  void rejectsInvalidValues(String key, String value, String expectedMessage) {
    assertThatThrownBy(() -> parse(Map.of(key, value)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void listensBeyondLoopbackOnATrustedNetwork() {
    NodeConfig config =
        parse(
            Map.of(
                "network.host",
                "0.0.0.0",
                "network.advertised_host",
                "127.0.0.1",
                "security.trusted_network",
                "true"));

    assertThat(config.bindHost()).isEqualTo("0.0.0.0");
  }

  @Test
  void emptyNodeNeedsSeedsOrBootstrap(@TempDir Path directory) {
    assertThatThrownBy(() -> KavraNode.start(parse(Map.of("data.directory", directory.toString()))))
        .hasMessageContaining("--bootstrap");
    assertThat(directory).isEmptyDirectory();
  }

  private static NodeConfig parse(Map<String, String> overrides) {
    Map<String, String> properties =
        new HashMap<>(Map.of("node.name", "node-0", "data.directory", "data"));
    properties.putAll(overrides);
    return NodeConfig.parse(properties, false);
  }
}
