package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives one of six nodes a fault that does not end, at one step of an operation. Every group keeps
 * its majority, so the operation must end, and the other nodes must serve requests.
 */
final class LastingFaultTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(6);

  /** A step is one of these messages, or a new version of the cluster map. */
  private static final Pattern STEP_MESSAGE_TYPE =
      Pattern.compile(
          "shard\\.(command|change_voters)|move\\..*|files\\.list|group\\.lease_checkpoint");

  enum Operation {
    MAPPING_CHANGE,
    CREATION,
    MOVE,
    DRAIN,
    VOTER_CHANGE;

    CompletableFuture<?> start(Scenario scenario, ClusterAdmin admin, SimulatedNode drainedNode) {
      return switch (this) {
        case MAPPING_CHANGE ->
            admin.putMapping(INDEX, parseJson("{'properties': {'color': {'type': 'keyword'}}}"));
        case CREATION -> {
          scenario.checkers.stopCheckingReplicas();
          yield admin.createIndex(
              "new", parseJson("{'partitions_per_generation': 2}"), parseJson("{}"), List.of());
        }
        case MOVE -> admin.startMove(INDEX, Scenario.PARTITION, scenario.target);
        case DRAIN -> admin.drainNodes(List.of(drainedNode.getName()));
        case VOTER_CHANGE -> admin.updateSettings(INDEX, parseJson("{'number_of_replicas': 4}"));
      };
    }
  }

  /** The faults of the seeded runs. A failing disk needs other settings, and has its own runs. */
  private static final List<LastingFault> SEEDED_FAULTS =
      List.copyOf(EnumSet.complementOf(EnumSet.of(LastingFault.FAILING_DISK)));

  static LongStream listShortSeeds() {
    return LongStream.range(0, 45);
  }

  static LongStream listLongSeeds() {
    long firstSeed = Long.getLong("kavra.first.seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kavra.seed.count", 900));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listShortSeeds")
  void operationEndsAndRequestsAreServed(long seed) {

    // The counts are coprime, so 45 consecutive seeds have every combination.
    Operation operation = Operation.values()[(int) (seed % Operation.values().length)];
    checkRandomStep(seed, operation, SEEDED_FAULTS.get((int) (seed % SEEDED_FAULTS.size())));
  }

  @ParameterizedTest
  @EnumSource
  void operationEndsDespiteAFailingDisk(Operation operation) {
    checkRandomStep(operation.ordinal(), operation, LastingFault.FAILING_DISK);
  }

  @Test
  void drainEndsIfTheLeaderOfItsTargetIsCutFromOneVoter() {
    new Run(/* seed= */ 7004, Operation.DRAIN, LastingFault.CUT_FROM_ONE_NODE).checkFaultAtStep(1);
  }

  @Test
  void writesSucceedWhileALeaderLosesItsDiskReserve() {
    new Run(/* seed= */ 19358, Operation.VOTER_CHANGE, LastingFault.FULL_DISK).checkFaultAtStep(27);
  }

  @Test
  void drainEndsIfTheTargetOfItsMoveHasASubstituteForAFullNode() {
    new Run(/* seed= */ 20008, Operation.DRAIN, LastingFault.FULL_DISK).checkFaultAtStep(17);
  }

  @Test
  void metadataVoterChangeEndsIfTheDiskOfTheControllerHangs() {
    new Run(/* seed= */ 20006, Operation.VOTER_CHANGE, LastingFault.HUNG_DISK).checkFaultAtStep(17);
  }

  @Test
  void voterChangeEndsWithASubstituteForANodeThatIsCutFromTheGroup() {
    new Run(/* seed= */ 9509, Operation.VOTER_CHANGE, LastingFault.CUT_FROM_OTHER_SHARD)
        .checkFaultAtStep(9);
  }

  @Tag("long")
  @TestFactory
  Stream<DynamicTest> operationEndsWithEachFaultAtEachStep() {
    long firstSeed = Long.getLong("kavra.first.seed", 0);
    return Stream.of(Operation.values())
        .flatMap(
            operation ->
                Stream.of(LastingFault.values())
                    .flatMap(
                        fault -> createStepTests(firstSeed + fault.ordinal(), operation, fault)));
  }

  private static Stream<DynamicTest> createStepTests(
      long seed, Operation operation, LastingFault fault) {
    return DynamicTest.stream(
        IntStream.rangeClosed(1, new Run(seed, operation, fault).countSteps()).boxed(),
        step -> "%s at step %d of %s".formatted(fault, step, operation),
        step -> new Run(seed, operation, fault).checkFaultAtStep(step));
  }

  private static void checkRandomStep(long seed, Operation operation, LastingFault fault) {
    SplittableRandom stepRandom = new SplittableRandom(seed).split();
    int step = stepRandom.nextInt(1, new Run(seed, operation, fault).countSteps() + 1);
    new Run(seed, operation, fault).checkFaultAtStep(step);
  }

  @Tag("long")
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listLongSeeds")
  void operationEndsAndRequestsAreServedWithManySeeds(long seed) {
    operationEndsAndRequestsAreServed(seed);
  }

  /** A started operation. Two runs of one seed are equal until one of them has a fault. */
  private static final class Run {
    private final long seed;
    private final Operation operation;
    private final LastingFault fault;
    private final Scenario scenario;
    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final SimulatedNode faultyNode;
    private final List<SimulatedNode> healthyNodes;
    private final List<SimulatedNode> otherShardNodes;
    private final long firstMapVersion;
    private final CompletableFuture<?> request;
    private int stepMessageCount;
    private boolean hasEnded;

    Run(long seed, Operation operation, LastingFault fault) {
      this.fault = fault;
      this.seed = seed;
      this.operation = operation;
      scenario = new Scenario(seed, fault.getSettings());
      cluster = scenario.cluster;
      simulator = scenario.simulator;
      SplittableRandom random = simulator.getRandom();
      faultyNode =
          switch (random.nextInt(4)) {
            case 0 -> cluster.findController().orElseThrow();
            case 1 -> scenario.getLeader(random.nextBoolean() ? scenario.source : scenario.target);
            default -> cluster.getNodes().get(random.nextInt(6));
          };
      healthyNodes = new ArrayList<>(cluster.getNodes());
      healthyNodes.remove(faultyNode);
      Collections.shuffle(healthyNodes, random);
      ShardId otherShard =
          faultyNode.findReplica(scenario.source) == null ? scenario.source : scenario.target;
      otherShardNodes =
          healthyNodes.stream().filter(node -> node.findReplica(otherShard) != null).toList();
      firstMapVersion = cluster.getNewestMap().getVersion();
      cluster
          .getNetwork()
          .addListener(
              message ->
                  stepMessageCount +=
                      STEP_MESSAGE_TYPE.matcher(message.typeName()).matches() ? 1 : 0);
      scenario.workload.start(Duration.ofMillis(500));
      request =
          operation.start(
              scenario,
              healthyNodes.getLast().getClusterNode().getAdmin(),
              cluster.getNodes().get(random.nextInt(6)));
    }

    int countSteps() {
      waitUntilEnded("%s without a fault".formatted(operation));
      return getStepCount();
    }

    void checkFaultAtStep(int step) {
      String description =
          "seed %d: %s of %s at step %d of %s".formatted(seed, fault, faultyNode, step, operation);
      simulator.runUntil(() -> getStepCount() >= step, Duration.ofMinutes(1));
      fault.injectFault(cluster, faultyNode, healthyNodes, otherShardNodes);
      if (fault == LastingFault.FULL_DISK) {
        simulator.schedule(COMPLETION_TIMEOUT.dividedBy(3), this::drainFaultyJoiner);
      }
      simulator.runFor(Duration.ofSeconds(10));
      waitUntilEnded(description);
      hasEnded = true;

      assertThat(new NodeClient(cluster, faultyNode).awaitStatus(request))
          .as(description)
          .isIn(200, 503);
      scenario.workload.stop();
      scenario.workload.getFailures().clear();
      for (SimulatedNode node : healthyNodes) {
        scenario.workload.getIds().forEach(id -> scenario.workload.indexDocument(node, id));
        scenario.workload.searchAll(node);
      }
      scenario.workload.stop();
      assertThat(scenario.workload.getFailures()).as(description).isEmpty();

      fault.endFault(cluster, faultyNode);
      cluster.waitUntilSettled();
      if (operation != Operation.CREATION) {
        scenario.assertInvariantsAndNoClientError();
      }
    }

    /** A move waits for a replica of its target that has a full disk, until that is drained. */
    private void drainFaultyJoiner() {
      ClusterMap map = cluster.getNewestMap();
      NodeId nodeId = faultyNode.getId();
      boolean isAwaited =
          map.getMoves().stream()
              .anyMatch(move -> map.getShard(move.target()).getServingReplicas().contains(nodeId));
      if (isAwaited && !hasEnded) {
        scenario.getAdmin().drainNodes(List.of(faultyNode.getName()));
      }
      simulator.schedule(Duration.ofSeconds(20), this::drainFaultyJoiner);
    }

    private int getStepCount() {
      return stepMessageCount + (int) (cluster.getNewestMap().getVersion() - firstMapVersion);
    }

    /** The planner starts its next step after a delay, so the map must be idle for some time. */
    private void waitUntilEnded(String description) {
      long deadlineNanos = simulator.getNowNanos() + COMPLETION_TIMEOUT.toNanos();
      for (int idleSeconds = 0; idleSeconds < 4; ) {
        simulator.runFor(Duration.ofSeconds(1));
        List<?> work = listUnfinishedWork();
        idleSeconds = work.isEmpty() ? idleSeconds + 1 : 0;
        if (simulator.getNowNanos() > deadlineNanos) {
          assertThat(work)
              .as("%s, with the nodes %s", description, cluster.getNewestMap().getNodes())
              .isEmpty();
        }
      }
    }

    private List<?> listUnfinishedWork() {
      ClusterMap map = cluster.getNewestMap();
      return Stream.of(
              Stream.of(request).filter(future -> !future.isDone()),
              map.getSchemaChanges().stream(),
              map.getMoves().stream(),
              map.getShards().stream()
                  .filter(
                      shard ->
                          shard.state() == ShardState.CREATING || shard.membership().isChanging()),
              Stream.of(map.getMetadataGroup()).filter(GroupMembership::isChanging),
              map.getNodes().stream()
                  .filter(node -> node.state() == NodeState.DRAINING && !map.isDrained(node.id())))
          .flatMap(items -> items)
          .toList();
    }
  }
}
