package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.fault.DiskImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A replica that the cluster map calls unused is kept while it may be the last copy of its data.
 */
final class LastCopyScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final int DOCUMENT_COUNT = 20;

  private SimulatedCluster cluster;
  private Simulator simulator;
  private NodeClient client;
  private ShardId shardId;
  private SimulatedNode replacedNode;

  @Test
  void replacedCopyIsKeptUntilAVoterReturns() {
    List<SimulatedNode> voters = replaceNodeAndCrashVoters();

    restartAndRun(replacedNode);
    assertThat(getReplicaPath("member/groups")).exists();

    voters.forEach(this::restartAndRun);
    assertThat(replacedNode.getDataDirectory().resolve("quarantined-replicas")).doesNotExist();
    cluster.waitUntilSettled();
    assertThat(Files.exists(getReplicaPath("member/groups")))
        .isEqualTo(isHost(replacedNode, cluster.getNewestMap().getShard(shardId)));
  }

  @Test
  void replacedCopyOfAnAbandonedShardIsQuarantined() {
    replaceNodeAndCrashVoters();
    client.runRecovery();
    assertThat(cluster.getNewestMap().isShardAbandoned(shardId)).isTrue();

    restartAndRun(replacedNode);

    assertThat(getReplicaPath("quarantined-replicas").resolve("log")).exists();
  }

  @Test
  void formerMemberWithTheLastCopyStaysInTheQuarantine() throws IOException {
    replaceNodeAndCrashVoters();
    Files.writeString(replacedNode.getDataDirectory().resolve("member/membership"), "damaged");

    restartAndRun(replacedNode);

    assertThat(cluster.getNewestMap().findNode(replacedNode.getId())).isNotNull();
    assertThat(replacedNode.getDataDirectory())
        .isDirectoryRecursivelyContaining("glob:**/quarantine/*/groups/shard-" + shardId);
  }

  @Test
  void shardThatIsEmptyOnlyInARecoveredMapOutlivesAnInterruptedRecovery() {
    startCluster(3);
    createIndex("{'number_of_replicas':0,'partitions_per_generation':3}");
    SimulatedNode host = Iterables.find(cluster.getNodes(), node -> !node.equals(client.node()));
    shardId = getOnlyShardId(host);
    PartitionId partition =
        cluster
            .getNewestMap()
            .getRouting(cluster.getIndex().id())
            .getPartitionsByShard()
            .get(shardId)
            .getFirst();
    movePartition(partition, getOnlyShardId(client.node()));
    simulator.runFor(Duration.ofSeconds(35));
    List<DiskImage> storedMaps =
        cluster.getNodes().stream()
            .map(node -> DiskImage.capture(node.getDataDirectory().resolve("member/membership")))
            .toList();
    movePartition(partition, shardId);
    simulator.runFor(Duration.ofSeconds(1));
    cluster.getNodes().forEach(SimulatedNode::crash);
    storedMaps.forEach(DiskImage::restore);
    RecoveryFixture.damageLogs(cluster.getNodes(), MetadataReplica.GROUP_ID);
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    simulator.runFor(Duration.ofSeconds(15));

    cluster
        .getNetwork()
        .refuseRequests(
            message ->
                message.typeName().equals("recovery.survey")
                    && cluster.getNewestMap().mayLackChangesOfShards());
    CompletableFuture<?> recovery = client.startRecovery();
    simulator.runFor(Duration.ofSeconds(10));
    simulator.waitFor(client.getAdmin().drainNodes(List.of(host.getName())));
    simulator.waitUntil(
        () -> cluster.getNewestMap().getShard(shardId).state() == ShardState.DRAINING);
    simulator.runFor(Duration.ofMinutes(1));
    cluster.getNetwork().refuseRequests(_ -> false);
    client.awaitStatus(recovery);
    client.runRecovery();

    assertThat(client.countDocuments(INDEX)).isEqualTo(DOCUMENT_COUNT);
  }

  /** Returns the voters of a shard whose copy on {@link #replacedNode} has left the map. */
  private List<SimulatedNode> replaceNodeAndCrashVoters() {
    String settings = "{'number_of_shards':1,'partitions_per_generation':1}";
    startCluster(9);
    // Takes the nodes of the metadata group, which must keep its majority.
    client.createIndex("other", settings, Listing.MAPPING);
    createIndex(settings);
    shardId = Iterables.getLast(cluster.getNewestMap().getShards()).id();
    replacedNode = listVoters().getLast();
    replacedNode.crash();
    simulator.runFor(Duration.ofMinutes(2));
    simulator.waitUntil(() -> cluster.getNewestMap().findNode(replacedNode.getId()) == null);
    cluster.waitUntilSettled();
    List<SimulatedNode> voters = listVoters();
    client =
        new NodeClient(
            cluster, Iterables.find(cluster.getServingNodes(), node -> !voters.contains(node)));
    voters.forEach(SimulatedNode::crash);
    simulator.runFor(Duration.ofSeconds(15));
    assertThat(voters).noneMatch(voter -> cluster.getNewestMap().isReachable(voter.getId()));
    return voters;
  }

  private void startCluster(int nodeCount) {
    cluster = SimulatedCluster.start(/* seed= */ 1, nodeCount, SimulationSettings.DEFAULT);
    simulator = cluster.getSimulator();
    cluster.waitUntilSettled();
    client = NodeClient.connectToController(cluster);
  }

  private void createIndex(String settings) {
    client.createIndex(INDEX, settings, Listing.MAPPING);
    cluster.waitUntilSettled();
    client.fillIndex(INDEX, DOCUMENT_COUNT);
  }

  private void movePartition(PartitionId partition, ShardId target) {
    simulator.waitFor(client.getAdmin().startMove(INDEX, partition, target));
    simulator.waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
  }

  private void restartAndRun(SimulatedNode node) {
    node.ensureRunning();
    simulator.runFor(Duration.ofSeconds(30));
  }

  private List<SimulatedNode> listVoters() {
    ShardInfo shard = cluster.getNewestMap().getShard(shardId);
    return cluster.getNodes().stream().filter(node -> isHost(node, shard)).toList();
  }

  private Path getReplicaPath(String parentName) {
    return replacedNode
        .getDataDirectory()
        .resolve(parentName)
        .resolve(ShardService.toGroupId(shardId).name());
  }

  private static boolean isHost(SimulatedNode node, ShardInfo shard) {
    return shard.membership().isHostedBy(node.getId());
  }

  private static ShardId getOnlyShardId(SimulatedNode node) {
    return Iterables.getOnlyElement(node.getReplicas()).getShardId();
  }
}
