package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.ranking.RankingFile;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A ranking model is stored and used, whatever crashes meanwhile. */
final class RankingScenarioTest {
  private static final Duration QUERY_LEASE = Duration.ofSeconds(2);
  private static final ParsedSearch SEARCH =
      ParsedSearch.parse(
          quote(
              "{'rescore':{'window_size':100,'query':{'query_weight':0,'rescore_query':{'sltr':{'model':'negated'}}}}}"));
  private static final RankingFile MODEL =
      JsonCursor.parse(
          quote(
              "{'feature_set':{'features':[{'name':'value','template':{'match_all':{}}}]},'model':{'type':'model/linear','definition':{'value':-1}}}"),
          cursor -> RankingFile.readModel(cursor, "negated", null));

  private Scenario scenario;

  @ParameterizedTest
  @CsvSource({"1, search.rescore", "2, search.rescore", "3, search.fetch"})
  void searchKeepsItsAnswerWhenItsSnapshotsAreLost(long seed, String heldKind) {
    startScenario(seed);
    scenario.simulator.waitFor(publishModel());
    scenario.movePartition(scenario.target);
    scenario.cluster.waitUntilSettled();
    SimulatedNode coordinator =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.findReplica(scenario.target) == null)
            .findFirst()
            .orElseThrow();
    List<String> expected = scenario.simulator.waitFor(startSearch(coordinator));

    SimulatedNetwork.Hold hold = scenario.holdMessages(heldKind);
    CompletableFuture<List<String>> delayed = startSearch(coordinator);
    scenario.waitUntilHeld(hold);
    scenario.simulator.runFor(QUERY_LEASE.plusMillis(500));
    hold.release();

    assertThat(scenario.simulator.waitFor(delayed)).hasSize(10).isEqualTo(expected);
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void acknowledgedModelSurvivesACrashOfAllNodesAndTheLossOfItsUploader() {
    startScenario(1);
    scenario.simulator.waitFor(publishModel());
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(SimulatedNode::crash);
    nodes.stream().skip(1).forEach(SimulatedNode::ensureRunning);
    scenario.simulator.runFor(Duration.ofSeconds(30));

    assertThat(scenario.simulator.waitFor(startSearch(nodes.getLast()))).hasSize(10);
  }

  @Test
  void modelIsNotNamedUntilMostNodesHaveIt() {
    startScenario(1);
    SimulatedNetwork.Hold hold = scenario.holdMessages("ranking.read_chunk");

    CompletableFuture<?> publication = publishModel();
    scenario.simulator.waitUntil(publication::isDone);
    hold.release();

    assertThat(publication.exceptionNow()).hasMessageContaining("more than half must");
    assertThat(
            scenario
                .cluster
                .getNodes()
                .getFirst()
                .getClusterNode()
                .getMapSource()
                .getMap()
                .getRankingFiles())
        .isEmpty();
  }

  @Test
  void unfinalizedClusterRefusesModels() {
    scenario = new Scenario(1, SimulationSettings.DEFAULT.withFeatureVersion(FeatureVersion.V5));
    CompletableFuture<?> search = startSearch(scenario.cluster.getNodes().getFirst());
    scenario.simulator.waitUntil(search::isDone);

    assertThat(search.exceptionNow()).hasMessageContaining("feature version");
    assertThatThrownBy(this::publishModel).hasMessageContaining("feature version");
  }

  private void startScenario(long seed) {
    scenario = new Scenario(seed);
    IntStream.range(0, 40)
        .mapToObj(
            number ->
                scenario.workload.indexDocument(
                    scenario.cluster.getNodes().getFirst(), "ranked-" + number))
        .toList()
        .forEach(scenario::awaitSuccess);
  }

  private CompletableFuture<?> publishModel() {
    return scenario
        .cluster
        .getNodes()
        .getFirst()
        .getClusterNode()
        .getRankingStore()
        .publishFile(MODEL, 1);
  }

  private static CompletableFuture<List<String>> startSearch(SimulatedNode node) {
    return node.getClusterNode()
        .getSearchService()
        .search(SimulatedCluster.INDEX_NAME, SEARCH)
        .thenApply(
            response -> {
              assertThat(response.hits())
                  .allSatisfy(
                      hit ->
                          assertThat(hit.rank().score())
                              .isEqualTo((float) -Listing.readValue(hit.document().source())));
              return Lists.transform(response.hits(), hit -> hit.document().id());
            });
  }

  private static byte[] quote(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
