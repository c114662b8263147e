package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.Health;
import com.kavra.search.cluster.HealthSummary;
import com.kavra.search.cluster.health.NodeCondition;
import com.kavra.search.cluster.health.NodeHealth;
import com.kavra.search.cluster.health.SlowNodeDetector;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a node that is slow or stopping leaves service, and when it returns. */
final class SlowNodeScenarioTest {

  private static final Duration SLOW_SYNC_TIME = Duration.ofMillis(200);
  private static final int DETECTION_SECONDS = 5;
  private static final int CORE_COUNT = 4;

  private final Map<SimulatedNode, Double> cpuLosses = new LinkedHashMap<>();
  private final Map<SimulatedNode, Double> usedCores = new LinkedHashMap<>();
  private SingleShardScenario scenario;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void leaderWithASlowDiskLeavesAndReturns(long seed) {
    scenario = new SingleShardScenario(seed, 3);
    SimulatedNode leader = scenario.getLeader();

    leader.getProcess().setMinDiskDelay(SLOW_SYNC_TIME);
    runSeconds(DETECTION_SECONDS);

    assertThat(listSlowNodes()).containsExactly(leader);
    assertThat(List.of(scenario.getLeader(), scenario.getController())).doesNotContain(leader);
    assertThat(scenario.fetchHealth()).isEqualTo(Health.YELLOW);
    scenario.writeDocuments(5);
    runSeconds(20);
    assertThat(fetchSummary().degradedNodes()).containsExactly(leader.getId());

    leader.getProcess().setMinDiskDelay(Duration.ZERO);
    runSeconds(8);

    assertThat(listSlowNodes()).isEmpty();
    assertThat(scenario.fetchHealth()).isEqualTo(Health.GREEN);
    scenario.checkSettledState();
  }

  @Test
  void nodeReturnsIfItsUsualSyncTimeIsBetweenTheThresholds() {
    scenario = new SingleShardScenario(/* seed= */ 1, 3);
    SimulatedNode leader = scenario.getLeader();
    leader.getProcess().setMinDiskDelay(SLOW_SYNC_TIME);
    runSeconds(DETECTION_SECONDS);
    assertThat(listSlowNodes()).containsExactly(leader);

    leader.getProcess().setMinDiskDelay(Duration.ofMillis(45));
    runSeconds(30);
    assertThat(listSlowNodes()).containsExactly(leader);
    runSeconds(30);

    assertThat(listSlowNodes()).isEmpty();
  }

  @Test
  void leadershipPassesToTheVoterThatLosesTheLeastCpuTimeAndStaysThere() {
    scenario = new SingleShardScenario(/* seed= */ 1, 3);
    SimulatedNode leader = scenario.getLeader();
    List<SimulatedNode> followers =
        scenario.getVoters().stream().filter(node -> !node.equals(leader)).toList();
    scenario.getVoters().forEach(node -> cpuLosses.put(node, 0.3));
    runSeconds(30);
    assertThat(scenario.getLeader()).isEqualTo(leader);

    usedCores.put(followers.getLast(), 3.5);
    runSeconds(10);
    cpuLosses.put(followers.getLast(), 0.1);
    runSeconds(20);
    assertThat(scenario.getLeader()).isEqualTo(leader);

    usedCores.put(followers.getLast(), 1.0);
    runSeconds(20);
    assertThat(scenario.getLeader()).isEqualTo(followers.getLast());
    runSeconds(40);

    assertThat(scenario.getLeader()).isEqualTo(followers.getLast());
    assertThat(listSlowNodes()).isEmpty();
    scenario.writeDocuments(5);
    scenario.checkSettledState();
  }

