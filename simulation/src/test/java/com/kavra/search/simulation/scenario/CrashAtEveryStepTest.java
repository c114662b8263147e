package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.Generation;
import com.kavra.search.model.cluster.GenerationState;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Crashes the source's leader, the target's leader and the controller at every step of a move, an
 * abort and a rollover, while clients write and search. A step that is a log record is caught when
 * its first replica has applied it, before it is acknowledged.
 */
final class CrashAtEveryStepTest {
  private static final int SEED_COUNT = Integer.getInteger("kavra.scenario.seeds", 1);

  enum CrashedRole {
    SOURCE_LEADER,
    TARGET_LEADER,
    CONTROLLER;

    SimulatedNode findNode(Scenario scenario) {
      return switch (this) {
        case SOURCE_LEADER -> scenario.getLeader(scenario.source);
        case TARGET_LEADER -> scenario.getLeader(scenario.target);
        case CONTROLLER -> scenario.cluster.findController().orElseThrow();
      };
    }
  }

  enum MoveStep {
    PLANNED,
    BEGUN,
    EXPORTED,
    DOWNLOADING,
    IMPORT_SENT,
    IMPORTED,
    CHANGES_SENT,
    FENCED,
    ACTIVATE_SENT,
    ACTIVATED,
    DROPPED,
    MAP_UPDATED;

    boolean isReached(Scenario scenario) {
      return switch (this) {
        case PLANNED -> !scenario.cluster.getNewestMap().getMoves().isEmpty();
        case BEGUN -> scenario.getPhase(scenario.source) == PartitionPhase.EXPORTING;
        case EXPORTED -> scenario.wasSent("move.stage");
        case DOWNLOADING -> scenario.wasSent("move.stage") && scenario.wasSent("files.read");
        case IMPORT_SENT -> scenario.wasSent("Import");
        case IMPORTED -> scenario.getPhase(scenario.target) == PartitionPhase.IMPORTING;
        case CHANGES_SENT -> scenario.wasSent("ApplyChanges");
        case FENCED -> scenario.getPhase(scenario.source) == PartitionPhase.FENCED;
        case ACTIVATE_SENT -> scenario.wasSent("Activate");
        case ACTIVATED -> scenario.getPhase(scenario.target) == PartitionPhase.ACTIVE;
        case DROPPED -> scenario.getPhase(scenario.source) == PartitionPhase.MOVED;
        case MAP_UPDATED -> scenario.getMappedOwner().equals(scenario.target);
      };
    }
  }

  enum AbortStep {
    ABORT_SENT,
    ABORTED,
    RECLAIMED;

    boolean isReached(Scenario scenario) {
      return switch (this) {
        case ABORT_SENT -> scenario.wasSent("Abort");
        case ABORTED -> scenario.getPhase(scenario.target) == PartitionPhase.ABSENT;
        case RECLAIMED -> scenario.getPhase(scenario.source) == PartitionPhase.ACTIVE;
      };
    }
  }

  enum RolloverStep {
    PLANNED,
    FIRST_PARTITION_CREATED,
    GENERATION_OPEN,
    FIRST_PARTITION_SEALED,
    GENERATION_SEALED;

    boolean isReached(Scenario scenario) {
      Stream<ShardId> shards = Stream.of(scenario.source, scenario.target);
      return switch (this) {
        case PLANNED -> scenario.getRouting().getAllGenerations().size() == 2;
        case FIRST_PARTITION_CREATED ->
            shards.anyMatch(
                shard ->
                    scenario.getMetadata(shard).getPartitions().getOwnedPartitions().size() == 2);
        case GENERATION_OPEN -> scenario.getRouting().getGenerations().size() == 2;
        case FIRST_PARTITION_SEALED ->
            shards.anyMatch(
                shard ->
                    !scenario.getMetadata(shard).getPartitions().getSealedPartitions().isEmpty());
        case GENERATION_SEALED ->
            scenario.getRouting().findGeneration(0).state() == GenerationState.SEALED;
      };
    }
  }

  @ParameterizedTest(name = "{1} crashes at {0}, seed {2}")
  @MethodSource("listMoveCases")
  void moveCompletes(MoveStep step, CrashedRole crashedRole, long seed) {
    Scenario scenario = startScenario(seed);
    scenario.startMove(scenario.target);

    scenario.simulator.waitUntil(() -> step.isReached(scenario));
    scenario.crashAndRestart(crashedRole.findNode(scenario));

    scenario.assertInvariantsAndNoClientError();
    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.target);
    assertThat(scenario.getPhase(scenario.source)).isEqualTo(PartitionPhase.MOVED);
  }

  @ParameterizedTest(name = "{1} crashes at {0}, seed {2}")
  @MethodSource("listAbortCases")
  void abortOfAFencedMoveReturnsThePartition(AbortStep step, CrashedRole crashedRole, long seed) {
    Scenario scenario = startScenario(seed);
    Hold activations = scenario.holdMessages("Activate");
    long moveId = scenario.simulator.waitFor(scenario.startMove(scenario.target));
    scenario.waitUntilHeld(activations);
    scenario.getAdmin().abortMove(moveId);

    scenario.simulator.waitUntil(() -> step.isReached(scenario));
    scenario.crashAndRestart(crashedRole.findNode(scenario));
    scenario.waitUntilMovesEnd();
    activations.release();

    scenario.assertInvariantsAndNoClientError();
    assertThat(scenario.getPhase(scenario.source)).isEqualTo(PartitionPhase.ACTIVE);
    assertThat(scenario.getPhase(scenario.target)).isEqualTo(PartitionPhase.ABSENT);
  }

  @ParameterizedTest(name = "{1} crashes at {0}, seed {2}")
  @MethodSource("listRolloverCases")
  void rolloverCompletes(RolloverStep step, CrashedRole crashedRole, long seed) {
    Scenario scenario = startScenario(seed);
    scenario.getAdmin().rollOverIndex(SimulatedCluster.INDEX_NAME);

    scenario.simulator.waitUntil(() -> step.isReached(scenario));
    scenario.crashAndRestart(crashedRole.findNode(scenario));

    scenario.assertInvariantsAndNoClientError();
    assertThat(scenario.getRouting().getAllGenerations())
        .extracting(Generation::state)
        .containsExactly(GenerationState.SEALED, GenerationState.OPEN);
  }

  private static Scenario startScenario(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.startClients();
    return scenario;
  }

  private static List<Arguments> listMoveCases() {
    return listCases(MoveStep.values());
  }

  private static List<Arguments> listAbortCases() {
    return listCases(AbortStep.values());
  }

  private static List<Arguments> listRolloverCases() {
    return listCases(RolloverStep.values());
  }

  private static List<Arguments> listCases(Enum<?>[] steps) {
    List<Arguments> cases = new ArrayList<>();
    for (int round = 0; round < SEED_COUNT; round++) {
      for (Enum<?> step : steps) {
        for (CrashedRole crashedRole : CrashedRole.values()) {
          cases.add(Arguments.of(step, crashedRole, (long) cases.size()));
        }
      }
    }
    return cases;
  }
}
