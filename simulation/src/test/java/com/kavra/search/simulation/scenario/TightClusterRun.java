package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.cluster.SimulatedCluster.INDEX_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.Health;
import com.kavra.search.cluster.HealthSummary;
import com.kavra.search.cluster.controller.context.ControllerSettings;
import com.kavra.search.cluster.planner.VoterPlanner;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.engine.MemoryEngine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The run of one seed: the real controller places copies on unequal nodes at 40 to 95% of their
 * column limit and disk, through joins, drains, cancellations and a lasting fault. After each, the
 * placement must stop changing, and health must name what unfinished work waits for. Once the
 * limits and the fault are removed, the work must end.
 */
final class TightClusterRun {
  private static final int EVENT_COUNT = 3;
  private static final int PARTITION_COUNT = 32;
  private static final int DOCUMENTS_PER_NODE = 3 * PARTITION_COUNT;
  private static final int MAX_NODE_COUNT = 12;
  private static final long UNLIMITED_DOCUMENT_COUNT = 1L << 40;
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(10);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** Longer than the 60 s for which the planner remembers a blocked move. */
  private static final int QUIET_SECONDS = 90;

  /** A change of controller can let a node that was cut off return, which starts a new plan. */
  private static final int FINISHED_SECONDS = 5;

  private static final int MAX_PLAN_SECONDS = 900;

  private final SplittableRandom random;
  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final int zoneCount;
  private final boolean areDisksTight;
  private final int documentCount;
  private final List<String> events = new ArrayList<>();
  private final PlacementStepChecker checker;
  private final DiskLimitChecker diskChecker = new DiskLimitChecker(this::describeCluster);
  private final long columnLimit;
  private final long diskBytes;
  private SimulatedNode faultyNode;
  private LastingFault fault;

  TightClusterRun(long seed) {
    random = new SplittableRandom(seed).split();
    zoneCount = random.nextInt(3) == 0 ? 1 : 3;
    areDisksTight = random.nextBoolean();
    cluster =
        SimulatedCluster.start(
            seed,
            /* nodeCount= */ 0,
            SimulationSettings.DEFAULT
                .withFaultyDisks()
                .withController(
                    ControllerSettings.DEFAULT.withDelays(REPAIR_DELAY, Duration.ofSeconds(1))));
    simulator = cluster.getSimulator();
    int nodeCount = random.nextInt(4, 9);
    IntStream.range(0, nodeCount).forEach(_ -> startNode());
    simulator.waitUntil(() -> cluster.getNewestMap().getNodes().size() == nodeCount);
    NodeClient client = NodeClient.connectToController(cluster);
    client.createIndex(
        INDEX_NAME,
        "{'partitions_per_generation': %d, 'number_of_replicas': 2}".formatted(PARTITION_COUNT),
        Listing.MAPPING);
    cluster.waitUntilSettled();
    documentCount = nodeCount * DOCUMENTS_PER_NODE;
    for (int first = 0; first < documentCount; first += 16) {
      assertThat(client.executeBulk(createWrites(IntStream.range(first, first + 16))))
          .containsOnly(200);
    }
    simulator.runFor(Duration.ofSeconds(15));
    cluster.waitUntilSettled();
    checker = new PlacementStepChecker(cluster, this::describeCluster);
    columnLimit = drawCapacity(node -> node.getEngines().getLimitedColumnBytes());
    diskBytes =
        drawCapacity(node -> measureUsedDiskBytes(node) + node.getEngines().getRequiredFreeBytes());
    cluster.getNodes().forEach(node -> limitNode(node, random.nextDouble(1, 1.3)));
  }

  void run() {
    runSeconds(3);
    for (int event = 0; event < EVENT_COUNT; event++) {
      cluster.getNodes().stream()
          .filter(node -> areDisksTight && !node.equals(faultyNode))
          .forEach(diskChecker::addNode);
      startEvent();
      waitUntilPlacementIsStable();
      cluster.getNodes().forEach(diskChecker::removeNode);
      runSeconds(2);
      checkHealth();
    }
    removeCauses();
    waitUntilPlacementIsStable();
    assertThat(isFinished()).as(this::describeCluster).isTrue();
    runSeconds(3);
    assertThat(fetchSummary().orElseThrow().placementProblems())
        .as(this::describeCluster)
        .isEmpty();
    assertThat(connectClient().countDocuments(INDEX_NAME)).isEqualTo(documentCount);
  }

