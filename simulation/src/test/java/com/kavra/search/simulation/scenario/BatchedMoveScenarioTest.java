package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.cluster.search.protocol.PartitionSet;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.check.Checkers;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.scenario.CrashAtEveryStepTest.CrashedRole;
import com.kavra.search.simulation.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes become six, so that half of two generations moves in one batch under traffic. */
final class BatchedMoveScenarioTest {
  private static final int SEED_COUNT = Integer.getInteger("kavra.scenario.seeds", 1);
  private static final int SLOT_COUNT = 8;
  private static final int MOVE_COUNT = SLOT_COUNT;
  private static final ShardId SOURCE = new ShardId(0);
  private static final ShardId TARGET = new ShardId(1);

  private final Multiset<String> sentKinds = HashMultiset.create();
  private SimulatedCluster cluster;
  private Simulator simulator;
  private Workload workload;
  private Checkers checkers;

  enum BatchStep {
    BEGUN,
    EXPORTED,
    IMPORT_SENT,
    IMPORTED,
    CHANGES_SENT,
    FENCED,
    ACTIVATE_SENT,
    ACTIVATED,
    DROPPED
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void batchHasOneImportOneCutoverAndOneMapChange(long seed) {
    startGrowth(seed);
    Set<List<Integer>> observedCounts = new HashSet<>();

    simulator.waitUntil(
        () -> {
          observedCounts.add(
              List.of(
                  countPartitions(SOURCE, PartitionPhase.FENCED),
                  countPartitions(TARGET, PartitionPhase.ACTIVE),
                  countMappedPartitions()));
          return countMappedPartitions() == MOVE_COUNT;
        });

    assertThat(observedCounts).flatMap(counts -> counts).containsOnly(0, MOVE_COUNT);
    assertThat(sentKinds.count("Import")).isEqualTo(1);
    checkGrownCluster();
  }

  @ParameterizedTest(name = "{1} crashes at {0}, seed {2}")
  @MethodSource("listCrashCases")
  void batchCompletes(BatchStep step, CrashedRole role, long seed) {
    startGrowth(seed);
    simulator.waitUntil(() -> isReached(step));

    SimulatedNode node =
        switch (role) {
          case SOURCE_LEADER -> awaitLeader(SOURCE);
          case TARGET_LEADER -> awaitLeader(TARGET);
          case CONTROLLER -> cluster.findController().orElseThrow();
        };
    node.crash();
    simulator.runFor(Duration.ofMillis(simulator.getRandom().nextInt(4000)));
    node.ensureRunning();

    checkGrownCluster();
  }

  @ParameterizedTest(name = "move {1} at {0}")
  @MethodSource("listAbortCases")
  void abortOfOneMoveLetsTheOthersComplete(String heldKind, int moveIndex) {
    startGrowth(1);
    Hold hold = cluster.getNetwork().holdMessages(message -> getKind(message).equals(heldKind));
    simulator.waitUntil(() -> hold.getHeldCount() > 0);
    MoveInfo aborted =
        cluster.getNewestMap().getMoves().stream()
            .sorted(Comparator.comparingLong(MoveInfo::id))
            .toList()
            .get(moveIndex);

    simulator.waitFor(
        cluster.getNodes().getFirst().getClusterNode().getAdmin().abortMove(aborted.id()));
    simulator.waitUntil(
        () ->
            cluster.getNewestMap().findMove(aborted.id()) == null
                || isReached(BatchStep.FENCED)
                || sentKinds.contains("Abort"));
    hold.release();
    simulator.waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());

    // The owner of a shared export aborts with it.
    assertThat(countMappedPartitions()).isGreaterThanOrEqualTo(MOVE_COUNT - 2);
    cluster.waitUntilSettled();
    checkers.checkSettledState();
    assertThat(workload.getFailures()).isEmpty();
  }

