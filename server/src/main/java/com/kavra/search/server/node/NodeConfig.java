package com.kavra.search.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.cluster.controller.context.ControllerSettings;
import com.kavra.search.cluster.membership.NodeDescription;
import com.kavra.search.cluster.node.NodeSettings;
import com.kavra.search.cluster.search.WaveSettings;
import com.kavra.search.cluster.shard.ShardSettings;
import com.kavra.search.cluster.write.WriteSettings;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.scheduler.SchedulerConfig;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The validated configuration of one node process. docs/reference/configuration.md has the keys.
 *
 * @param bootstrap whether to found a new cluster if the data directory is empty
 * @param stopDelay how long a stopping node fails readiness probes while it still serves requests
 * @param isStopDelayConfigured false for the default delay, which applies only after a recent probe
 * @param allowsUnicodeChange whether to accept data and peers with another {@link
 *     AnalysisFingerprint}. It lets a cluster roll to a new JDK release, and is off because
 *     documents with newly assigned characters then need reindexing. See
 *     journal/feature-versions.md.
 * @param remoteReindexAllowlist the only hosts from which {@code _reindex} may read
 */
public record NodeConfig(
    Path dataDirectory,
    String bindHost,
    boolean bootstrap,
    Duration stopDelay,
    boolean isStopDelayConfigured,
    boolean allowsUnicodeChange,
    List<InetSocketAddress> remoteReindexAllowlist,
    SecurityConfig security,
    SchedulerConfig scheduler,
    EngineSettings engine,
    NodeSettings settings) {
  private static final int DEFAULT_HTTP_PORT = 9200;
  private static final int TRANSPORT_PORT_OFFSET = 1000;
  private static final Duration DEFAULT_STOP_DELAY = Duration.ofSeconds(5);
  private static final int MEBIBYTE = 1 << 20;
  private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  public NodeConfig {
    NodeDescription node = settings.node();
    checkArgument(
        NAME_SYNTAX.matcher(node.name()).matches(),
        "node.name must match %s, got [%s]",
        NAME_SYNTAX,
        node.name());
    checkArgument(
        NAME_SYNTAX.matcher(node.zone()).matches(),
        "node.zone must match %s, got [%s]",
        NAME_SYNTAX,
        node.zone());
    checkArgument(
        node.httpPort() != node.transportPort(),
        "http.port and transport.port are both %s",
        node.httpPort());
    checkArgument(
        resolveHost("network.host", bindHost).isLoopbackAddress()
            || security.directory() != null
            || security.trustedNetwork(),
        "network.host [%s] is not a loopback address: set security.directory to authenticate nodes and clients, or security.trusted_network=true to accept anyone who can connect",
        bindHost);
    checkArgument(
        !resolveHost("network.advertised_host", node.host()).isAnyLocalAddress(),
        "network.advertised_host must be an address that other nodes can connect to, got [%s]",
        node.host());
  }

  /**
   * Builds a configuration from property keys and values.
   *
   * @throws IllegalArgumentException naming the key, if one is unknown, missing or invalid
   */
  public static NodeConfig parse(Map<String, String> properties, boolean bootstrap) {
    PropertyReader reader = new PropertyReader(properties);
    String bindHost = reader.getString("network.host", "127.0.0.1");
    Path dataDirectory = Path.of(reader.getRequiredString("data.directory"));
    SecurityConfig security = SecurityConfig.read(reader);
    SchedulerConfig scheduler = readSchedulerConfig(reader);
    EngineSettings engine = readEngineSettings(reader);
    NodeSettings settings =
        new NodeSettings(
            readNodeDescription(reader, bindHost),
            reader.getAddresses("cluster.seeds"),
            reader.getList("path.repo").stream().map(Path::of).toList(),
            S3Config.readClients(reader),
            readControllerSettings(reader),
            readReplicationSettings(reader),
            ShardSettings.DEFAULT
                .withTombstoneRetention(
                    reader.getDuration(
                        "shard.tombstone_retention", ShardSettings.DEFAULT.tombstoneRetention()))
                .withComparisonInterval(
                    reader.getDuration(
                        "shard.comparison_interval", ShardSettings.DEFAULT.comparisonInterval()))
                .withAggregationMode(
                    reader.getEnum(
                        "shard.write_aggregation", ShardSettings.DEFAULT.aggregationMode())),
            WriteSettings.createForNode(
                Runtime.getRuntime().maxMemory(), Runtime.getRuntime().availableProcessors()),
            (reader.getBoolean("search.force_waves") ? WaveSettings.ALWAYS : WaveSettings.DEFAULT)
                .withForcedForwarding(reader.getBoolean("search.force_forwarding"))
                .withMaxFrameDelay(
                    reader.getDuration(
                        "search.max_batching_delay", WaveSettings.DEFAULT.maxFrameDelay())));
    String logType = reader.getString("replication.log", "builtin");
    checkArgument(
        logType.equalsIgnoreCase("builtin"),
        "replication.log must be [builtin], got [%s]. To migrate a cluster from [ratis], stop all its nodes, then remove the key and start them. This cannot be undone.",
        logType);
    Duration stopDelay = reader.getDuration("http.stop_delay", DEFAULT_STOP_DELAY);
    boolean allowsUnicodeChange = reader.getBoolean("analysis.allow_unicode_change");
    List<InetSocketAddress> remoteReindexAllowlist =
        reader.getAddresses("reindex.remote.allowlist");
    reader.rejectUnreadKeys();
    return new NodeConfig(
        dataDirectory,
        bindHost,
        bootstrap,
        stopDelay,
        properties.containsKey("http.stop_delay"),
        allowsUnicodeChange,
        remoteReindexAllowlist,
        security,
        scheduler,
        engine,
        settings);
  }

  public NodeDescription getNode() {
    return settings.node();
  }

  private static NodeDescription readNodeDescription(PropertyReader reader, String bindHost) {
    int httpPort = reader.getPort("http.port", DEFAULT_HTTP_PORT);
    return new NodeDescription(
        reader.getRequiredString("node.name"),
        reader.getString("node.zone", "default"),
        reader.getString("network.advertised_host", bindHost),
        httpPort,
        reader.getPort("transport.port", httpPort + TRANSPORT_PORT_OFFSET));
  }

  private static ControllerSettings readControllerSettings(PropertyReader reader) {
    ControllerSettings defaults = ControllerSettings.DEFAULT;
    return new ControllerSettings(
        reader.getDuration("cluster.repair_delay", defaults.repairDelay()),
        reader.getDuration("cluster.rebalance_delay", defaults.rebalanceDelay()),
        reader.getDuration("cluster.capacity_window", defaults.capacityWindow()),
        reader.getPositiveInt("cluster.max_moves_per_node", defaults.maxMovesPerNode()),
        reader.getPositiveInt("cluster.max_moves_per_host", defaults.maxMovesPerHost()),
        defaults.minFeatureVersion());
  }

  private static ReplicationSettings readReplicationSettings(PropertyReader reader) {
    ReplicationSettings defaults = ReplicationSettings.DEFAULT;
    long copyRate =
        reader.getPositiveInt(
            "replication.copy_mb_per_second", (int) (defaults.fileCopyBytesPerSecond() / MEBIBYTE));
    return defaults
        .withFileCopyBytesPerSecond(copyRate * MEBIBYTE)
        .withReadBarrierMode(
            reader.getEnum("replication.read_barrier", defaults.readBarrierMode()));
  }

  private static SchedulerConfig readSchedulerConfig(PropertyReader reader) {
    SchedulerConfig defaults = SchedulerConfig.createDefault();
    return new SchedulerConfig(
        reader.getPositiveInt("scheduler.workers", defaults.workerCount()),
        reader.getEnum("scheduler.expensive_work", defaults.expensiveWorkMode()));
  }

  private static EngineSettings readEngineSettings(PropertyReader reader) {
    EngineSettings defaults = EngineSettings.createDefault();
    long limitMebibytes =
        reader.getPositiveInt(
            "indexing.buffer_limit_mb", (int) (defaults.bufferLimitBytes() / MEBIBYTE));
    long heapMebibytes = Runtime.getRuntime().maxMemory() / MEBIBYTE;
    checkArgument(
        3 * limitMebibytes <= 2 * heapMebibytes,
        "indexing.buffer_limit_mb must be at most two thirds of the heap of %s MB, got %s",
        heapMebibytes,
        limitMebibytes);
    return defaults
        .withBufferLimitBytes(limitMebibytes * MEBIBYTE)
        .withMinClusteredDocumentCount(
            reader.getPositiveInt(
                "indexing.min_clustered_documents", defaults.minClusteredDocumentCount()));
  }

  private static InetAddress resolveHost(String key, String host) {
    try {
      return InetAddress.getAllByName(host)[0];
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("%s [%s] cannot be resolved".formatted(key, host), e);
    }
  }
}