  /** Returns the capacity of which the fullest node uses 40 to 95%. */
  private long drawCapacity(Function<SimulatedNode, Long> usage) {
    long usedBytes = Collections.max(cluster.getNodes().stream().map(usage).toList());
    return (long) ((double) usedBytes / random.nextDouble(0.4, 0.95));
  }

  private SimulatedNode startNode() {
    SimulatedNode node = cluster.addNode("zone-" + cluster.getNodes().size() % zoneCount);
    node.setColumnLimit(UNLIMITED_DOCUMENT_COUNT);
    return node;
  }

  private void limitNode(SimulatedNode node, double scale) {
    node.setColumnLimit((long) (scale * (double) columnLimit));
    if (areDisksTight) {
      node.getMachine().fillDisk((long) (scale * (double) diskBytes) - measureUsedDiskBytes(node));
      diskChecker.addNode(node);
    }
  }

  private void startEvent() {
    ClusterMap map = cluster.getNewestMap();
    List<SimulatedNode> nodes =
        new ArrayList<>(
            cluster.getNodes().stream()
                .filter(node -> !node.equals(faultyNode) && isActive(map, node.getId()))
                .toList());
    Collections.shuffle(nodes, random);
    List<String> names =
        nodes.stream().limit(random.nextInt(1, 3)).map(SimulatedNode::getName).toList();
    switch (nodes.size() - names.size() < 3 ? 0 : random.nextInt(4)) {
      case 0 -> addNodes();
      case 1 -> drainNodes(names);
      case 2 -> {
        if (drainNodes(names)) {
          runFor(Duration.ofMillis(random.nextInt(500, 6_000)));
          simulator.waitFor(connectClient().getAdmin().cancelDrain(names));
          events.add("cancel");
        }
      }
      default -> {
        if (faultyNode == null) {
          injectFault(nodes.getLast());
        } else {
          addNodes();
        }
      }
    }
  }

  private void addNodes() {
    int count = Math.min(random.nextInt(1, 5), MAX_NODE_COUNT - cluster.getNodes().size());
    events.add("add " + count);
    IntStream.range(0, count).forEach(_ -> limitNode(startNode(), random.nextDouble(0.6, 1.5)));
  }

  private boolean drainNodes(List<String> names) {
    NodeClient client = connectClient();
    int status = client.awaitStatus(client.getAdmin().drainNodes(names));
    events.add("drain " + names + ": " + status);
    return status == 200;
  }

  /** Half of the faults begin while nodes join. */
  private void injectFault(SimulatedNode node) {
    if (random.nextBoolean()) {
      addNodes();
      runFor(Duration.ofMillis(random.nextInt(1_000, 5_000)));
    }
    faultyNode = node;
    diskChecker.removeNode(node);
    fault = LastingFault.values()[random.nextInt(LastingFault.values().length)];
    events.add(fault + " on " + node);
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(other -> !other.equals(node)).toList();
    checker.recordFault(node, fault);
    if (fault == LastingFault.CUT_FROM_OTHER_SHARD) {
      checker.recordCutLinks(others.subList(0, 2));
    }
    fault.injectFault(cluster, node, others, others.subList(0, 2));
    runFor(REPAIR_DELAY);
    checker.recordDetection();
  }

  private void removeCauses() {
    events.add("remove causes");
    if (faultyNode != null) {
      fault.endFault(cluster, faultyNode);
      checker.recordEndOfFaults();
    }
    for (SimulatedNode node : cluster.getNodes()) {
      node.getMachine().freeDisk();
      node.setColumnLimit(UNLIMITED_DOCUMENT_COUNT);
    }
  }

  private void waitUntilPlacementIsStable() {
    Object placement = null;
    int quietSeconds = 0;
    int finishedSeconds = 0;
    runSeconds(3);
    for (int second = 0;
        quietSeconds < QUIET_SECONDS && finishedSeconds < FINISHED_SECONDS;
        second++) {
      assertThat(second)
          .as(() -> "seconds for which the placement changes: " + describeCluster())
          .isLessThan(MAX_PLAN_SECONDS);
      runSeconds(1);
      Object current = capturePlacement(cluster.getNewestMap());
      quietSeconds = current.equals(placement) ? quietSeconds + 1 : 0;
      placement = current;
      finishedSeconds = isFinished() ? finishedSeconds + 1 : 0;
    }
  }

