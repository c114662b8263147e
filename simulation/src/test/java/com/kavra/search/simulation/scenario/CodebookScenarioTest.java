package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexRouting;
import com.kavra.search.model.cluster.StoredPipeline;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.vector.CodebookVersions;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.MemoryVectors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A vector field gets and replaces its codebook without an operator, whatever crashes meanwhile.
 */
final class CodebookScenarioTest {
  private static final int K = 5;
  private static final Duration QUERY_LEASE = Duration.ofSeconds(2);

  private Scenario scenario;
  private int documentCount;

  @ParameterizedTest
  @CsvSource({"1, neighbors.sample", "2, models.read_chunk", "3, codebooks.is_ready"})
  void trainingSurvivesACrashOfItsNode(long seed, String heldKind) {
    startScenario(seed);
    SimulatedNetwork.Hold hold = scenario.holdMessages(heldKind);
    addDocuments(100);
    scenario.waitUntilHeld(hold);
    SimulatedNode trainer = scenario.getLeader(scenario.getMappedOwner());
    trainer.crash();
    hold.release();

    scenario.simulator.waitUntil(() -> getVersions().activeId() != CodebookVersions.NONE);
    trainer.ensureRunning();
    assertEveryNodeFindsTheSameNeighbors();
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void growthReplacesTheCodebookAndNeitherAMoveNorARestartChangesAnAnswer() {
    startScenario(1);
    addDocuments(100);
    scenario.simulator.waitUntil(() -> getVersions().activeId() != CodebookVersions.NONE);
    long firstId = getVersions().activeId();
    addDocuments(400);
    scenario.simulator.waitUntil(() -> getVersions().previousId() == firstId);
    CodebookVersions versions = getVersions();

    List<String> expected = assertEveryNodeFindsTheSameNeighbors();
    scenario.movePartition(scenario.target);
    scenario.rollOver();
    scenario.cluster.getNodes().forEach(SimulatedNode::crash);
    scenario.cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    scenario.simulator.runFor(Duration.ofSeconds(30));

    assertThat(assertEveryNodeFindsTheSameNeighbors()).isEqualTo(expected);
    assertThat(getVersions()).isEqualTo(versions);
    scenario.assertInvariantsAndNoClientError();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void hybridSearchKeepsItsAnswerWhenItsSnapshotsAreLost(long seed) {
    startScenario(seed);
    addDocuments(40);
    scenario.movePartition(scenario.target);
    scenario.cluster.waitUntilSettled();
    ParsedSearch search =
        ParsedSearch.parse(
            "{\"query\":{\"hybrid\":{\"pagination_depth\":20,\"queries\":[{\"match\":{\"title\":\"red\"}},{\"knn\":{\"vector\":{\"k\":5,\"vector\":%s}}}]}}}"
                .formatted(Arrays.toString(MemoryVectors.createVector(-1)))
                .getBytes(UTF_8));
    SimulatedNode coordinator =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.findReplica(scenario.target) == null)
            .findFirst()
            .orElseThrow();
    Supplier<CompletableFuture<List<String>>> startSearch =
        () ->
            coordinator
                .getClusterNode()
                .getSearchService()
                .search(SimulatedCluster.INDEX_NAME, search)
                .thenApply(
                    response ->
                        Lists.transform(
                            response.hits(),
                            hit -> hit.document().id() + " " + hit.rank().score()));
    List<String> expected = scenario.simulator.waitFor(startSearch.get());

    SimulatedNetwork.Hold hold = scenario.holdMessages("search.fetch");
    CompletableFuture<List<String>> delayed = startSearch.get();
    scenario.waitUntilHeld(hold);
    scenario.simulator.runFor(QUERY_LEASE.plusMillis(500));
    hold.release();

    assertThat(scenario.simulator.waitFor(delayed)).hasSize(10).isEqualTo(expected);
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void unfinalizedClusterRefusesHybridQueriesAndPipelines() {
    scenario = new Scenario(1, SimulationSettings.DEFAULT.withFeatureVersion(FeatureVersion.V5));
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (String json :
        List.of(
            "{'size':0,'query':{'hybrid':{'queries':[{'match_all':{}}]}}}",
            "{'search_pipeline':{}}")) {
      requests.add(
          scenario
              .cluster
              .getNodes()
              .getFirst()
              .getClusterNode()
              .getSearchService()
              .search(
                  SimulatedCluster.INDEX_NAME,
                  ParsedSearch.parse(json.replace('\'', '"').getBytes(UTF_8))));
    }
    requests.add(scenario.getAdmin().putSearchPipeline(new StoredPipeline("default", "{}")));
    requests.add(
        scenario
            .getAdmin()
            .updateSettings(
                SimulatedCluster.INDEX_NAME,
                Json.MAPPER.readTree("{\"search.default_pipeline\":\"default\"}")));
    scenario.simulator.waitUntil(() -> requests.stream().allMatch(CompletableFuture::isDone));

    assertThat(requests)
        .allSatisfy(
            request -> assertThat(request.exceptionNow()).hasMessageContaining("feature version"));
  }

  /** Each deletion precedes a query, whose neighbors include the deleted document. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void searchFailsOnlyIfFourAttemptsLoseANeighbor(int deletionCount) {
    startScenario(1);
    addDocuments(40);
    scenario.cluster.waitUntilSettled();
    List<String> nearestIds =
        scenario.simulator.waitFor(searchNeighbors(scenario.cluster.getNodes().getFirst(), 2 * K));
    IndexRouting routing = scenario.getRouting();
    Map.Entry<ShardId, List<String>> remote =
        Collections.max(
            nearestIds.stream()
                .collect(
                    Collectors.groupingBy(
                        id ->
                            routing.findShard(
                                new PartitionId(0, scenario.cluster.getIndex().computeSlot(id)))))
                .entrySet(),
            Comparator.comparingInt(entry -> entry.getValue().size()));
    List<String> remoteIds = remote.getValue().subList(0, deletionCount);
    SimulatedNode coordinator =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.findReplica(remote.getKey()) == null)
            .findFirst()
            .orElseThrow();

    SimulatedNetwork.Hold hold = holdQueries();
    CompletableFuture<List<String>> search = searchNeighbors(coordinator, 2 * K);
    for (String id : remoteIds) {
      scenario.waitUntilHeld(hold);
      scenario.awaitSuccess(scenario.workload.deleteDocument(coordinator, id));
      hold.release();
      hold = holdQueries();
    }
    hold.release();
    scenario.simulator.waitUntil(search::isDone);

    if (deletionCount == 3) {
      assertThat(search.resultNow()).hasSize(2 * K).doesNotContainAnyElementsOf(remoteIds);
    } else {
      KavraException error = KavraException.from(search.exceptionNow());
      assertThat(error.getType().getHttpStatus()).isEqualTo(503);
      assertThat(error).hasMessageContaining("changed a neighbor of the [knn] query in each of 4");
    }
  }

  private SimulatedNetwork.Hold holdQueries() {
    return scenario
        .cluster
        .getNetwork()
        .holdMessages(
            message ->
                Set.of("search.query", "search.prepared_query", "search.frame")
                    .contains(message.typeName()));
  }

  private static CompletableFuture<List<String>> searchNeighbors(SimulatedNode node, int count) {
    String json =
        "{\"query\":{\"knn\":{\"vector\":{\"k\":%d,\"vector\":%s}}}}"
            .formatted(count, Arrays.toString(MemoryVectors.createVector(-1)));
    return node.getClusterNode()
        .getSearchService()
        .search(SimulatedCluster.INDEX_NAME, ParsedSearch.parse(json.getBytes(UTF_8)))
        .thenApply(response -> Lists.transform(response.hits(), hit -> hit.document().id()));
  }

  private void startScenario(long seed) {
    scenario = new Scenario(seed);
    String mapping =
        "{\"properties\":{\"vector\":{\"type\":\"knn_vector\",\"dimension\":8,\"space_type\":\"cosinesimil\"}}}";
    scenario.simulator.waitFor(
        scenario
            .getAdmin()
            .updateSettings(
                SimulatedCluster.INDEX_NAME,
                Json.MAPPER.readTree("{\"knn.training_threshold\":100}")));
    scenario.simulator.waitFor(
        scenario.getAdmin().putMapping(SimulatedCluster.INDEX_NAME, Json.MAPPER.readTree(mapping)));
  }

  private void addDocuments(int count) {
    List<CompletableFuture<WriteOutcome>> writes =
        IntStream.range(0, count)
            .mapToObj(
                _ ->
                    scenario.workload.indexDocument(
                        scenario.cluster.getNodes().getFirst(), "vector-" + documentCount++))
            .toList();
    writes.forEach(scenario::awaitSuccess);
  }

  private CodebookVersions getVersions() {
    IndexSchema schema = scenario.cluster.getIndex().schema();
    return schema.getCodebookVersions(schema.mapping().findField("vector").ordinal());
  }

  private List<String> assertEveryNodeFindsTheSameNeighbors() {
    scenario.cluster.waitUntilSettled();
    Set<List<String>> answers = new HashSet<>();
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      answers.add(List.copyOf(scenario.simulator.waitFor(searchNeighbors(node, K))));
    }
    assertThat(answers).hasSize(1).allMatch(ids -> ids.size() == K);
    return Iterables.getOnlyElement(answers);
  }
}
