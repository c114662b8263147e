package com.kavra.search.benchmark.node;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.kavra.search.benchmark.engine.EmbeddedShard;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.cluster.metadata.MapExchange;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.state.ShardDirectory;
import com.kavra.search.engine.storage.checkpoint.CheckpointReader;
import com.kavra.search.engine.storage.checkpoint.Manifest;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.scheduler.ThreadSerialExecutor;
import com.kavra.search.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.NIOFSDirectory;

/**
 * The three voters of one shard. The measured node holds the listings and leads. The two peers
 * store its log and answer its read barriers, but start empty and so need little memory and CPU.
 * Confined to one thread.
 */
final class ShardVoters {
  static final String SAFEPOINT_LOG_NAME = "safepoints.log";

  private static final String PEER_JAVA_OPTIONS = "-Xmx1g -XX:ActiveProcessorCount=2";
  private static final String INDEX_JSON =
      """
      {"settings":{"partitions_per_generation":%d,"partition_max_docs":2000000000,\
      "partition_max_bytes":"1024gb","number_of_shards":1,"number_of_replicas":2},"mappings":%s}""";
  private static final Duration MAP_TIMEOUT = Duration.ofSeconds(10);

  private final NodeProcess node;
  private final Transport transport;
  private final ThreadSerialExecutor executor = new ThreadSerialExecutor("leadership");

  /** Starts the processes in {@code directory}, and registers them with {@code closer}. */
  ShardVoters(NodeOptions options, Path directory, Transport transport, Closer closer)
      throws IOException {
    this.transport = transport;
    closer.register(executor::close);
    // The measured node founds the cluster, which therefore has the feature version of its build.
    node =
        closer.register(
            new NodeProcess(
                options.getPinnedLauncher(),
                directory.resolve("node"),
                options.basePort,
                options.getJavaOptions()
                    + " -Xlog:safepoint:file="
                    + SAFEPOINT_LOG_NAME
                    + "::filecount=0",
                options.getArguments("--bootstrap")));
    node.waitUntilReady();
    String seed =
        "--set=cluster.seeds=%s:%d"
            .formatted(NodeProcess.HOST, node.getTransportAddress().getPort());
    List<NodeProcess> peers = new ArrayList<>();
    for (int number = 1; number <= NodeOptions.PEER_COUNT; number++) {
      peers.add(
          closer.register(
              new NodeProcess(
                  options.getLauncher(),
                  directory.resolve("peer-" + number),
                  options.basePort + number * NodeProcess.PORT_COUNT,
                  PEER_JAVA_OPTIONS,
                  options.getArguments(seed))));
    }
    for (NodeProcess peer : peers) {
      peer.waitUntilReady();
    }
  }

  NodeProcess getNode() {
    return node;
  }

  /**
   * Creates the index, and restarts the measured node with the leaves of {@code checkpoint}.
   * Returns the duration of that start.
   */
  Duration createShard(Path checkpoint, int partitionCount) throws IOException {
    node.getClient()
        .fetchBody("PUT", "/listings", INDEX_JSON.formatted(partitionCount, Listing.MAPPINGS_JSON));
    waitUntilGreen();
    Path checkpoints = getCheckpointsDirectory();
    node.stopGracefully();
    replaceLeaves(DurableFiles.listDirectory(checkpoints).getLast(), checkpoint);
    Stopwatch stopwatch = Stopwatch.createStarted();
    node.startAgain();
    node.waitUntilReady();
    waitUntilGreen();
    Duration startDuration = stopwatch.elapsed();
    ClusterMap map = downloadMap();
    map.getNodes()
        .forEach(member -> transport.setAddress(member.id(), member.getTransportAddress()));
    transferLeadership().join();
    return startDuration;
  }

  /** Makes the measured node the leader, unless it is. */
  CompletableFuture<?> transferLeadership() {
    return MapExchange.downloadMap(transport, node.getTransportAddress(), MAP_TIMEOUT)
        .thenCompose(
            map ->
                new ShardClient(transport, new FixedMapSource(map), executor, new PhaseTimes())
                    .transferLeadership(getShard(map), getNodeId(map)));
  }

  /** Returns the cluster map with the measured node as the only replica of the shard. */
  ClusterMap createRoutingMap() {
    ClusterMap map = downloadMap();
    ShardInfo shard = getShard(map);
    return map.applyChanges(
        List.of(
            new MapChange.PutShard(
                shard.withMembership(shard.membership().withSoleVoter(getNodeId(map))))));
  }

  Path getCheckpointsDirectory() {
    GroupId groupId = ShardService.toGroupId(getShard(downloadMap()).id());
    return new ShardDirectory(
            node.getDirectory().resolve("data", "member", "groups", groupId.name()))
        .getCheckpointsDirectory();
  }

  private void waitUntilGreen() {
    node.getClient().fetchBody("GET", "/_cluster/health?wait_for_status=green&timeout=240s", "");
  }

  private ClusterMap downloadMap() {
    return MapExchange.downloadMap(transport, node.getTransportAddress(), MAP_TIMEOUT).join();
  }

  private NodeId getNodeId(ClusterMap map) {
    return map.findNodeByName(node.getName()).orElseThrow().id();
  }

  private static ShardInfo getShard(ClusterMap map) {
    return map.getShards().iterator().next();
  }

  /**
   * Links the files of {@code source} into the empty {@code target}, which keeps its log position
   * and metadata.
   */
  private static void replaceLeaves(Path target, Path source) throws IOException {
    Manifest manifest =
        CheckpointReader.readManifest(source)
            .withState(CheckpointReader.readManifest(target).state());
    // The load had no write budget, like the entries of release 0.1.0, after which the first update
    // of each document would read its source.
    manifest
        .partitions()
        .forEach(partition -> partition.clearUnindexedFieldState(EmbeddedShard.SCHEMA.mapping()));
    MoreFiles.deleteDirectoryContents(target, RecursiveDeleteOption.ALLOW_INSECURE);
    try (Directory directory = new NIOFSDirectory(target)) {
      manifest.write(directory);
    }
    for (Path file : DurableFiles.listDirectory(source)) {
      Path link = target.resolve(source.relativize(file));
      if (!Files.exists(link)) {
        Files.createLink(link, file);
      }
    }
  }
}
