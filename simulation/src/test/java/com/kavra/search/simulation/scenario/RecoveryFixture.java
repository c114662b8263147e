package com.kavra.search.simulation.scenario;

import static com.google.common.base.Preconditions.checkState;
import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.IndexRepair;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.snapshot.RestoreOptions;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.fault.DiskImage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the state of one {@link RecoveryCase}. Used once. */
final class RecoveryFixture {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final PartitionId PARTITION = Scenario.PARTITION;

  private final long seed;
  private final FeatureVersion featureVersion;
  private SimulatedCluster cluster;
  private Simulator simulator;
  private NodeClient client;
  private ShardId source;
  private ShardId target;

  RecoveryFixture(long seed) {
    this(seed, FeatureVersion.LATEST);
  }

  RecoveryFixture(long seed, FeatureVersion featureVersion) {
    this.seed = seed;
    this.featureVersion = featureVersion;
  }

  NodeClient getClient() {
    return client;
  }

  void loseMajorityDuringMove() {
    startWithTwoShards(/* nodeCount= */ 3, /* slotCount= */ 2);
    startMoveAndHold(ShardCommand.Activate.class).stopHolding();
    listOtherNodes().forEach(SimulatedNode::crash);
    simulator.runFor(Duration.ofSeconds(5));
  }

  void damageEveryImport() {
    startWithTwoShards(/* nodeCount= */ 3, /* slotCount= */ 2);
    completeMove();
    client.fillIndex(INDEX, 20);
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(node -> damageImports(node, target));
    startNodes(cluster.getNodes());
  }

  /** Returns the intact images of the damaged files. */
  List<DiskImage> damageLogsOfAMajority() {
    startWithTwoShards(/* nodeCount= */ 3, /* slotCount= */ 2);
    return damageLogsOfOtherNodes(ShardService.toGroupId(source));
  }

  /** Returns the intact images of the damaged files. */
  List<DiskImage> damageMetadataLogsOfAMajority() {
    startWithTwoShards(/* nodeCount= */ 3, /* slotCount= */ 2);
    return damageLogsOfOtherNodes(MetadataReplica.GROUP_ID);
  }

  private List<DiskImage> damageLogsOfOtherNodes(GroupId groupId) {
    listOtherNodes().forEach(SimulatedNode::crash);
    List<DiskImage> intactVotes = damageLogs(listOtherNodes(), groupId);
    startNodes(Stream.concat(Stream.of(client.node()), listOtherNodes().stream()).toList());
    return intactVotes;
  }

  void loseRolloverFromMap() {
    startWithTwoShards(/* nodeCount= */ 3, /* slotCount= */ 2);
    crashAndLoseMapChanges(
        () -> {
          simulator.waitFor(client.getAdmin().rollOverIndex(INDEX));
          client.fillIndex(INDEX, 40);
        });
    startNodes(cluster.getNodes());
  }

  /** The shards have applied {@code change}, which no stored map has. */
  void loseChangeFromMap(Function<NodeClient, CompletableFuture<Void>> change) {
    startWithTwoShards(/* nodeCount= */ 3, /* slotCount= */ 2);
    crashAndLoseMapChanges(() -> simulator.waitFor(change.apply(client)));
    startNodes(cluster.getNodes());
  }

