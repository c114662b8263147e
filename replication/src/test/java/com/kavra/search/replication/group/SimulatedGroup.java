package com.kavra.search.replication.group;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupConfig;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.ReplicationSettings.ReadBarrierMode;
import com.kavra.search.replication.log.ReplicatedLog;
import com.kavra.search.replication.simulated.SimulatedMachine;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.SimulatedProcess;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.scheduler.memory.HeapAccounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One group of {@link ListStateMachine}s on simulated machines. The first nodes found it. */
final class SimulatedGroup {
  static final GroupId GROUP_ID = new GroupId("list");

  final Simulator simulator;
  final SimulatedNetwork network;
  final List<Node> nodes = new ArrayList<>();
  Duration readQueueDelay = Duration.ZERO;
  private FeatureVersion featureVersion = FeatureVersion.IMPLICIT;
  private final List<NodeId> founders;
  private final ReplicationSettings settings;

  /** A machine and its current process. */
  final class Node {
    final NodeId id;
    final SimulatedMachine machine;
    SimulatedProcess process;
    ListStateMachine stateMachine;
    ReplicationService service;
    ReplicatedLog log;
    private CompletableFuture<ReplicatedGroup<Integer>> opening;

    private Node(int number, long diskBytes) {
      id = new NodeId(number);
      machine = new SimulatedMachine(simulator, network, "host-" + number, diskBytes);
    }

    void start() {
      start(founders.contains(id) ? founders : List.of());
    }

    void start(List<NodeId> foundingVoters) {
      SimulatedMachine.Boot boot = machine.boot(id);
      process = boot.process();
      nodes.forEach(
          node ->
              boot.transport().setAddress(node.id, SimulatedNetwork.getAddress(node.getHost())));
      stateMachine =
          new ListStateMachine(
              machine.getDataDirectory().resolve("state"), process.getFileExecutor());
      GroupConfig config =
          new GroupConfig(
              GROUP_ID,
              machine.getDataDirectory().resolve("group"),
              foundingVoters,
              stateMachine.getRecoveredGroupState());
      service =
          new ReplicationService(
              boot.transport(),
              new CapturingLogFactory(boot.logFactory(), opened -> log = opened),
              process.createSerialExecutor(),
              process.getFileExecutor(),
              () -> readQueueDelay.toNanos(),
              settings,
              HeapAccounts.createForProcess().appliedEntries);
      service.setFeatureVersion(featureVersion);
      opening = service.openGroup(config, stateMachine, process.createSerialExecutor());
    }

    String getHost() {
      return machine.getHost();
    }

    boolean isOpen() {
      return !process.isCrashed() && opening.isDone();
    }

    ReplicatedGroup<Integer> getGroup() {
      return simulator.waitFor(opening);
    }

    CompletableFuture<Integer> append(long value) {
      return getGroup().append(ListStateMachine.createCommand(value, 40));
    }
  }

  SimulatedGroup(long seed, int founderCount, int nodeCount, ReadBarrierMode barrierMode) {
    this(
        seed,
        founderCount,
        nodeCount,
        new ReplicationSettings(
            4096,
            1000,
            1024,
            barrierMode,
            ReplicationSettings.DEFAULT.readBarrierInterval(),
            1 << 20),
        /* diskBytes= */ 4 << 20);
  }

  SimulatedGroup(
      long seed, int founderCount, int nodeCount, ReplicationSettings settings, long diskBytes) {
    simulator = new Simulator(seed);
    network = new SimulatedNetwork(simulator);
    founders = IntStream.range(0, founderCount).mapToObj(NodeId::new).toList();
    this.settings = settings;
    IntStream.range(0, nodeCount).forEach(number -> nodes.add(new Node(number, diskBytes)));
    nodes.forEach(Node::start);
  }

  /** Sets the version of the running nodes, and of those that start later. */
  SimulatedGroup setFeatureVersion(FeatureVersion version) {
    featureVersion = version;
    nodes.forEach(node -> node.service.setFeatureVersion(version));
    return this;
  }

  Optional<Node> findLeader() {
    return nodes.stream()
        .filter(node -> node.isOpen() && node.process.isRunning())
        .filter(node -> node.getGroup().getStatus().isLeader())
        .findFirst();
  }

  Node waitForLeader() {
    simulator.waitUntil(() -> findLeader().isPresent());
    return findLeader().orElseThrow();
  }

  /** Waits for a leader, and for every founder that runs to have recovered. */
  Node waitUntilSettled() {
    waitForLeader();
    simulator.runFor(Duration.ofMillis(500));
    return waitForLeader();
  }

  void isolate(Node node) {
    nodes.forEach(other -> network.cutBothWays(node.getHost(), other.getHost()));
  }

  List<NodeId> getIds(int... numbers) {
    return IntStream.of(numbers).mapToObj(number -> nodes.get(number).id).toList();
  }
}
