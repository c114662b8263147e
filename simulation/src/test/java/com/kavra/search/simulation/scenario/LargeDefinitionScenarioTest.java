package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Index definitions near the 16 MiB of a log entry, through the controller. */
final class LargeDefinitionScenarioTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT.withDiskBytes(512 << 20));
  private final NodeClient client = NodeClient.connectToController(cluster);

  @Test
  void schemaThatFitsNoLogEntryIsRefused() {
    assertThatThrownBy(() -> createIndex("first", 15_000_000))
        .hasMessageContaining("at most 14680064 bytes");

    assertThat(cluster.getNewestMap().getIndices().size()).isZero();
  }

  /** Each of the 900 analyzers would build 4M pairs, far more than the heap of the test holds. */
  @Test
  void analyzersThatExceedTheHeapAreRefusedBeforeTheyAreBuilt() {
    String settings =
        "{'analysis': {'filter': {'wide': {'type': 'synonym', 'synonyms': ['%s']}}, 'analyzer': {%s}}}"
            .formatted(
                joinItems("word%d"),
                joinItems("'a%d': {'tokenizer': 'standard', 'filter': ['wide']}", 900));

    assertThatThrownBy(() -> client.createIndex("first", settings, "{}"))
        .hasMessageContaining("a quarter of the controller's heap");
  }

  @Test
  void synonymsInManyAnalyzersAreRefusedBeforeTheyAreAnalyzed() {
    // An analysis would throw at the first rule.
    String settings =
        "{'analysis': {'filter': {'s': {'type': 'synonym', 'synonyms': ['a => b => c', %s]}}, 'analyzer': {%s}}}"
            .formatted(
                joinItems("'a%1$d, b%1$d'", 50_000),
                joinItems("'a%d': {'tokenizer': 'standard', 'filter': ['s']}", 70));

    assertThatThrownBy(() -> client.createIndex("first", settings, "{}"))
        .hasMessageContaining("counted once for each analyzer");
  }

  @Test
  void synonymsThatTheirTokenizerExpandsPastTheHeapAreRefused() {
    String settings =
        "{'analysis': {'tokenizer': {'grams': {'type': 'edge_ngram', 'max_gram': 500}}, 'filter': {'long': {'type': 'synonym', 'undefined': 1, 'synonyms': [%s]}}, 'analyzer': {'a': {'tokenizer': 'grams', 'filter': ['long']}}}}"
            .formatted(joinItems("'word%d," + "x".repeat(500) + "'"));

    assertThatThrownBy(() -> client.createIndex("first", settings, "{}"))
        .hasMessageContaining("a quarter of the controller's heap");
  }

  @Test
  void synonymsThatAFilterLengthensPastTheHeapAreRefused() {
    String settings = formatLengthenedSynonyms();
    client.createIndex("first", "{}", "{}");

    assertThatThrownBy(() -> client.createIndex("second", settings, "{}"))
        .hasMessageContaining("a quarter of the controller's heap");
    assertThatThrownBy(
            () ->
                cluster
                    .getSimulator()
                    .waitFor(
                        client.getAdmin().updateSettings("first", NodeClient.parseJson(settings))))
        .hasMessageContaining("a quarter of the controller's heap");
  }

  @Test
  void analyzersOfARestoreAreRefusedBeforeTheyAreBuilt() {
    SnapshotScenario scenario = new SnapshotScenario(1);
    scenario.createSnapshot("first");

    assertThatThrownBy(
            () -> scenario.startRestore("first", formatLengthenedSynonyms().replace('\'', '"')))
        .hasMessageContaining("a quarter of the controller's heap");
  }

  /** The undefined parameter ends a build before it exhausts the heap of the test. */
  private static String formatLengthenedSynonyms() {
    return "{'analysis': {'char_filter': {'c': {'type': 'mapping', 'mappings': ['a => %s']}}, 'filter': {'f': {'type': 'synonym', 'undefined': 1, 'synonyms': ['%s, b']}}, 'analyzer': {%s}}}"
        .formatted(
            "x".repeat(250),
            "a".repeat(240),
            joinItems("'s%d': {'char_filter': 'c', 'tokenizer': 'keyword', 'filter': 'f'}"));
  }

  private static String joinItems(String itemFormat) {
    return joinItems(itemFormat, 2_000);
  }

  private static String joinItems(String itemFormat, int itemCount) {
    return IntStream.range(0, itemCount)
        .mapToObj(itemFormat::formatted)
        .collect(Collectors.joining(","));
  }

  private void createIndex(String name, int sizeBytes) {
    client.createIndex(name, "{}", "{'_meta': {'padding': '%s'}}".formatted("x".repeat(sizeBytes)));
  }
}
