package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.model.cluster.AliasOptions;
import com.kavra.search.model.cluster.IndexTemplate;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node whose map has missed a change of a template or an alias must still apply it. */
final class StaleDefinitionScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 6, SimulationSettings.DEFAULT);
  private final NodeClient controller = NodeClient.connectToController(cluster);
  private final NodeClient client = NodeClient.connectOutsideMetadataGroup(cluster);

  @Test
  void writeCreatesItsIndexFromAMissedTemplate() {
    byte[] body =
        Json.MAPPER.writeValueAsBytes(
            parseJson("{'index_patterns': ['new-*'], 'aliases': {'all-new': {}}}"));
    var key = new IndexTemplate.Key(IndexTemplate.Kind.LEGACY, "new");
    client.holdPolls();
    controller
        .getAdmin()
        .putTemplate(JsonCursor.parse(body, cursor -> IndexTemplate.read(cursor, key)), false);
    cluster
        .getSimulator()
        .waitUntil(() -> !cluster.getNewestMap().getTemplates().listAll().isEmpty());

    assertThat(client.executeBulk(createIndexRequest("new-1", "a", "{}"))).containsExactly(200);
    assertThat(cluster.getNewestMap().getNameResolver().findIndices("all-new")).hasSize(1);
  }

  @Test
  void writeDoesNotReachAFormerWriteIndex() {
    cluster.createIndex(2, 2);
    setWriteIndex(true);
    cluster.getSimulator().runFor(Duration.ofSeconds(1));
    client.holdPolls();
    setWriteIndex(false);

    assertThat(client.executeBulk(createIndexRequest("live", "a", "{}"))).containsExactly(400);
  }

  private void setWriteIndex(boolean isWriteIndex) {
    var options = new AliasOptions(null, isWriteIndex);
    controller
        .getAdmin()
        .updateAliases(
            List.of(new AliasAction(AliasAction.Type.ADD, INDEX, "live", options, false)));
    cluster
        .getSimulator()
        .waitUntil(() -> cluster.getIndex().getAliasOptions("live").equals(options));
  }
}
