package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A drain's planned joiner has space for a checkpoint, but not the reserve to receive entries. */
final class AlmostFullJoinerScenarioTest {
  private final SingleShardScenario scenario = new SingleShardScenario(/* seed= */ 1, 5);
  private SimulatedNode drained;
  private SimulatedNode joiner;
  private boolean isJoinerFull = true;

  @BeforeEach
  void drainAndWrite() {
    scenario.writeDocuments(200);
    drained = scenario.getVoters().getFirst();
    List<NodeId> voters = scenario.getShard().getVoters();
    NodeClient client = NodeClient.connectToController(scenario.cluster);
    client.getAdmin().drainNodes(List.of(drained.getName()));
    scenario.simulator.waitUntil(() -> scenario.getShard().membership().isChanging());
    joiner =
        scenario.cluster.getNodes().stream()
            .filter(
                node ->
                    scenario.getShard().membership().isHostedBy(node.getId())
                        && !voters.contains(node.getId()))
            .findFirst()
            .orElseThrow();
    // The node frees space when it deletes a checkpoint.
    scenario
        .cluster
        .getNetwork()
        .addListener(
            message -> {
              if (isJoinerFull && message.fromHost().equals(joiner.getName())) {
                joiner.getMachine().fillDisk(/* freeBytes= */ 12 << 10);
              }
            });
    var copies =
        scenario
            .cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("files.list"));
    scenario.simulator.schedule(Duration.ofSeconds(3), copies::release);
    for (int second = 0; second < 50; second++) {

      for (int number = 0; number < 10; number++) {
        scenario.workload.indexDocument(client.node(), "id-" + number);
      }
      scenario.runSeconds(1);
    }
  }

  @Test
  void substituteTakesTheCopy() {
    assertThat(scenario.getShard().getVoters()).hasSize(3).doesNotContain(drained.getId());
  }

  @Test
  void joinerIsNotRetriedUntilItHasSpace() {
    long changeNumber = scenario.getShard().membership().changeNumber();
    scenario.runSeconds(120);
    assertThat(scenario.getShard().membership().changeNumber()).isEqualTo(changeNumber);
    assertThat(scenario.getShard().membership().isChanging()).isFalse();

    isJoinerFull = false;
    joiner.getMachine().freeDisk();
    scenario.runSeconds(10);
    assertThat(scenario.getShard().getVoters())
        .contains(joiner.getId())
        .isEqualTo(scenario.getShard().plannedVoters());
  }
}
