package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.Health;
import com.kavra.search.cluster.recovery.RecoveryAdmin;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GenerationState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.codec.Json;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.DiskImage;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Changes of an index definition while nodes fail (I1). */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class SchemaScenarioTest {
  private static final String INDEX_NAME = SimulatedCluster.INDEX_NAME;

  private final Scenario scenario;
  private final SimulatedCluster cluster;

  SchemaScenarioTest(long seed) {
    scenario = new Scenario(seed);
    cluster = scenario.cluster;
  }

  @Test
  void mappingChangeIsInvisibleUntilEveryShardHasItAndSurvivesTheController() {
    Hold commands = scenario.holdMessages("ChangeSchema");
    scenario.getAdmin().putMapping(INDEX_NAME, createMapping("colour", "keyword"));
    scenario.waitUntilHeld(commands);
    assertThat(cluster.getIndex().schema().mapping().findField("colour")).isNull();

    commands.stopHolding();
    scenario.crashAndRestart(cluster.findController().orElseThrow());

    scenario.simulator.waitUntil(
        () -> cluster.getIndex().schema().mapping().findField("colour") != null);
    commands.release();
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void ofTwoConflictingMappingChangesExactlyOneSucceeds() {
    List<CompletableFuture<Void>> changes =
        List.of(
            getAdmin(1).putMapping(INDEX_NAME, createMapping("size", "keyword")),
            getAdmin(2).putMapping(INDEX_NAME, createMapping("size", "long")));

    scenario.simulator.waitUntil(() -> changes.stream().allMatch(CompletableFuture::isDone));

    assertThat(changes).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
  }

  @Test
  void indexWhoseShardIsDownRefusesChangesAndCanBeDeletedAfterARecovery() {
    ClusterMap map = cluster.getNewestMap();
    List<NodeId> metadataVoters = map.getMetadataGroup().voters();
    ShardInfo shard =
        map.getShards().stream()
            .min(
                Comparator.comparingLong(
                    candidate ->
                        candidate.getVoters().stream().filter(metadataVoters::contains).count()))
            .orElseThrow();
    List<SimulatedNode> crashedNodes =
        cluster.getNodes().stream()
            .filter(
                node ->
                    shard.getVoters().contains(node.getId())
                        && !metadataVoters.contains(node.getId()))
            .toList();
    crashedNodes.forEach(SimulatedNode::crash);
    scenario.simulator.runFor(SimulationSettings.DEFAULT.controller().repairDelay().plusSeconds(5));

    assertThat(scenario.simulator.waitFor(scenario.getAdmin().fetchStatus()).health())
        .isEqualTo(Health.RED);
    assertFails(
        scenario.getAdmin().putMapping(INDEX_NAME, createMapping("colour", "keyword")),
        ErrorType.UNAVAILABLE);
    assertFails(scenario.getAdmin().deleteIndices(INDEX_NAME), ErrorType.UNAVAILABLE);
    assertThat(cluster.getNewestMap().getSchemaChanges()).isEmpty();

    for (SimulatedNode node : crashedNodes) {
      DiskImage.createEmpty(node.getDataDirectory()).restore();
      node.ensureRunning();
      scenario.simulator.waitUntil(() -> node.getMap().isReachable(node.getId()));
    }
    assertFails(scenario.getAdmin().deleteIndices(INDEX_NAME), ErrorType.UNAVAILABLE);
    RecoveryAdmin recovery =
        cluster.findController().orElseThrow().getClusterNode().getRecoveryAdmin();
    scenario.simulator.waitFor(
        recovery
            .planRecovery()
            .thenCompose(plan -> recovery.recoverGroups(plan.computeConfirmationCode())));

    scenario.simulator.waitFor(scenario.getAdmin().deleteIndices(INDEX_NAME));
    scenario.simulator.waitUntil(
        () -> cluster.getNodes().stream().allMatch(node -> node.getReplicas().isEmpty()));
  }

  @Test
  void fullPartitionRollsTheIndexOver() {
    scenario.simulator.waitFor(
        scenario
            .getAdmin()
            .updateSettings(INDEX_NAME, Json.MAPPER.readTree("{\"partition_max_docs\": 3}")));

    scenario.simulator.waitUntil(
        () -> scenario.getRouting().findGeneration(0).state() == GenerationState.SEALED);
    scenario.simulator.runFor(Duration.ofSeconds(5));

    assertThat(scenario.getRouting().getNewestGeneration().number()).isEqualTo(1);
  }

  private void assertFails(CompletableFuture<?> operation, ErrorType expectedType) {
    assertThatThrownBy(() -> scenario.simulator.waitFor(operation))
        .satisfies(
            failure -> assertThat(KavraException.from(failure).getType()).isEqualTo(expectedType));
  }

  private ClusterAdmin getAdmin(int nodeIndex) {
    return cluster.getNodes().get(nodeIndex).getClusterNode().getAdmin();
  }

  private static JsonNode createMapping(String field, String type) {
    return Json.MAPPER.readTree(
        "{\"properties\": {\"%s\": {\"type\": \"%s\"}}}".formatted(field, type));
  }
}
