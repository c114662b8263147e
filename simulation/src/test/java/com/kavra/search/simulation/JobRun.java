package com.kavra.search.simulation;

import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.FaultInjector;
import com.kavra.search.simulation.fault.RandomOperator;
import com.kavra.search.simulation.workload.JobWorkload;
import java.time.Duration;
import java.util.SplittableRandom;

/**
 * The run of one seed in which jobs meet random faults and operator requests, and pauses of their
 * nodes that outlast them.
 */
public final class JobRun {
  private static final int STEP_COUNT = 20;
  private static final int EMPTY_TASK_COUNT = 24;
  private static final Duration MAX_STEP_INTERVAL = Duration.ofSeconds(3);

  private JobRun() {}

  public static void run(long seed) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 5, SimulationSettings.DEFAULT);
    cluster.createIndex(4, 2);
    Simulator simulator = cluster.getSimulator();
    SplittableRandom random = simulator.getRandom().split();
    JobWorkload jobs = new JobWorkload(cluster);
    FaultInjector faults = new FaultInjector(cluster);
    RandomOperator operator = new RandomOperator(cluster);

    faults.degradeNetwork();
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> jobs.startUpdate();
        case 3 -> jobs.cancelOrRethrottleTask();
        case 4 -> operator.sendRandomRequest();
        case 5, 6 -> faults.injectFault();
        default -> {
          jobs.startSlowUpdate();
          jobs.selectOwner()
              .map(SimulatedNode::getProcess)
              .ifPresent(
                  process -> {
                    process.pause();
                    jobs.evictTasks(EMPTY_TASK_COUNT);
                    process.resume();
                  });
        }
      }
      simulator.runFor(Duration.ofNanos(simulator.drawSkewedNanos(MAX_STEP_INTERVAL)));
    }
    faults.endAllFaults();
    faults.waitForFreeSpaceDetection();
    operator.stop();
    jobs.checkSettledState();
  }
}
