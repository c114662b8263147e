package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The target of a move has a new field before its source. The cutover must not index that field in
 * a document that was written before it.
 */
final class LateFieldMoveTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final String COLOR_MAPPING = "{'properties': {'color': {'type': 'keyword'}}}";

  private Scenario scenario;
  private NodeClient client;
  private Hold moveCommands;
  private Hold sourceSchema;

  /** A write during the first {@code ApplyChanges} is sent only after the fence. */
  @ParameterizedTest
  @CsvSource({
    "V3, Import, false",
    "V4, Import, false",
    "V5, Import, false",
    "V5, Import, true",
    "V3, ApplyChanges, false",
    "V4, ApplyChanges, false",
    "V5, ApplyChanges, false",
    "V5, ApplyChanges, true"
  })
  void documentDoesNotGainTheField(
      FeatureVersion version, String heldCommand, boolean changesLeader) {
    writeDuringMove(version, heldCommand, "{'dynamic': false}", "{'color':'red','value':1001}");
    client.getAdmin().putMapping(INDEX, parseJson(COLOR_MAPPING));

    continueMoveBeforeSourceHasField(Duration.ofMillis(500));
    if (changesLeader) {
      scenario.crashAndRestart(scenario.getLeader(scenario.source));
    }
    finishMove();

    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.source);
  }

  /** The target then still reports the previous epoch as its oldest. */
  @ParameterizedTest
  @ValueSource(strings = {"Import", "ApplyChanges"})
  void nullDoesNotGainTheNullValueOfADynamicField(String heldCommand) {
    String field = "{'type': 'keyword', 'null_value': 'none'}";
    writeDuringMove(
        FeatureVersion.LATEST,
        heldCommand,
        "{'dynamic_templates': [{'colors': {'match': 'color', 'mapping': %s}}]}".formatted(field),
        "{'color':null,'value':1001}");
    client.startBulk(createIndexRequest(INDEX, "other", "{'color':'red','value':1002}"));

    continueMoveBeforeSourceHasField(Duration.ofMillis(500));
    finishMove();

    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.source);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Import", "ApplyChanges"})
  void moveOfDocumentsWithoutTheFieldCompletes(String heldCommand) {
    writeDuringMove(FeatureVersion.LATEST, heldCommand, "{'dynamic': false}", "{'value':1001}");
    client.getAdmin().putMapping(INDEX, parseJson(COLOR_MAPPING));

    continueMoveBeforeSourceHasField(Duration.ofMillis(500));
    finishMove();

    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.target);
  }

  @Test
  void fenceEndsWhileTheSourceLacksTheField() {
    writeDuringMove(
        FeatureVersion.LATEST,
        "ApplyChanges",
        "{'dynamic': false}",
        "{'color':'red','value':1001}");
    client.getAdmin().putMapping(INDEX, parseJson(COLOR_MAPPING));

    continueMoveBeforeSourceHasField(Duration.ofSeconds(2));

    assertThat(scenario.getPhase(scenario.source)).isEqualTo(PartitionPhase.ACTIVE);
  }

  private void writeDuringMove(
      FeatureVersion version, String heldCommand, String mapping, String document) {
    scenario = new Scenario(/* seed= */ 1, SimulationSettings.DEFAULT.withFeatureVersion(version));
    client = NodeClient.connectToController(scenario.cluster);
    // The network cannot hold the commands that the controller sends to its own node.
    assertThat(client.node()).isNotEqualTo(scenario.getLeader(scenario.source));
    scenario.simulator.waitFor(client.getAdmin().putMapping(INDEX, parseJson(mapping)));
    moveCommands = scenario.holdMessages(heldCommand);
    scenario.simulator.waitFor(scenario.startMove(scenario.target));
    scenario.waitUntilHeld(moveCommands);
    assertThat(client.executeBulk(createIndexRequest(INDEX, scenario.getNewId(), document)))
        .containsExactly(200);
    sourceSchema =
        scenario
            .cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.body() instanceof ShardMessages.CommandRequest request
                        && request.command() instanceof ShardCommand.ChangeSchema
                        && request.shardId().equals(scenario.source));
  }

  private void continueMoveBeforeSourceHasField(Duration duration) {
    scenario.simulator.waitUntil(() -> hasColorField(scenario.target));
    moveCommands.release();
    scenario.simulator.runFor(duration);
    assertThat(hasColorField(scenario.source)).isFalse();
  }

  private void finishMove() {
    sourceSchema.release();
    scenario.waitUntilMovesEnd();
  }

  private boolean hasColorField(ShardId shard) {
    return scenario.getMetadata(shard).getSchema().mapping().findField("color") != null;
  }
}
