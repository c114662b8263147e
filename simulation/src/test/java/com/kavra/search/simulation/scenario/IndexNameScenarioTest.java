package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.check.SchemaEpochChecker;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.fault.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Index names and aliases seen through stale maps (I1). The checkers, which know one index, are
 * off.
 */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class IndexNameScenarioTest {
  private static final String INDEX_NAME = SimulatedCluster.INDEX_NAME;

  private final SimulatedCluster cluster;
  private final Simulator simulator;

  IndexNameScenarioTest(long seed) {
    cluster = SimulatedCluster.start(seed, 6, SimulationSettings.DEFAULT);
    SchemaEpochChecker.attach(cluster);
    cluster.createIndex(2, 2);
    simulator = cluster.getSimulator();
  }

  @Test
  void racingAutoCreationsMakeOneIndex() {
    simulator.waitFor(
        CompletableFuture.allOf(
            getAdmin(1).autoCreateIndex("new"), getAdmin(2).autoCreateIndex("new")));

    assertThat(cluster.getNodes())
        .allSatisfy(
            node -> assertThat(node.getMap().getNameResolver().findIndices("new")).hasSize(1));
    assertThat(cluster.getNewestMap().getIndices()).hasSize(2);
  }

  @Test
  void nodeThatMissedAnAliasSwapCannotWriteToTheOldIndex() {
    simulator.waitFor(
        getAdmin(0)
            .createIndex(
                "next",
                Json.MAPPER.createObjectNode(),
                Json.MAPPER.readTree(Listing.MAPPING),
                List.of()));
    simulator.waitFor(
        getAdmin(0)
            .updateAliases(List.of(new AliasAction(AliasAction.Type.ADD, INDEX_NAME, "live"))));
    SimulatedNode staleNode = findNodeOutsideMetadataGroup();
    cluster.isolateNode(staleNode);
    simulator.waitFor(
        getAdmin(0)
            .updateAliases(
                List.of(
                    new AliasAction(AliasAction.Type.REMOVE, INDEX_NAME, "live"),
                    new AliasAction(AliasAction.Type.ADD, "next", "live"))));
    assertThat(staleNode.getMap().getNameResolver().findSingleIndex("live").name())
        .isEqualTo(INDEX_NAME);

    cluster.getNetwork().heal();
    WriteRequest write =
        new WriteRequest(
            "live",
            "other",
            new WriteAction.Index(Listing.createSource(-1, null)),
            WriteCondition.NONE);
    CompletableFuture<List<WriteOutcome>> outcomes =
        staleNode
            .getClusterNode()
            .getWriteCoordinator()
            .write(List.of(write), Duration.ofSeconds(30));

    assertThat(simulator.waitFor(outcomes).getFirst())
        .isInstanceOfSatisfying(
            WriteOutcome.Success.class, success -> assertThat(success.index()).isEqualTo("next"));
  }

  @Test
  void cutOffNodeAnswers503ForAnIndexThatItHasNotHeardOf() {
    SimulatedNode staleNode = findNodeOutsideMetadataGroup();
    cluster.isolateNode(staleNode);
    simulator.waitFor(getAdmin(0).autoCreateIndex("new"));

    CompletableFuture<?> search =
        staleNode
            .getClusterNode()
            .getSearchService()
            .search("new", ParsedSearch.parse("{}".getBytes(UTF_8)));

    assertUnavailable(search);
  }

  @Test
  void cutOffNodesAnswer503ForAPatternThatMayMatchANewIndex() {
    SimulatedNode staleNode = cutOffMajorityOfAShard().getFirst();
    simulator.waitFor(getControllerAdmin().autoCreateIndex("new"));

    assertUnavailable(
        staleNode
            .getClusterNode()
            .getSearchService()
            .search("ne*", ParsedSearch.parse("{}".getBytes(UTF_8))));
  }

  @Test
  void indexIsNotDeletedWhileTheMajorityOfAShardMayServeBehindACut() {
    cutOffMajorityOfAShard();

    assertUnavailable(getControllerAdmin().deleteIndices(INDEX_NAME));
    assertUnavailable(
        getControllerAdmin()
            .updateAliases(
                List.of(new AliasAction(AliasAction.Type.REMOVE_INDEX, INDEX_NAME, ""))));
    assertThat(cluster.getNewestMap().getSchemaChanges()).isEmpty();

    cluster.getNetwork().heal();
    cluster.waitUntilSettled();
    simulator.waitFor(getControllerAdmin().deleteIndices(INDEX_NAME));
    assertThat(cluster.getNewestMap().getIndices()).isEmpty();
  }

  @Test
  void bootstrapOnAnEmptiedDiskCreatesNoIndexAndJoinsItsSeedsWhenTheyAnswer() {
    long clusterId = cluster.getNewestMap().getClusterId();
    SimulatedNode node = cluster.getNodes().getFirst();
    node.crash();
    DiskImage.createEmpty(node.getDataDirectory()).restore();
    cluster.isolateNode(node);
    node.start(/* bootstrap= */ true);
    simulator.runFor(Duration.ofSeconds(10));
    assertUnavailable(getAdmin(0).autoCreateIndex(INDEX_NAME));

    cluster.getNetwork().heal();
    simulator.waitUntil(() -> node.getMap().getClusterId() == clusterId);
    cluster.waitUntilSettled();
  }

  /** Cuts off the three nodes outside the metadata group until they count as lost. */
  private List<SimulatedNode> cutOffMajorityOfAShard() {
    GroupMembership metadataGroup = cluster.getNewestMap().getMetadataGroup();
    List<SimulatedNode> side =
        cluster.getNodes().stream()
            .filter(node -> !metadataGroup.isHostedBy(node.getId()))
            .toList();
    cluster.isolateNodes(side);
    simulator.runFor(SimulationSettings.DEFAULT.controller().repairDelay().plusSeconds(5));
    assertThat(side).allMatch(node -> !cluster.getNewestMap().isReachable(node.getId()));
    return side;
  }

  private void assertUnavailable(CompletableFuture<?> operation) {
    assertThatThrownBy(() -> simulator.waitFor(operation))
        .satisfies(
            failure ->
                assertThat(KavraException.from(failure).getType())
                    .isEqualTo(ErrorType.UNAVAILABLE));
  }

  private ClusterAdmin getControllerAdmin() {
    return cluster.findController().orElseThrow().getClusterNode().getAdmin();
  }

  private ClusterAdmin getAdmin(int nodeIndex) {
    return cluster.getNodes().get(nodeIndex).getClusterNode().getAdmin();
  }

  private SimulatedNode findNodeOutsideMetadataGroup() {
    return cluster.getNodes().stream()
        .filter(node -> !cluster.getNewestMap().getMetadataGroup().isHostedBy(node.getId()))
        .findFirst()
        .orElseThrow();
  }
}
