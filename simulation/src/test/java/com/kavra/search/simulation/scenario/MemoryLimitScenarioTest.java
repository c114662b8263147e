package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.state.ShardStateMachine;
import com.kavra.search.model.ShardId;
import com.kavra.search.simulation.engine.MemoryEngine;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The node of one follower reaches a memory limit. */
final class MemoryLimitScenarioTest {
  private final Scenario scenario = new Scenario(1);

  @AfterEach
  void assertInvariants() {
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void moveWhoseChangedIdsExceedTheLimitDropsThemWhileItsTargetIsUnavailable() {
    var staging = scenario.holdMessages("move.stage");
    var aborts = scenario.holdMessages("Abort");
    scenario.simulator.waitFor(scenario.startMove(scenario.target));
    scenario.waitUntilHeld(staging);
    ShardStateMachine follower = getFollower(scenario.source);
    writeDocuments();
    assertThat(follower.getMetadata().computeMoveBytes()).isGreaterThan(1_000);

    ((MemoryEngine) follower.getEngine()).setMetadataShareBytes(1_000);
    scenario.simulator.runFor(Duration.ofSeconds(3));
    writeDocuments();
    assertThat(follower.getMetadata().getOutgoingMoves()).hasSize(1);
    assertThat(follower.getMetadata().computeMoveBytes()).isZero();

    staging.release();
    aborts.release();
    scenario.waitUntilMovesEnd();
    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.source);
    scenario.movePartition(scenario.target);
  }

  @Test
  void idleSessionsExpireAtTheLimitAndWritesContinue() {
    ShardStateMachine follower = getFollower(scenario.source);
    scenario.simulator.runFor(Duration.ofSeconds(3));
    assertThat(follower.getMetadata().getSessionBytes()).isPositive();

    ((MemoryEngine) follower.getEngine()).setMetadataShareBytes(0);
    scenario.simulator.runFor(Duration.ofSeconds(3));
    assertThat(follower.getMetadata().getSessionBytes()).isZero();
    writeDocuments();
  }

  @Test
  void moveWaitsForAVoterWhoseColumnsAreFull() {
    MemoryEngine engine = (MemoryEngine) getFollower(scenario.target).getEngine();
    engine.setMaxDocumentCount(0);
    scenario.simulator.waitFor(scenario.startMove(scenario.target));
    scenario.simulator.runFor(Duration.ofSeconds(20));
    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.source);

    engine.setMaxDocumentCount(Long.MAX_VALUE);
    scenario.waitUntilMovesEnd();
    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.target);
  }

  private ShardStateMachine getFollower(ShardId shard) {
    return scenario.getFollower(shard).findReplica(shard).getStateMachine();
  }

  private void writeDocuments() {
    for (int number = 0; number < 30; number++) {
      scenario.indexDocument(scenario.cluster.getNodes().getFirst(), "id-" + number);
    }
  }
}
