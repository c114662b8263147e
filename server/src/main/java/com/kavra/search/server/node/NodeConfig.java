package com.kavra.search.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.cluster.controller.ControllerSettings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The validated configuration of one node process. See docs/cluster.md for the keys.
 *
 * @param seeds transport addresses of nodes to ask when joining
 * @param bootstrap whether to found a new cluster if the data directory is empty
 */
public record NodeConfig(
    String name,
    String zone,
    Path dataDirectory,
    String bindHost,
    String advertisedHost,
    int httpPort,
    int transportPort,
    List<InetSocketAddress> seeds,
    boolean bootstrap,
    SecurityConfig security,
    ControllerSettings controller) {

  private static final int DEFAULT_HTTP_PORT = 9200;
  private static final int TRANSPORT_PORT_OFFSET = 1000;
  private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  public NodeConfig {
    checkArgument(
        NAME_SYNTAX.matcher(name).matches(),
        "node.name must match %s, got [%s]",
        NAME_SYNTAX,
        name);
    checkArgument(
        NAME_SYNTAX.matcher(zone).matches(),
        "node.zone must match %s, got [%s]",
        NAME_SYNTAX,
        zone);
    checkArgument(httpPort != transportPort, "http.port and transport.port are both %s", httpPort);
    checkArgument(
        resolveHost("network.host", bindHost).isLoopbackAddress()
            || security.directory() != null
            || security.trustedNetwork(),
        "network.host [%s] is not a loopback address: set security.directory to authenticate nodes and clients, or security.trusted_network=true to accept anyone who can connect",
        bindHost);
    checkArgument(
        !resolveHost("network.advertised_host", advertisedHost).isAnyLocalAddress(),
        "network.advertised_host must be an address that other nodes can connect to, got [%s]",
        advertisedHost);
    seeds = List.copyOf(seeds);
  }

  /**
   * Builds a configuration from property keys and values.
   *
   * @throws IllegalArgumentException naming the key, if one is unknown, missing or invalid
   */
  public static NodeConfig parse(Map<String, String> properties, boolean bootstrap) {
    PropertyReader reader = new PropertyReader(properties);
    String bindHost = reader.getString("network.host", "127.0.0.1");
    int httpPort = reader.getPort("http.port", DEFAULT_HTTP_PORT);
    String securityDirectory = reader.getString("security.directory", "");
    ControllerSettings defaults = ControllerSettings.DEFAULT;
    NodeConfig config =
        new NodeConfig(
            reader.getRequiredString("node.name"),
            reader.getString("node.zone", "default"),
            Path.of(reader.getRequiredString("data.directory")),
            bindHost,
            reader.getString("network.advertised_host", bindHost),
            httpPort,
            reader.getPort("transport.port", httpPort + TRANSPORT_PORT_OFFSET),
            reader.getAddresses("cluster.seeds"),
            bootstrap,
            new SecurityConfig(
                securityDirectory.isEmpty() ? null : Path.of(securityDirectory),
                reader.getBoolean("security.https"),
                reader.getBoolean("security.trusted_network")),
            new ControllerSettings(
                reader.getDuration("cluster.repair_delay", defaults.repairDelay()),
                reader.getDuration("cluster.rebalance_delay", defaults.rebalanceDelay()),
                reader.getPositiveInt("cluster.max_moves_per_node", defaults.maxMovesPerNode())));
    reader.rejectUnreadKeys();
    return config;
  }

  private static InetAddress resolveHost(String key, String host) {
    try {
      return InetAddress.getAllByName(host)[0];
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("%s [%s] cannot be resolved".formatted(key, host), e);
    }
  }
}
