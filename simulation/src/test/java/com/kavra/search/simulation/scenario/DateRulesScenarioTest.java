package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.IndexTemplate;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A date field reads its values by the rules of the feature version that added it. */
final class DateRulesScenarioTest {
  private static final String DATE = "{'type': 'date', 'format': 'date||epoch_millis'}";
  private static final String MAPPING =
      "{'properties': {'day': %s}, 'dynamic_templates': [{'a': {'match': 'late', 'mapping': %s}}]}"
          .formatted(DATE, DATE);
  private static final long YEAR_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  @Test
  void onlyFieldsThatAreAddedAfterTheFinalizationReadAYear() {
    SimulatedCluster cluster =
        SimulatedCluster.start(
            1, 3, SimulationSettings.DEFAULT.withFeatureVersion(FeatureVersion.V4));
    NodeClient client = NodeClient.connectToController(cluster);
    client.createIndex("old", "{}", MAPPING);

    cluster.getSimulator().waitFor(client.getAdmin().finalizeUpgrade());
    client.createIndex("new", "{}", MAPPING);

    assertThat(
            client.executeBulk(
                NodeClient.createIndexRequest("old", "a", "{'value': 1, 'late': '2026-03-05'}")))
        .containsExactly(200);
    assertThat(encodeYear(client, "old", "day")).isEqualTo(2026);
    assertThat(encodeYear(client, "old", "late")).isEqualTo(YEAR_MILLIS);
    assertThat(encodeYear(client, "new", "day")).isEqualTo(YEAR_MILLIS);
  }

  @Test
  void writeThatCreatesItsIndexOrFieldHasTheNewRules() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
    NodeClient client = NodeClient.connectToController(cluster);
    byte[] body =
        Json.MAPPER.writeValueAsBytes(
            NodeClient.parseJson("{'index_patterns': ['new'], 'mappings': " + MAPPING + "}"));
    var key = new IndexTemplate.Key(IndexTemplate.Kind.LEGACY, "new");
    IndexTemplate template = JsonCursor.parse(body, cursor -> IndexTemplate.read(cursor, key));
    cluster.getSimulator().waitFor(client.getAdmin().putTemplate(template, false));

    for (String source : List.of("{'day': '2026-03'}", "{'late': '2026-03'}")) {
      assertThat(client.executeBulk(NodeClient.createIndexRequest("new", "a", source)))
          .containsExactly(200);
    }
  }

  @Test
  void inferredDateFieldUsesTheBundledTimeZones() {
    NodeClient client =
        NodeClient.connectToController(SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT));

    assertThat(
            client.executeBulk(
                NodeClient.createIndexRequest(
                    "new", "a", "{'day': '2026-03-05T07:08:09Europe/Paris'}")))
        .containsExactly(200);

    // Only the JDK has this zone.
    assertThat(
            client.executeBulk(
                NodeClient.createIndexRequest(
                    "new", "a", "{'day': '2026-03-05T07:08:09SystemV/EST5'}")))
        .containsExactly(400);
  }

  private static long encodeYear(NodeClient client, String index, String field) {
    return client.getIndex(index).schema().mapping().findField(field).encodeValue("2026");
  }
}
