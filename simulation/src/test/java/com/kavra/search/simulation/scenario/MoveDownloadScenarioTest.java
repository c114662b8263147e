package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The downloads that the target of a move holds while the source changes its leader. */
final class MoveDownloadScenarioTest {
  private static final int LEADER_CHANGE_COUNT = 3;

  @Test
  void targetDiscardsTheDownloadsOfEarlierLeaders() throws IOException {
    Scenario scenario = new Scenario(1);
    var imports = scenario.holdMessages("Import");
    scenario.startMove(scenario.target);
    scenario.waitUntilHeld(imports);

    for (int change = 0; change < LEADER_CHANGE_COUNT; change++) {
      var leader = scenario.getLeader(scenario.source);
      leader.crash();
      scenario.getLeader(scenario.source);
      leader.ensureRunning();
      scenario.simulator.runFor(Duration.ofSeconds(5));
    }

    var replica = scenario.getLeader(scenario.target).findReplica(scenario.target);
    assertThat(replica.getStateMachine().getImports().countPreparedImports())
        .as("loaded downloads, of the current leader and at most one other")
        .isBetween(1, 2);
    Path importsDirectory = replica.getDirectory().getExportsDirectory().resolveSibling("imports");
    try (Stream<Path> downloads = Files.list(importsDirectory)) {
      assertThat(downloads).as("downloads on the disk").hasSize(1);
    }

    imports.release();
    scenario.assertInvariantsAndNoClientError();
    assertThat(replica.getStateMachine().getMetadata().getPartitions().getOwnedPartitions())
        .contains(Scenario.PARTITION);
  }
}