  /** Leaves out the joiners, because a join that has failed is retried. */
  private Object capturePlacement(ClusterMap map) {
    return List.of(
        map.getMetadataGroup().voters(),
        map.getShards().stream().map(shard -> List.of(shard.id(), shard.getVoters())).toList(),
        map.getRouting(cluster.getIndex().id()).getPartitionsByShard());
  }

  private boolean isFinished() {
    ClusterMap map = cluster.getNewestMap();
    return fetchStatus()
            .filter(status -> status.health() == Health.GREEN && !status.rebalancing())
            .isPresent()
        && listUndrainedNodes(map).isEmpty()
        && map.getShards().stream().allMatch(ShardInfo::hasPlannedVoters);
  }

  private void checkHealth() {
    ClusterMap map = cluster.getNewestMap();
    Optional<ClusterStatus> status = fetchStatus();
    Optional<HealthSummary> summary = fetchSummary();
    if (status.isEmpty() || summary.isEmpty()) {
      // Nodes then report red health, and that no controller answers.
      assertThat(faultyNode).as(this::describeCluster).isNotNull();
      return;
    }
    if (status.get().rebalancing() || !listUndrainedNodes(map).isEmpty()) {
      assertThat(summary.get().placementProblems()).as(this::describeCluster).isNotEmpty();
    }
    if (summary.get().health() == Health.GREEN) {
      // Only a join for which another node substitutes may still be retried.
      assertThat(map.getMoves()).as(this::describeCluster).isEmpty();
      assertThat(map.getShards())
          .as(this::describeCluster)
          .allMatch(shard -> shard.state() == ShardState.ACTIVE);
      assertThat(!status.get().rebalancing() || faultyNode != null || areDisksTight)
          .as(this::describeCluster)
          .isTrue();
      assertThat(listUndrainedNodes(map)).as(this::describeCluster).isEmpty();
      assertThat(map.getShards())
          .as(this::describeCluster)
          .filteredOn(map::isInUse)
          .allMatch(
              shard ->
                  countZones(map, shard.getVoters()) == 3
                      || countZones(map, shard.plannedVoters()) < 3);
      checkWritesUnderGreenHealth();
    }
  }

  /** The writes themselves may fill a node, which health must then report. */
  private void checkWritesUnderGreenHealth() {
    List<Integer> statuses =
        connectClient().executeBulk(createWrites(IntStream.range(0, PARTITION_COUNT)));
    runSeconds(3);
    if (statuses.stream().anyMatch(status -> status != 200)) {
      List<Integer> repeated =
          connectClient().executeBulk(createWrites(IntStream.range(0, PARTITION_COUNT)));
      assertThat(
              repeated.stream().allMatch(status -> status == 200)
                  || fetchSummary().orElseThrow().health() != Health.GREEN)
          .as(() -> "writes got " + repeated + " under green health: " + describeCluster())
          .isTrue();
    }
  }

  private Optional<ClusterStatus> fetchStatus() {
    return awaitAnswer(connectClient().getAdmin().fetchStatus());
  }

  private Optional<HealthSummary> fetchSummary() {
    return cluster
        .findController()
        .filter(SimulatedNode::isRunning)
        .flatMap(
            node ->
                awaitAnswer(
                    node.getClusterNode()
                        .getEnvironment()
                        .transport()
                        .send(node.getId(), HealthSummary.REQUEST, true, Duration.ofSeconds(1))));
  }

  private <T> Optional<T> awaitAnswer(CompletableFuture<T> request) {
    simulator.runUntil(request::isDone, Duration.ofSeconds(3));
    return request.state() == CompletableFuture.State.SUCCESS
        ? Optional.of(request.join())
        : Optional.empty();
  }

  private NodeClient connectClient() {
    return new NodeClient(
        cluster,
        Stream.concat(cluster.findController().stream(), cluster.getServingNodes().stream())
            .filter(node -> !node.equals(faultyNode))
            .findFirst()
            .orElseThrow());
  }