  @Test
  void searchAsksForAllFencedPartitionsAtOnce() {
    startGrowth(1);
    Hold activations =
        cluster.getNetwork().holdMessages(message -> getKind(message).equals("Activate"));
    simulator.waitUntil(() -> activations.getHeldCount() > 0);
    List<Integer> fencedCounts = new ArrayList<>();
    cluster
        .getNetwork()
        .addListener(
            message -> {
              if (message.body() instanceof ReadRequest<?> request) {
                request.targets().stream()
                    .filter(target -> target.permittedFenceEpoch() != ShardTarget.NO_FENCE)
                    .forEach(target -> fencedCounts.add(target.partitions().getSize()));
              }
            });

    simulator.waitFor(workload.searchPage(cluster.getNodes().getLast(), 10));

    assertThat(fencedCounts).contains(MOVE_COUNT);
    activations.release();
    checkGrownCluster();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void searchWaitsForAShortFenceAndFiltersNoPartition(long seed) {
    startGrowth(seed);
    Hold activations =
        cluster.getNetwork().holdMessages(message -> getKind(message).equals("Activate"));
    simulator.waitUntil(() -> activations.getHeldCount() > 0);
    List<ShardTarget> targets = new ArrayList<>();
    cluster
        .getNetwork()
        .addListener(
            message -> {
              if (message.body() instanceof ReadRequest<?> request) {
                targets.addAll(request.targets());
              }
            });

    CompletableFuture<?> search = workload.searchPage(cluster.getNodes().getLast(), 10);
    simulator.runFor(Duration.ofMillis(50));
    assertThat(search).isNotDone();
    activations.release();
    simulator.waitFor(search);

    assertThat(targets)
        .isNotEmpty()
        .allMatch(target -> target.permittedFenceEpoch() == ShardTarget.NO_FENCE);
    checkGrownCluster();
  }

  @Test
  void sourceRehearsesSearchesOfTwoShardsBeforeItsFirstSplit() {
    startGrowth(1);
    Hold imports = cluster.getNetwork().holdMessages(message -> getKind(message).equals("Import"));
    Set<ShardTarget> requestedTargets = new HashSet<>();
    List<NodeId> sourceNodes = cluster.getNewestMap().getShard(SOURCE).getVoters();
    cluster
        .getNetwork()
        .addListener(
            message -> {
              if (message.body() instanceof ReadRequest<?> request) {
                requestedTargets.addAll(request.targets());
              }
            });
    SimulatedNode coordinator =
        cluster.getNodes().stream()
            .filter(node -> sourceNodes.contains(node.getId()))
            .findFirst()
            .orElseThrow();

    for (int count = 0; count < 20; count++) {
      simulator.waitFor(workload.searchPage(coordinator, 10));
    }

    PartitionSet leaving =
        PartitionSet.copyOf(
            cluster.getNewestMap().getMoves().stream().map(MoveInfo::partition).toList());
    assertThat(requestedTargets).contains(new ShardTarget(SOURCE, leaving, ShardTarget.NO_FENCE));
    imports.release();
    checkGrownCluster();
  }

  private void startGrowth(long seed) {
    cluster = SimulatedCluster.start(seed, 3, SimulationSettings.DEFAULT);
    simulator = cluster.getSimulator();
    cluster.createIndex(
        "{\"partitions_per_generation\": %d, \"number_of_replicas\": 2}".formatted(SLOT_COUNT));
    workload = new Workload(cluster);
    checkers = Checkers.attach(cluster, workload);
    for (int id = 0; id < 24; id++) {
      if (id == 12) {
        simulator.waitFor(
            cluster
                .getNodes()
                .getFirst()
                .getClusterNode()
                .getAdmin()
                .rollOverIndex(SimulatedCluster.INDEX_NAME));
      }
      simulator.waitFor(workload.indexDocument(cluster.getNodes().getFirst(), "id-" + id));
    }
    cluster
        .getNetwork()
        .holdMessages(
            message -> {
              sentKinds.add(getKind(message));
              return false;
            });
    for (int i = 0; i < 3; i++) {
      cluster.addNode();
    }
    simulator.waitUntil(() -> !cluster.getNewestMap().getMoves().isEmpty());
    workload.start(Duration.ofMillis(10));
  }

  private boolean isReached(BatchStep step) {
    return switch (step) {
      case BEGUN -> countPartitions(SOURCE, PartitionPhase.EXPORTING) > 0;
      case EXPORTED -> sentKinds.contains("move.stage");
      case IMPORT_SENT -> sentKinds.contains("Import");
      case IMPORTED -> countPartitions(TARGET, PartitionPhase.IMPORTING) > 0;
      case CHANGES_SENT -> sentKinds.contains("ApplyChanges");
      case FENCED -> countPartitions(SOURCE, PartitionPhase.FENCED) > 0;
      case ACTIVATE_SENT -> sentKinds.contains("Activate");
      case ACTIVATED -> countPartitions(TARGET, PartitionPhase.ACTIVE) > 0;
      case DROPPED -> countPartitions(SOURCE, PartitionPhase.MOVED) > 0;
    };
  }

  private void checkGrownCluster() {
    cluster.waitUntilSettled();
    checkers.checkSettledState();
    assertThat(workload.getFailures()).isEmpty();
    assertThat(countMappedPartitions()).isEqualTo(MOVE_COUNT);
    assertThat(countPartitions(SOURCE, PartitionPhase.MOVED)).isEqualTo(MOVE_COUNT);
  }

  private SimulatedNode awaitLeader(ShardId shard) {
    simulator.waitUntil(() -> cluster.findLeader(shard).isPresent());
    return cluster.findLeader(shard).orElseThrow();
  }

  private int countPartitions(ShardId shard, PartitionPhase phase) {
    return (int)
        cluster.findNewestReplica(shard).stream()
            .flatMap(
                replica ->
                    replica
                        .getStateMachine()
                        .getMetadata()
                        .getPartitions()
                        .getStates()
                        .values()
                        .stream())
            .filter(state -> state.phase() == phase)
            .count();
  }

  private int countMappedPartitions() {
    return cluster
        .getNewestMap()
        .getRouting(cluster.getIndex().id())
        .getPartitionsByShard()
        .getOrDefault(TARGET, List.of())
        .size();
  }

  private static String getKind(SimulatedNetwork.Message message) {
    return message.body() instanceof ShardMessages.CommandRequest(var _, ShardCommand command)
        ? command.listSteps().getFirst().getClass().getSimpleName()
        : message.typeName();
  }

  private static List<Arguments> listCrashCases() {
    List<Arguments> cases = new ArrayList<>();
    for (BatchStep step : BatchStep.values()) {
      for (CrashedRole role : CrashedRole.values()) {
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
          cases.add(Arguments.of(step, role, seed));
        }
      }
    }
    return cases;
  }

  private static List<Arguments> listAbortCases() {
    return Stream.of("move.stage", "Import", "ApplyChanges", "Activate")
        .flatMap(kind -> Stream.of(Arguments.of(kind, 0), Arguments.of(kind, 3)))
        .toList();
  }
}