  @Test
  void onePauseExcludesNoNode() {
    scenario = new SingleShardScenario(1, 3);

    cpuLosses.put(scenario.getLeader(), 1.0);
    runSeconds(1);
    cpuLosses.clear();
    runSeconds(2);

    assertThat(listSlowNodes()).isEmpty();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void slownessOfEveryNodeExcludesNone(long seed) {
    scenario = new SingleShardScenario(seed, 3);
    SplittableRandom random = new SplittableRandom(seed);
    scenario.getVoters().forEach(node -> node.getProcess().setMinDiskDelay(SLOW_SYNC_TIME));

    for (int second = 0; second < 20; second++) {
      scenario.getVoters().forEach(node -> cpuLosses.put(node, random.nextDouble(0.5, 0.9)));
      runSeconds(1);
      assertThat(listSlowNodes()).isEmpty();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void onlyOneOfTwoSlowVotersOfFiveLeaves(long seed) {
    scenario = new SingleShardScenario(seed, 5);
    scenario.updateSettings("{\"number_of_replicas\": 4}");
    scenario.cluster.waitUntilSettled();

    scenario.getVoters().subList(0, 2).forEach(node -> cpuLosses.put(node, 0.8));
    runSeconds(DETECTION_SECONDS);

    for (int second = 0; second < 10; second++) {
      assertThat(listSlowNodes()).hasSize(1).isSubsetOf(cpuLosses.keySet());
      runSeconds(1);
    }
  }

  @Test
  void slowNodeLeavesOnlyOnceItsPeersCanCarryItsTraffic() {
    scenario = new SingleShardScenario(1, 3);
    SimulatedNode node = scenario.getLeader();
    scenario.getVoters().forEach(voter -> usedCores.put(voter, 3.5));
    usedCores.put(node, 2.0);
    cpuLosses.put(node, 0.5);
    runSeconds(2 * DETECTION_SECONDS);
    assertThat(listSlowNodes()).isEmpty();

    usedCores.replaceAll((voter, cores) -> voter.equals(node) ? cores : 2.5);
    runSeconds(DETECTION_SECONDS);

    assertThat(listSlowNodes()).containsExactly(node);
  }

  @Test
  void trafficThatHasMovedToThePeersDoesNotKeepASlowNodeInService() {
    scenario = new SingleShardScenario(1, 3);
    SimulatedNode node = scenario.getLeader();
    scenario.getVoters().forEach(voter -> usedCores.put(voter, 2.4));
    runSeconds(10);

    usedCores.replaceAll((voter, _) -> voter.equals(node) ? 0.8 : 3.7);
    cpuLosses.put(node, 0.8);
    runSeconds(DETECTION_SECONDS);
    assertThat(listSlowNodes()).containsExactly(node);
    runSeconds(20);

    assertThat(listSlowNodes()).containsExactly(node);
  }

  @Test
  void nodeStaysOutOfServiceWhileItsHostStealsMostOfItsCpu() {
    scenario = new SingleShardScenario(1, 3);
    SimulatedNode node = scenario.getLeader();
    List<Boolean> slowStates = new ArrayList<>();

    for (int second = 0; second < 30; second++) {
      boolean isSlow = listSlowNodes().contains(node);
      double requestedShare = isSlow ? 0.1 : 0.9;
      cpuLosses.put(node, 0.6 * requestedShare);
      usedCores.put(node, 0.4 * requestedShare * CORE_COUNT);
      slowStates.add(isSlow);
      runSeconds(1);
    }

    assertThat(slowStates.subList(DETECTION_SECONDS, 30)).containsOnly(true);
  }

  @Test
  void nodeThatLosesMostOfItsIdleCpuTimeReturnsAfterFiveMinutes() {
    scenario = new SingleShardScenario(1, 3);
    SimulatedNode node = scenario.getLeader();
    cpuLosses.put(node, 0.8);
    runSeconds(DETECTION_SECONDS);

    cpuLosses.put(node, 0.02);
    usedCores.put(node, 0.02 * CORE_COUNT);
    runSeconds(290);
    assertThat(listSlowNodes()).containsExactly(node);

    runSeconds(20);
    assertThat(listSlowNodes()).isEmpty();
  }

  /** Each node loses two thirds of the little CPU time that it asks for. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeReturnsAfterItsFaultIfAllNodesLackCpuEqually(boolean isDiskFault) {
    scenario = new SingleShardScenario(1, 3);
    SimulatedNode node = scenario.getLeader();
    scenario.getVoters().forEach(voter -> cpuLosses.put(voter, 0.06));
    scenario.getVoters().forEach(voter -> usedCores.put(voter, 0.03 * CORE_COUNT));
    if (isDiskFault) {
      node.getProcess().setMinDiskDelay(SLOW_SYNC_TIME);
    } else {
      cpuLosses.put(node, 0.8);
    }
    runSeconds(DETECTION_SECONDS);
    assertThat(listSlowNodes()).containsExactly(node);

    node.getProcess().setMinDiskDelay(Duration.ZERO);
    cpuLosses.put(node, 0.06);
    runSeconds(10);

    assertThat(listSlowNodes()).isEmpty();
  }

  @Test
  void idleCpuWaitsDoNotProlongAnExclusionForTheDisk() {
    scenario = new SingleShardScenario(1, 3);
    SimulatedNode node = scenario.getLeader();
    node.getProcess().setMinDiskDelay(SLOW_SYNC_TIME);
    runSeconds(DETECTION_SECONDS);
    assertThat(listSlowNodes()).containsExactly(node);

    node.getProcess().setMinDiskDelay(Duration.ZERO);
    cpuLosses.put(node, 0.02);
    usedCores.put(node, 0.02 * CORE_COUNT);
    runSeconds(10);

    assertThat(listSlowNodes()).isEmpty();
  }

  @Test
  void slowNodeReturnsWhenAnotherCrashes() {
    scenario = new SingleShardScenario(1, 3);
    List<SimulatedNode> voters = scenario.getVoters();
    cpuLosses.put(voters.getFirst(), 0.8);
    runSeconds(DETECTION_SECONDS);
    assertThat(listSlowNodes()).containsExactly(voters.getFirst());

    voters.getLast().crash();
    runSeconds(DETECTION_SECONDS + 1);

    assertThat(listSlowNodes()).isEmpty();
  }

  @Test
  void repeatedSlownessLengthensTheExclusion() {
    scenario = new SingleShardScenario(1, 3);
    SimulatedNode node = scenario.getLeader();
    List<Integer> slowCountsAfterRecovery = new ArrayList<>();

    for (int round = 0; round < 2; round++) {
      cpuLosses.put(node, 0.8);
      runSeconds(DETECTION_SECONDS);
      cpuLosses.clear();
      runSeconds(7);
      slowCountsAfterRecovery.add(listSlowNodes().size());
    }

    assertThat(slowCountsAfterRecovery).containsExactly(0, 1);
  }

  @Test
  void stoppingNodeHandsOverBeforeItCloses() {
    scenario = new SingleShardScenario(1, 3);
    SimulatedNode leader = scenario.getLeader();

    leader.getClusterNode().getHealth().beginStop();
    runSeconds(1);

    assertThat(List.of(scenario.getLeader(), scenario.getController())).doesNotContain(leader);
  }

  @Test
  void controllerMovesLeadershipOffAColdNode() {
    scenario = new SingleShardScenario(1, 3);
    SimulatedNode leader = scenario.getLeader();

    leader.getClusterNode().getHealth().beginWarmUp();
    runSeconds(DETECTION_SECONDS);

    assertThat(scenario.getLeader()).isNotEqualTo(leader);
  }

  @Test
  void healthIsYellowUntilANodeHasItsFullShareAndAnIdleCompiler() {
    scenario = new SingleShardScenario(1, 3);
    SimulatedNode node = scenario.getVoters().getFirst();
    NodeHealth health = node.getClusterNode().getHealth();

    health.beginWarmUp();
    assertThat(scenario.fetchHealth()).as("during the warm-up").isEqualTo(Health.YELLOW);

    health.finishWarmUp(Duration.ofSeconds(10), () -> false);
    runSeconds(8);
    assertThat(scenario.fetchHealth()).as("during the ramp").isEqualTo(Health.YELLOW);

    health.setCompiling(true);
    runSeconds(8);
    assertThat(health.getCondition()).isEqualTo(NodeCondition.HEALTHY);
    assertThat(scenario.fetchHealth()).as("while compiling").isEqualTo(Health.YELLOW);
    assertThat(fetchSummary().degradedNodes()).containsExactly(node.getId());

    health.setCompiling(false);
    assertThat(scenario.fetchHealth()).isEqualTo(Health.GREEN);
  }

  @Test
  void nodeWhoseCodeIsStillBeingCompiledDoesNotReportReady() {
    scenario = new SingleShardScenario(1, 3);
    NodeHealth health = scenario.getVoters().getFirst().getClusterNode().getHealth();

    health.beginWarmUp();
    health.setCompiling(true);
    health.finishWarmUp(Duration.ofSeconds(2), () -> false);
    runSeconds(3);

    assertThat(health.getCondition()).isEqualTo(NodeCondition.COLD);

    health.setCompiling(false);
    runSeconds(3);

    assertThat(health.getCondition()).isEqualTo(NodeCondition.HEALTHY);
  }

  @Test
  void congestionProlongsTheRampForALimitedTime() {
    scenario = new SingleShardScenario(1, 3);
    NodeHealth health = scenario.getVoters().getFirst().getClusterNode().getHealth();

    health.beginWarmUp();
    health.finishWarmUp(Duration.ofSeconds(2), /* isCongested= */ () -> true);
    runSeconds(4);

    assertThat(health.getCondition()).isEqualTo(NodeCondition.COLD);

    runSeconds(2);

    assertThat(health.getCondition()).isEqualTo(NodeCondition.HEALTHY);
  }

  private void runSeconds(int seconds) {
    Duration interval = SlowNodeDetector.CPU_SAMPLE_INTERVAL;
    for (long count = Duration.ofSeconds(seconds).dividedBy(interval); count > 0; count--) {
      scenario.cluster.getNodes().stream()
          .filter(SimulatedNode::isRunning)
          .forEach(this::recordCpuLoss);
      scenario.simulator.runFor(interval);
    }
  }

  private void recordCpuLoss(SimulatedNode node) {
    ClusterNode clusterNode = node.getClusterNode();
    double lostShare = cpuLosses.getOrDefault(node, 0.0);
    clusterNode
        .getEnvironment()
        .executor()
        .execute(
            () -> {
              SlowNodeDetector detector = clusterNode.getSlowNodeDetector();
              detector.recordCpuUse(
                  usedCores.getOrDefault(node, 0.0), (1 - lostShare) * CORE_COUNT);
              detector.recordCpuLoss(lostShare);
            });
  }

  private List<SimulatedNode> listSlowNodes() {
    return scenario.cluster.getNodes().stream()
        .filter(node -> node.getClusterNode().getHealth().getCondition() == NodeCondition.SLOW)
        .toList();
  }

  private HealthSummary fetchSummary() {
    SimulatedNode controller = scenario.getController();
    return scenario.simulator.waitFor(
        controller
            .getClusterNode()
            .getEnvironment()
            .transport()
            .send(controller.getId(), HealthSummary.REQUEST, true, Duration.ofSeconds(1)));
  }
}