  private void runSeconds(int seconds) {
    runFor(Duration.ofSeconds(seconds));
  }

  private void runFor(Duration duration) {
    for (long step = 0; step < duration.dividedBy(CHECK_INTERVAL); step++) {
      simulator.runFor(CHECK_INTERVAL);
      if (areDisksTight) {
        cluster.getNodes().stream()
            .filter(DiskLimitChecker::lacksDiskReserve)
            .forEach(checker::recordFullDisk);
        diskChecker.checkNodes();
      }
      checker.checkNewestMap();
    }
  }

  private String describeCluster() {
    ClusterMap map = cluster.getNewestMap();
    Map<ShardId, List<PartitionId>> partitions =
        map.getRouting(cluster.getIndex().id()).getPartitionsByShard();
    return Stream.of(
            Stream.of(
                events.toString(),
                "metadata group "
                    + map.getSortedNodeNames(map.getMetadataGroup().voters())
                    + ", planned "
                    + map.getSortedNodeNames(VoterPlanner.planMetadataVoters(map))),
            cluster.getNodes().stream().map(node -> describeNode(map, node)),
            map.getShards().stream()
                .map(
                    shard ->
                        "shard %s, %s, has %d partitions on %s, next %s, planned %s"
                            .formatted(
                                shard.id(),
                                shard.state(),
                                partitions.getOrDefault(shard.id(), List.of()).size(),
                                map.getSortedNodeNames(shard.getVoters()),
                                map.getSortedNodeNames(shard.membership().nextVoters()),
                                map.getSortedNodeNames(shard.plannedVoters()))),
            map.getMoves().stream()
                .map(
                    move ->
                        "move from %s to %s: %s"
                            .formatted(move.source(), move.target(), move.failure())),
            fetchSummary().stream()
                .map(summary -> summary.health() + " " + summary.placementProblems()))
        .flatMap(lines -> lines)
        .collect(Collectors.joining("\n  "));
  }

  private static String describeNode(ClusterMap map, SimulatedNode node) {
    NodeInfo info = map.findNode(node.getId());
    return "%s: %s, columns %d of %d, %d bytes free"
        .formatted(
            node,
            info == null
                ? "no member"
                : info.zone() + " " + info.state() + (info.reachable() ? "" : " unreachable"),
            node.getEngines().getLimitedColumnBytes(),
            node.getEngines().getColumnLimitBytes(),
            node.getMachine().measureFreeBytes());
  }

  private static List<String> listUndrainedNodes(ClusterMap map) {
    return map.getNodes().stream()
        .filter(node -> node.state() == NodeState.DRAINING && !map.isDrained(node.id()))
        .map(NodeInfo::name)
        .toList();
  }

  private static long countZones(ClusterMap map, List<NodeId> voters) {
    return PlacementStepChecker.countZones(map, voters);
  }

  private static boolean isActive(ClusterMap map, NodeId nodeId) {
    NodeInfo node = map.findNode(nodeId);
    return node != null && node.state() == NodeState.ACTIVE;
  }

  /** Valid while the disk has no filler. */
  private static long measureUsedDiskBytes(SimulatedNode node) {
    return SimulationSettings.DEFAULT.diskBytes() - node.getMachine().measureFreeBytes();
  }

  /** Gives the partitions equal sizes, as the hashes of millions of ids do. */
  private static String createId(int number) {
    return IntStream.iterate(0, attempt -> attempt + 1)
        .mapToObj(attempt -> "x".repeat(MemoryEngine.MIN_PADDED_ID_LENGTH) + number + "-" + attempt)
        .filter(
            id ->
                DocumentIds.computeSlot(DocumentIds.computeHash(id), PARTITION_COUNT)
                    == number % PARTITION_COUNT)
        .findFirst()
        .orElseThrow();
  }

  private static WriteRequest[] createWrites(IntStream numbers) {
    return numbers
        .mapToObj(
            number ->
                NodeClient.createIndexRequest(
                    INDEX_NAME, createId(number), "{'value':%d}".formatted(number)))
        .toArray(WriteRequest[]::new);
  }
}
