package com.kavra.search.simulation;

import static com.kavra.search.simulation.cluster.SimulatedCluster.INDEX_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.recovery.RecoveryAdmin;
import com.kavra.search.cluster.recovery.RecoveryPlan;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.check.SchemaEpochChecker;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.RandomOperator;
import com.kavra.search.simulation.workload.InsertWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The run of one seed in which most nodes crash or pause during moves and rollovers, often while a
 * survivor lags. After the recovery they return with their disks, and must not serve what they had.
 */
final class LostMajorityRun {
  private static final int STEP_COUNT = 12;
  private static final Duration MAX_STEP_INTERVAL = Duration.ofSeconds(2);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final InsertWorkload workload = new InsertWorkload();

  LostMajorityRun(long seed) {
    random = new SplittableRandom(seed).split();
    cluster = SimulatedCluster.start(seed, random.nextInt(3, 7), SimulationSettings.DEFAULT);
    simulator = cluster.getSimulator();
    SchemaEpochChecker.attach(cluster);
  }

  void run() {
    cluster.createIndex(random.nextInt(2, 5), 2);
    SimulatedNode survivor = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
    boolean doesSurvivorLag = random.nextBoolean();
    runOperations(survivor, doesSurvivorLag);
    stopOtherNodes(survivor);

    RecoveryAdmin admin = survivor.getClusterNode().getRecoveryAdmin();
    RecoveryPlan plan = simulator.waitFor(admin.planRecovery());
    if (!plan.groups().isEmpty()) {
      simulator.waitFor(admin.recoverGroups(plan.computeConfirmationCode()));
    }
    if (simulator.waitFor(admin.planRecovery()).groups().stream()
        .anyMatch(group -> group.survivors().isEmpty())) {
      simulator.waitFor(survivor.getClusterNode().getAdmin().deleteIndices(INDEX_NAME));
    }
    workload.addId();
    workload.writeAllAndCheckCount(simulator, survivor.getClusterNode(), INDEX_NAME);

    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    List<Long> counts = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      for (SimulatedNode node : cluster.getServingNodes()) {
        InsertWorkload.countDocuments(node.getClusterNode(), INDEX_NAME).thenAccept(counts::add);
      }
      simulator.runFor(Duration.ofMillis(50));
    }
    cluster.waitUntilSettled();
    assertThat(counts).containsOnly((long) workload.getSentIds().size());
    assertThat(cluster.getNodes())
        .noneMatch(node -> survivor.getMap().getExpelledNodes().contains(node.getId()));
    cluster
        .getNodes()
        .forEach(
            node -> workload.writeAllAndCheckCount(simulator, node.getClusterNode(), INDEX_NAME));
  }

  private void runOperations(SimulatedNode survivor, boolean doesSurvivorLag) {
    RandomOperator operator = new RandomOperator(cluster);
    for (int step = 0; step < STEP_COUNT; step++) {
      simulator.runFor(Duration.ofNanos(simulator.drawSkewedNanos(MAX_STEP_INTERVAL)));
      if (doesSurvivorLag && step == STEP_COUNT / 2) {
        cluster.isolateNode(survivor);
      }
      cluster
          .getServingNodes()
          .forEach(node -> workload.insertDocument(node.getClusterNode(), INDEX_NAME));
      operator.sendRandomRequest();
    }
    simulator.runFor(Duration.ofMillis(random.nextInt(40)));
  }

  private void stopOtherNodes(SimulatedNode survivor) {
    List<SimulatedNode> others = new ArrayList<>(cluster.getNodes());
    others.remove(survivor);
    Collections.shuffle(others, random);
    others
        .subList(0, random.nextInt(2, others.size() + 1))
        .forEach(random.nextBoolean() ? SimulatedNode::crash : node -> node.getProcess().pause());
    cluster.getNetwork().heal();
    if (random.nextBoolean()) {
      survivor.restart();
    }
    simulator.runFor(Duration.ofSeconds(40));
  }
}