  /** Only the source has applied {@code change}, and a recovery has abandoned it. */
  void abandonOnlyShardWithChange(Function<NodeClient, CompletableFuture<Void>> change) {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 2);
    SimulatedNode survivor = selectTargetSurvivor();
    crashAndLoseMapChanges(
        () -> {
          survivor.crash();
          simulator.waitFor(change.apply(client));
        });
    abandonSource(survivor);
  }

  /** The source's survivor has missed a move, and the target has then applied {@code writes}. */
  void loseSourceThatMissedAMove(Consumer<NodeClient> writes) {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 4);
    SimulatedNode survivor = selectSourceFollower();
    survivor.crash();
    completeMove();
    writes.accept(client);
    listHosts(source).forEach(SimulatedNode::crash);
    startNodes(List.of(survivor));
  }

  /**
   * The source has dropped the partition. The target's survivor has {@code writes}, but no files.
   */
  void loseMovedFilesAfter(Consumer<NodeClient> writes) {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 2);
    SimulatedNode survivor = selectTargetSurvivor();
    survivor.crash();
    completeMove();
    writes.accept(client);
    Hold leases = startWithoutImportFiles(survivor);
    listHosts(target).forEach(SimulatedNode::crash);
    leases.stopHolding();
    startNodes(List.of(survivor));
  }

  /**
   * The source's survivor has missed the deletion of every id, which the next generation on the
   * target then received again. Returns the intact images of the target's only copy, which is
   * damaged.
   */
  List<DiskImage> reviveIdsOfAnUnreadableGeneration() {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 2);
    simulator.waitFor(client.getAdmin().rollOverIndex(INDEX));
    cluster.waitUntilSettled();
    simulator.waitFor(client.getAdmin().startMove(INDEX, PARTITION.getSuccessor(), target));
    cluster.waitUntilSettled();
    List<SimulatedNode> survivors = List.of(selectSourceFollower(), selectTargetSurvivor());
    survivors.getFirst().crash();
    deleteDocuments(20);
    appendCommand(
        source,
        new ShardCommand.ExpireTombstonesBelow(
            List.of(new ShardCommand.SequenceNumberLimit(PARTITION, Long.MAX_VALUE)),
            /* retainedSinceMillis= */ null));
    client.fillIndex(INDEX, 20);
    simulator.runFor(Duration.ofMillis(100));
    cluster.getNodes().forEach(SimulatedNode::crash);
    List<DiskImage> intactVotes =
        damageLogs(List.of(survivors.getLast()), ShardService.toGroupId(target));
    startNodes(survivors);
    return intactVotes;
  }

  /** The only survivor receives the shards' logs, but no map in which the index has opened. */
  void loseOpeningFromMap(boolean isRestored) {
    SnapshotScenario scenario = new SnapshotScenario(seed);
    useCluster(scenario.cluster);
    SimulatedNode survivor = listOtherNodes().getFirst();
    SnapshotInfo snapshot = scenario.createSnapshot("first");
    simulator.waitFor(client.getAdmin().deleteIndices(INDEX));
    simulator.runFor(Duration.ofSeconds(3));
    Hold activations = holdCommands(ShardCommand.ChangeSchema.class);
    if (isRestored) {
      scenario
          .getAdmin()
          .startRestore(
              snapshot,
              new RestoreOptions(
                  map -> List.copyOf(map.getIndices()),
                  name -> name,
                  true,
                  name -> name,
                  IndexSettings.parse(parseJson("{}"))));
    } else {
      client
          .getAdmin()
          .createIndex(
              INDEX,
              parseJson("{'number_of_shards': 2, 'partitions_per_generation': 2}"),
              parseJson(Listing.MAPPING),
              List.of());
    }
    simulator.waitUntil(() -> survivor.getReplicas().size() == 2);
    Hold maps =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    (message.fromHost().equals(survivor.getName())
                            && message.typeName().equals("map.fetch"))
                        || (message.toHost().equals(survivor.getName())
                            && (message.typeName().equals("membership.poll")
                                || message
                                    .body()
                                    .toString()
                                    .contains("groupId=" + MetadataReplica.GROUP_ID))));
    activations.release();
    simulator.waitUntil(() -> cluster.getIndex().open());
    // The coordinator refuses writes until its own map shows the end of the restore.
    simulator.waitUntil(
        () ->
            !client
                .node()
                .getMap()
                .isBeingRestored(client.node().getMap().getIndex(cluster.getIndex().id())));
    client.fillIndex(INDEX, 40);
    assertThat(
            client.executeBulk(
                NodeClient.createIndexRequest(INDEX, "id-0", "{'color':'red','value':0}")))
        .containsExactly(200);
    scenario.deleteSnapshots(List.of(snapshot));
    assertThat(survivor.getMap().getIndices()).noneMatch(IndexMetadata::open);
    cluster.getNodes().forEach(SimulatedNode::crash);
    maps.stopHolding();
    startNodes(List.of(survivor));
  }

  /** The joiner votes in the shard's log, but not yet in the map. */
  void restartJoiner(boolean isVoterRunning) {
    startCluster(/* nodeCount= */ 3, "{'number_of_replicas': 0, 'partitions_per_generation': 1}");
    SimulatedNode voter = cluster.findLeader(source).orElseThrow();
    client.getAdmin().updateSettings(INDEX, parseJson("{'number_of_replicas': 1}"));
    simulator.waitUntil(
        () -> voter.findReplica(source).getGroup().getStatus().voters().size() == 2);
    cluster.getNodes().forEach(SimulatedNode::crash);
    assertThat(cluster.getNewestMap().getShard(source).getVoters()).containsExactly(voter.getId());
    damageLogs(List.of(voter), ShardService.toGroupId(source));
    startNodes(
        cluster.getNodes().stream().filter(node -> isVoterRunning || !node.equals(voter)).toList());
  }

  /** Every voter is lost. The search replicas have caught up, but the map does not show that. */
  void restartUnlistedSearchReplicas(int count) {
    startCluster(/* nodeCount= */ 3 + count, "{'max_voters': 3, 'partitions_per_generation': 1}");
    List<SimulatedNode> otherNodes =
        cluster.getNodes().stream().filter(node -> node.findReplica(source) == null).toList();
    client
        .getAdmin()
        .updateSettings(INDEX, parseJson("{'number_of_replicas': %d}".formatted(2 + count)));
    simulator.waitUntil(
        () -> otherNodes.stream().allMatch(node -> node.findReplica(source) != null));
    Hold polls =
        cluster.getNetwork().holdMessages(message -> message.typeName().equals("membership.poll"));
    simulator.runFor(Duration.ofSeconds(2));
    checkState(
        otherNodes.stream()
            .flatMap(node -> node.getReplicas().stream())
            .anyMatch(replica -> replica.getGroup().getStatus().isRecovered()));
    cluster.getNodes().forEach(SimulatedNode::crash);
    polls.stopHolding();
    checkState(cluster.getNewestMap().getShard(source).getServingReplicas().size() == 3);
    startNodes(otherNodes);
  }

  /** Two of the target's voters are lost. The third has missed the last 20 of 40 documents. */
  void restartVoterBehindCopyWithoutFiles(int maxVoterCount) {
    Hold leases = addCopyWithoutFiles(maxVoterCount);
    List<SimulatedNode> voters = listTargetHostsWithFiles();
    SimulatedNode survivor =
        voters.stream().filter(node -> !node.equals(client.node())).findFirst().orElseThrow();
    survivor.crash();
    simulator.runFor(Duration.ofSeconds(2));
    writeDocuments(20, 40, id -> NodeClient.createIndexRequest(INDEX, id, "{'value':0}"));
    simulator.runFor(Duration.ofSeconds(1));
    voters.forEach(SimulatedNode::crash);
    leases.stopHolding();
    startNodes(List.of(survivor));
  }

  /** Returns the intact images of the damaged files. */
  List<DiskImage> damageVotersBesideCopyWithoutFiles(int maxVoterCount) {
    Hold leases = addCopyWithoutFiles(maxVoterCount);
    List<SimulatedNode> voters = listTargetHostsWithFiles();
    cluster.getNodes().forEach(SimulatedNode::crash);
    leases.stopHolding();
    List<DiskImage> intactVotes = damageLogs(voters, ShardService.toGroupId(target));
    startNodes(cluster.getNodes());
    return intactVotes;
  }

  /** Returns the hold that keeps the target's fourth copy from copying a checkpoint. */
  private Hold addCopyWithoutFiles(int maxVoterCount) {
    startWithTwoShards(/* nodeCount= */ 4, /* slotCount= */ 2);
    completeMove();
    Hold leases =
        cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("group.lease_checkpoint"));
    client
        .getAdmin()
        .updateSettings(
            INDEX,
            parseJson("{'number_of_replicas': 3, 'max_voters': %d}".formatted(maxVoterCount)));
    simulator.waitUntil(
        () ->
            listHosts(target).stream()
                .map(node -> node.findReplica(target))
                .anyMatch(replica -> replica != null && replica.getGroup().needsCheckpoint()));
    simulator.runFor(Duration.ofSeconds(1));
    return leases;
  }

  private List<SimulatedNode> listTargetHostsWithFiles() {
    return listHosts(target).stream()
        .filter(node -> !node.findReplica(target).getGroup().needsCheckpoint())
        .toList();
  }

  /** The source has dropped the partition. The target's survivor lacks {@code lostCommand}. */
  void abandonSourceAfterMove(Class<? extends ShardCommand> lostCommand) {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 2);
    SimulatedNode survivor = selectTargetSurvivor();
    Hold commands = startMoveAndHold(lostCommand);
    Hold polls =
        cluster
            .getNetwork()
            .holdMessages(message -> message.body() instanceof ShardMessages.MoveRequest);
    simulator.runFor(Duration.ofSeconds(3));
    survivor.crash();
    commands.release();
    simulator.waitUntil(
        () ->
            listHosts(source).stream()
                .allMatch(host -> host.getPartitionPhase(PARTITION) == PartitionPhase.MOVED));
    cluster.getNodes().forEach(SimulatedNode::crash);
    polls.stopHolding();
    assertThat(cluster.getNewestMap().getMoves()).hasSize(1);
    abandonSource(survivor);
  }

  /** The target's survivor has the import's log entry without its files. */
  void abandonSourceDuringMove() {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 2);
    SimulatedNode survivor = selectTargetSurvivor();
    survivor.crash();
    Hold activations = startMoveAndHold(ShardCommand.Activate.class);
    Hold leases = startWithoutImportFiles(survivor);
    cluster.getNodes().forEach(SimulatedNode::crash);
    activations.stopHolding();
    leases.stopHolding();
    abandonSource(survivor);
  }

  /**
   * The target's survivor has the entries of the import and the activation, without the files. The
   * source is still fenced, and owns another partition.
   */
  void abandonFencedSourceAfterActivation() {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 4);
    SimulatedNode survivor = selectTargetSurvivor();
    survivor.crash();
    Hold activations = startMoveAndHold(ShardCommand.Activate.class);
    Hold leases = startWithoutImportFiles(survivor);
    activations.release();
    simulator.waitUntil(
        () ->
            listHosts(target).stream()
                .anyMatch(host -> host.getPartitionPhase(PARTITION) == PartitionPhase.ACTIVE));
    checkState(
        listHosts(source).stream()
            .allMatch(host -> host.getPartitionPhase(PARTITION) == PartitionPhase.FENCED));
    listHosts(source).forEach(SimulatedNode::crash);
    simulator.runFor(Duration.ofSeconds(1));
    cluster.getNodes().forEach(SimulatedNode::crash);
    leases.stopHolding();
    abandonSource(survivor);
  }

  /** The target has added documents and deleted the first 10, while the source was fenced. */
  void abandonFencedSourceAfterWrites(boolean isMoveListed) {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 2);
    SimulatedNode survivor = selectTargetSurvivor();
    Runnable move =
        () ->
            writeBeforeDrop(
                survivor,
                () -> {
                  writeDocuments(
                      20, 40, id -> NodeClient.createIndexRequest(INDEX, id, "{'value':0}"));
                  deleteDocuments(10);
                });
    if (isMoveListed) {
      move.run();
    } else {
      crashAndLoseMapChanges(move);
    }
    abandonSource(survivor);
  }

  /** The target has applied {@code writes} while the source was fenced. */
  void abandonFencedSourceAfter(Consumer<NodeClient> writes) {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 2);
    SimulatedNode survivor = selectTargetSurvivor();
    writeBeforeDrop(survivor, () -> writes.accept(client));
    abandonSource(survivor);
  }

  /** Like {@link #abandonFencedSourceAfter}, with the slot's next generation on the target. */
  void abandonFencedSourceOfSealedPartitionAfter(Consumer<NodeClient> writes) {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 2);
    simulator.waitFor(client.getAdmin().rollOverIndex(INDEX));
    cluster.waitUntilSettled();
    simulator.waitFor(client.getAdmin().startMove(INDEX, PARTITION.getSuccessor(), target));
    simulator.waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
    SimulatedNode survivor = selectTargetSurvivor();
    writeBeforeDrop(survivor, () -> writes.accept(client));
    abandonSource(survivor);
  }

  /** Like {@link #abandonFencedSourceAfter}, but {@code sourceHostCount} logs stay readable. */
  void loseTargetAfter(int sourceHostCount, Consumer<NodeClient> writes) {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 2);
    SimulatedNode survivor = selectTargetSurvivor();
    writeBeforeDrop(survivor, () -> writes.accept(client));
    startNodes(
        Stream.concat(Stream.of(survivor), listHosts(source).stream().limit(sourceHostCount))
            .toList());
  }

  /**
   * Like {@link #loseTargetAfter}, for both partitions of the source in one export. Returns them.
   *
   * @param droppedIndexes those that the source has dropped, so that no copy of their files is left
   */
  List<PartitionId> loseTargetOfSharedExportAfter(
      List<Integer> droppedIndexes, Consumer<NodeClient> writes) {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 4);
    SimulatedNode survivor = selectTargetSurvivor();
    survivor.crash();
    ClusterMap map = cluster.getNewestMap();
    IndexMetadata index = cluster.getIndex();
    List<PartitionId> partitions = map.getRouting(index.id()).getPartitionsByShard().get(source);
    List<ShardCommand> activations = new ArrayList<>();
    Hold commands =
        cluster
            .getNetwork()
            .holdMessages(
                message -> {
                  if (!(message.body()
                          instanceof ShardMessages.CommandRequest(var _, ShardCommand command)
                      && command.listSteps().getFirst()
                          instanceof ShardCommand.TargetCommand step)) {
                    return false;
                  }
                  return step instanceof ShardCommand.Activate
                      ? activations.add(command)
                      : !activations.isEmpty();
                });
    startMovesTogether(partitions, source, target);
    simulator.waitUntil(() -> !activations.isEmpty());
    List<? extends ShardCommand> steps = activations.getFirst().listSteps();
    assertThat(steps).hasSameSizeAs(partitions);
    Hold leases = startWithoutImportFiles(survivor);
    appendCommand(target, activations.getFirst());
    writes.accept(client);
    droppedIndexes.forEach(
        dropped ->
            appendCommand(
                source,
                new ShardCommand.Drop(((ShardCommand.Activate) steps.get(dropped)).move())));
    simulator.runFor(Duration.ofSeconds(1));
    cluster.getNodes().forEach(SimulatedNode::crash);
    commands.stopHolding();
    leases.stopHolding();
    startNodes(Stream.concat(Stream.of(survivor), listHosts(source).stream()).toList());
    return steps.stream().map(step -> ((ShardCommand.Activate) step).move().partition()).toList();
  }

  /**
   * Each of {@code slots} has moved to the other shard, in that order. Each survivor has {@code
   * writes} in its log, but no drop and no imported files.
   *
   * @param isEndInMap whether the source's other voters end their moves before the crash
   */
  void loseBothShardsAfterMoves(
      List<Integer> slots, boolean isEndInMap, Consumer<NodeClient> writes) {
    loseBothShardsAfterGroupMoves(slots.stream().map(List::of).toList(), isEndInMap, writes);
  }

  /** Like {@link #loseBothShardsAfterMoves}. The slots of each group move in shared commands. */
  void loseBothShardsAfterGroupMoves(
      List<List<Integer>> slotGroups, boolean isEndInMap, Consumer<NodeClient> writes) {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 4);
    List<SimulatedNode> survivors = List.of(selectTargetSurvivor(), selectSourceFollower());
    Map<PartitionId, ShardCommand> activations = recordActivations();
    Hold commands =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.body() instanceof ShardMessages.CommandRequest request
                        && request.command().listSteps().stream()
                            .anyMatch(
                                step ->
                                    step instanceof ShardCommand.TargetCommand command
                                        && (command instanceof ShardCommand.Activate
                                            || activations.containsKey(
                                                command.move().partition()))));
    for (List<Integer> slots : slotGroups) {
      List<PartitionId> partitions = slots.stream().map(slot -> new PartitionId(0, slot)).toList();
      PartitionId partition = partitions.getFirst();
      ShardId owner =
          cluster.getNewestMap().getRouting(cluster.getIndex().id()).findShard(partition);
      ShardId newOwner = owner.equals(source) ? target : source;
      if (partitions.size() == 1) {
        simulator.waitFor(client.getAdmin().startMove(INDEX, partition, newOwner));
      } else {
        startMovesTogether(partitions, owner, newOwner);
      }
      simulator.waitUntil(() -> activations.containsKey(partition));
      assertThat(activations.get(partition).listSteps()).hasSameSizeAs(partitions);
      appendCommand(newOwner, activations.get(partition));
    }
    writes.accept(client);
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getNewestMap().getMoves())
        .hasSize(slotGroups.stream().mapToInt(List::size).sum());
    Hold entries =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.toHost().equals(survivors.getLast().getName())
                        && message
                            .body()
                            .toString()
                            .contains("groupId=" + ShardService.toGroupId(source)));
    if (isEndInMap) {
      commands.release();
      simulator.waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
      simulator.runFor(Duration.ofSeconds(1));
    }
    cluster.getNodes().forEach(SimulatedNode::crash);
    entries.stopHolding();
    commands.stopHolding();
    damageImports(survivors.getFirst(), target);
    damageImports(survivors.getLast(), source);
    startNodes(survivors);
  }

  /** Starts the moves in one map update, so that they share their export and their commands. */
  private void startMovesTogether(List<PartitionId> partitions, ShardId from, ShardId to) {
    ClusterMap map = cluster.getNewestMap();
    IndexMetadata index = cluster.getIndex();
    List<MapChange> changes = new ArrayList<>();
    for (PartitionId partition : partitions) {
      changes.add(
          new MapChange.PutMove(
              new MoveInfo(
                  map.getNextOperationId() + 10 + changes.size(),
                  index.id(),
                  partition,
                  from,
                  to,
                  0,
                  /* abortRequested= */ false)));
    }
    changes.add(new MapChange.PutPlacement(index.id(), map.getPlacement(index.id()).asManual()));
    simulator.waitFor(
        client
            .getAdmin()
            .repairIndex(
                new IndexRepair(
                    index.id(),
                    map.getRouting(index.id()).getAllGenerations(),
                    changes,
                    index.schema())));
  }

  /** Returns a live map of the first command with an {@code Activate} for each partition. */
  private Map<PartitionId, ShardCommand> recordActivations() {
    Map<PartitionId, ShardCommand> activations = new HashMap<>();
    cluster
        .getNetwork()
        .addListener(
            message -> {
              if (message.body() instanceof ShardMessages.CommandRequest request) {
                for (ShardCommand step : request.command().listSteps()) {
                  if (step instanceof ShardCommand.Activate activation) {
                    activations.putIfAbsent(activation.move().partition(), request.command());
                  }
                }
              }
            });
    return activations;
  }

  private void appendCommand(ShardId shard, ShardCommand command) {
    cluster.findLeader(shard).orElseThrow().findReplica(shard).appendCommand(command);
  }

  private static void damageImports(SimulatedNode node, ShardId shard) {
    DiskImage.capture(getDirectory(node, ShardService.toGroupId(shard)).resolve("imports"))
        .damageFiles("")
        .restore();
  }

  /** The target has deleted documents that were then created again in the next generation. */
  void abandonFencedSourceOfSealedPartition() {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 2);
    simulator.waitFor(client.getAdmin().rollOverIndex(INDEX));
    cluster.waitUntilSettled();
    SimulatedNode survivor = selectTargetSurvivor();
    writeBeforeDrop(
        survivor,
        () -> {
          deleteDocuments(10);
          client.fillIndex(INDEX, 20);
        });
    abandonSource(survivor);
  }

  /** The source owns another partition, so it is not removed. */
  void abandonSourceOfUnlistedMove() {
    startWithTwoShards(/* nodeCount= */ 6, /* slotCount= */ 4);
    crashAndLoseMapChanges(
        () -> {
          completeMove();
          client.fillIndex(INDEX, 40);
        });
    abandonSource(selectTargetSurvivor());
  }

  /**
   * Runs {@code writes} between a move's activation and its drop, and crashes every node. {@code
   * survivor} has the target's log, but not the imported files.
   */
  private void writeBeforeDrop(SimulatedNode survivor, Runnable writes) {
    Map<PartitionId, ShardCommand> activations = recordActivations();
    survivor.crash();
    startMoveAndHold(ShardCommand.Activate.class).stopHolding();
    Hold commands = holdCommands(ShardCommand.TargetCommand.class);
    Hold leases = startWithoutImportFiles(survivor);
    // The network cannot hold a response, so the source's request is applied without one.
    appendCommand(target, activations.get(PARTITION));
    writes.run();
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(listHosts(source))
        .allMatch(host -> host.getPartitionPhase(PARTITION) == PartitionPhase.FENCED);
    cluster.getNodes().forEach(SimulatedNode::crash);
    commands.stopHolding();
    leases.stopHolding();
  }

  private void deleteDocuments(int count) {
    writeDocuments(0, count, id -> NodeClient.createDeleteRequest(INDEX, id));
  }

  private void writeDocuments(
      int firstNumber, int endNumber, Function<String, WriteRequest> createRequest) {
    assertThat(
            client.executeBulk(
                IntStream.range(firstNumber, endNumber)
                    .mapToObj(number -> createRequest.apply("id-" + number))
                    .toArray(WriteRequest[]::new)))
        .containsOnly(200);
  }

  /** Returns the hold that keeps {@code survivor} from copying a checkpoint. */
  private Hold startWithoutImportFiles(SimulatedNode survivor) {
    Hold leases =
        cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("group.lease_checkpoint"));
    startNodes(List.of(survivor));
    assertThat(survivor.findReplica(target).getGroup().needsCheckpoint()).isTrue();
    return leases;
  }

  /** Runs a recovery while the source's logs are damaged, and then repairs them. */
  private void abandonSource(SimulatedNode targetSurvivor) {
    List<DiskImage> intactVotes = damageLogs(listHosts(source), ShardService.toGroupId(source));
    startNodes(Stream.concat(Stream.of(targetSurvivor), listHosts(source).stream()).toList());
    client.runRecovery();
    assertThat(cluster.getNewestMap().isShardAbandoned(source)).isTrue();
    intactVotes.forEach(DiskImage::restore);
  }

  /** Crashes every node after {@code operation}, and leaves only the stored maps from before it. */
  private void crashAndLoseMapChanges(Runnable operation) {
    simulator.runFor(Duration.ofSeconds(35));
    List<DiskImage> storedMaps =
        cluster.getNodes().stream()
            .map(node -> DiskImage.capture(node.getDataDirectory().resolve("member/membership")))
            .toList();
    operation.run();
    simulator.runFor(Duration.ofSeconds(1));
    cluster.getNodes().forEach(SimulatedNode::crash);
    storedMaps.forEach(DiskImage::restore);
    damageLogs(listHosts(cluster.getNewestMap().getMetadataGroup()), MetadataReplica.GROUP_ID);
  }

  private void startWithTwoShards(int nodeCount, int slotCount) {
    startCluster(
        nodeCount, "{'number_of_shards': 2, 'partitions_per_generation': %d}".formatted(slotCount));
    target =
        cluster.getNewestMap().getShards().stream()
            .map(ShardInfo::id)
            .filter(id -> !id.equals(source))
            .findFirst()
            .orElseThrow();
  }

  private void startCluster(int nodeCount, String indexSettings) {
    useCluster(
        SimulatedCluster.start(
            seed,
            nodeCount,
            SimulationSettings.DEFAULT
                .withReplication(ReplicationSettings.DEFAULT)
                .withFeatureVersion(featureVersion)));
    client.createIndex(INDEX, indexSettings, Listing.MAPPING);
    cluster.waitUntilSettled();
    client.fillIndex(INDEX, 20);
    simulator.runFor(Duration.ofSeconds(1));
    source = cluster.getNewestMap().getRouting(cluster.getIndex().id()).findShard(PARTITION);
  }

  private void useCluster(SimulatedCluster startedCluster) {
    cluster = startedCluster;
    simulator = cluster.getSimulator();

    client = NodeClient.connectToController(cluster);
  }

  /** Starts {@code nodes}, and connects the client to the first. */
  private void startNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::ensureRunning);
    simulator.runFor(Duration.ofSeconds(15));
    client = new NodeClient(cluster, nodes.getFirst());
  }

  private void completeMove() {
    simulator.waitFor(client.getAdmin().startMove(INDEX, PARTITION, target));
    simulator.waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
  }

  private Hold startMoveAndHold(Class<? extends ShardCommand> commandType) {
    Hold hold = holdCommands(commandType);
    client.getAdmin().startMove(INDEX, PARTITION, target);
    simulator.waitUntil(() -> hold.getHeldCount() > 0);
    return hold;
  }

  /** {@link #holdCommands} cannot hold a command that a node sends to itself. */
  void connectToNodeThatLeadsNoShard() {
    client =
        new NodeClient(
            cluster,
            cluster.getNodes().stream()
                .filter(
                    node ->
                        node.getReplicas().stream()
                            .noneMatch(replica -> replica.getGroup().getStatus().isLeader()))
                .findFirst()
                .orElseThrow());
  }

  Hold holdCommands(Class<? extends ShardCommand> commandType) {
    return cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.body() instanceof ShardMessages.CommandRequest request
                    && request.command().listSteps().stream().anyMatch(commandType::isInstance));
  }

  private SimulatedNode selectTargetSurvivor() {
    return listHosts(target).stream()
        .filter(host -> !host.equals(client.node()))
        .findFirst()
        .orElseThrow();
  }

  private SimulatedNode selectSourceFollower() {
    SimulatedNode leader = cluster.findLeader(source).orElseThrow();
    return listHosts(source).stream()
        .filter(host -> !host.equals(client.node()) && !host.equals(leader))
        .findFirst()
        .orElseThrow();
  }

  private List<SimulatedNode> listHosts(ShardId shard) {
    return listHosts(cluster.getNewestMap().getShard(shard).membership());
  }

  private List<SimulatedNode> listHosts(GroupMembership membership) {
    return cluster.getNodes().stream().filter(node -> membership.isHostedBy(node.getId())).toList();
  }

  private List<SimulatedNode> listOtherNodes() {
    return cluster.getNodes().stream().filter(node -> !node.equals(client.node())).toList();
  }

  /** Returns the intact images of the damaged files. */
  static List<DiskImage> damageLogs(List<SimulatedNode> nodes, GroupId groupId) {
    List<Path> votes = nodes.stream().map(node -> getVoteFile(node, groupId)).toList();
    List<DiskImage> intactVotes = votes.stream().map(DiskImage::capture).toList();
    votes.forEach(vote -> DiskImage.capture(vote).damageFiles("").restore());
    return intactVotes;
  }

  static boolean hasLog(SimulatedNode node, GroupId groupId) {
    return Files.exists(getVoteFile(node, groupId));
  }

  static Path getVoteFile(SimulatedNode node, GroupId groupId) {
    return getDirectory(node, groupId).resolve("log/log/vote");
  }

  private static Path getDirectory(SimulatedNode node, GroupId groupId) {
    return node.getDataDirectory().resolve("member/groups/" + groupId);
  }
}
