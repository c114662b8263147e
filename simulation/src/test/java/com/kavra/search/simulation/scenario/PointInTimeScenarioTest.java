package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.WaveSettings;
import com.kavra.search.cluster.search.pointintime.PointInTimeSummary;
import com.kavra.search.cluster.search.pointintime.PointInTimeTarget;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.PointInTimeReference;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A point in time answers as it did at its creation, or fails. */
final class PointInTimeScenarioTest {
  private Scenario scenario;

  @ParameterizedTest
  @ValueSource(strings = {"Import", "Activate"})
  void creationDuringAMoveHasEveryAcknowledgedWriteOnceAndOutlivesLaterChanges(String heldKind) {
    scenario = new Scenario(1, SimulationSettings.DEFAULT.withWaves(WaveSettings.ALWAYS));
    SimulatedNode node = scenario.getFollower(scenario.source);
    scenario.indexDocument(node, scenario.getExistingId());
    Hold hold = scenario.holdMessages(heldKind);
    scenario.startMove(scenario.target);
    scenario.waitUntilHeld(hold);
    List<String> expected =
        scenario.simulator.waitFor(startSearch(node, () -> SimulatedCluster.INDEX_NAME));

    IndexTarget pointInTime = createPointInTime(node);
    hold.release();
    scenario.startClients();
    scenario.waitUntilMovesEnd();
    scenario.rollOver();
    scenario.movePartition(scenario.source);

    assertThat(expected).hasSize(12).contains(scenario.getExistingId() + "@2");
    assertEveryNodeReturns(pointInTime, expected);
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void restartOfAHolderEndsItAndAPauseDoesNot() {
    scenario = new Scenario(1);
    Set<String> holderNames = new TreeSet<>();
    SimulatedNode creator =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.findReplica(scenario.source) == null)
            .findFirst()
            .orElseThrow();
    scenario
        .cluster
        .getNetwork()
        .addListener(
            message -> {
              if (message.typeName().equals("point_in_time.retain")
                  && !message.toHost().equals(creator.getName())) {
                holderNames.add(message.toHost());
              }
            });
    IndexTarget pointInTime = createPointInTime(creator);
    List<String> expected = scenario.simulator.waitFor(startSearch(creator, pointInTime));
    SimulatedNode holder = scenario.cluster.getNode(holderNames.iterator().next());

    holder.getProcess().pause();
    assertThat(scenario.cluster.getNodes())
        .filteredOn(node -> !node.equals(holder))
        .map(node -> awaitStatus(node, pointInTime))
        .containsOnly(503);
    holder.ensureRunning();
    scenario.simulator.runFor(Duration.ofSeconds(1));
    assertEveryNodeReturns(pointInTime, expected);

    scenario.crashAndRestart(holder);
    scenario.cluster.waitUntilSettled();
    assertThat(scenario.cluster.getNodes())
        .map(node -> awaitStatus(node, pointInTime))
        .containsOnly(404);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noCrashOrLateMessageChangesAnAnswer(long seed) {
    scenario = new Scenario(seed);
    scenario.cluster.getNetwork().setLateMessages(0.05, Duration.ofMillis(300));
    scenario.startClients();
    Map<IndexTarget, Set<List<String>>> answers = new LinkedHashMap<>();
    Multiset<Integer> statuses = HashMultiset.create();
    for (int round = 0; round < 12; round++) {
      answers.put(createPointInTime(selectNode()), new HashSet<>());
      answers.forEach(
          (pointInTime, results) -> {
            SimulatedNode node = selectNode();
            statuses.add(
                new NodeClient(scenario.cluster, node)
                    .awaitStatus(startSearch(node, pointInTime).thenAccept(results::add)));
          });
      if (round % 4 == 3) {
        scenario.crashAndRestart(selectNode());
        scenario.simulator.runFor(Duration.ofSeconds(3));
      }
    }

    assertThat(answers.values()).allMatch(results -> results.size() <= 1);
    assertThat(statuses).isSubsetOf(200, 404, 503);
    assertThat(statuses.count(200)).isGreaterThanOrEqualTo(2 * answers.size());
  }

  @Test
  void listingFailsUnlessTheMapIsConfirmedAndEveryReachableNodeAnswers() {
    scenario = new Scenario(1);
    SimulatedNode isolated = scenario.getFollower(scenario.source);
    SimulatedNode other = scenario.getFollower(scenario.target);
    NodeClient client = new NodeClient(scenario.cluster, other);
    createPointInTime(other);

    Hold listings =
        scenario
            .cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("point_in_time.list"));
    assertThat(client.awaitStatus(startListing(other))).isEqualTo(503);
    listings.release();

    for (SimulatedNode node : scenario.cluster.getNodes()) {
      if (!node.equals(isolated)) {
        scenario.cluster.getNetwork().cutBothWays(isolated.getName(), node.getName());
      }
    }
    scenario.simulator.runFor(Duration.ofSeconds(15));
    assertThat(client.awaitStatus(startListing(isolated))).isEqualTo(503);
    assertThat(scenario.simulator.waitFor(startListing(other))).hasSize(1);
  }

  private SimulatedNode selectNode() {
    List<SimulatedNode> nodes = scenario.cluster.getServingNodes();
    return nodes.get(scenario.simulator.getRandom().nextInt(nodes.size()));
  }

  private void assertEveryNodeReturns(IndexTarget target, List<String> expected) {
    assertThat(scenario.cluster.getNodes())
        .allSatisfy(
            node ->
                assertThat(scenario.simulator.waitFor(startSearch(node, target)))
                    .isEqualTo(expected));
  }

  private int awaitStatus(SimulatedNode node, IndexTarget target) {
    return new NodeClient(scenario.cluster, node).awaitStatus(startSearch(node, target));
  }

  private IndexTarget createPointInTime(SimulatedNode node) {
    return new PointInTimeTarget(
        new PointInTimeReference(scenario.simulator.waitFor(startCreation(node)).id(), 0));
  }

  private static CompletableFuture<PointInTimeSummary> startCreation(SimulatedNode node) {
    return node.getClusterNode()
        .getSearchService()
        .getPointsInTime()
        .createPointInTime(() -> SimulatedCluster.INDEX_NAME, Duration.ofHours(1).toMillis(), null);
  }

  private static CompletableFuture<List<PointInTimeSummary>> startListing(SimulatedNode node) {
    return node.getClusterNode().getSearchService().getPointsInTime().listPointsInTime();
  }

  /** Returns the id and version of every document. */
  private static CompletableFuture<List<String>> startSearch(
      SimulatedNode node, IndexTarget target) {
    ParsedSearch search =
        ParsedSearch.parse(
            "{\"size\": 100, \"sort\": \"value\", \"version\": true}".getBytes(UTF_8));
    return node.getClusterNode()
        .getSearchService()
        .search(target, search, MemoryBudget.createUnlimited().openAccount())
        .thenApply(
            response ->
                response.hits().stream()
                    .map(hit -> hit.document().id() + "@" + hit.document().version())
                    .toList());
  }
}
