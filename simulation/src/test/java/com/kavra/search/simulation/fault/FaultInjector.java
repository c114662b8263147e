package com.kavra.search.simulation.fault;

import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.DiskLoss;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Random faults of processes, links, clocks and disks. Each ends by itself after a while. */
public final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);
  private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(12);

  private static final Duration MAX_STEP_FAULT_DURATION = Duration.ofSeconds(3);
  private static final Set<String> STEP_MESSAGE_TYPES =
      Set.of("shard.command", "shard.change_voters", "group.lease_checkpoint");

  /** Peers learn of a disk's newer epoch, and store it, within this time. */
  private static final Duration EPOCH_PROPAGATION_TIME = Duration.ofMillis(3500);

  /**
   * A leader checks its free space every 800 ms. docs/reference/guarantees.md states this bound.
   */
  private static final Duration FREE_SPACE_DETECTION_TIME = Duration.ofMillis(1500);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final SplittableRandom random;
  private double stepFaultProbability;
  private long faultsEndNanos;

  public FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.network = cluster.getNetwork();
    this.random = simulator.getRandom().split();
    network.addListener(this::interruptProtocolStep);
  }

  /** Draws how unreliable the network and protocol steps are until {@link #endAllFaults}. */
  public void degradeNetwork() {
    stepFaultProbability = random.nextInt(3) * 0.03;
    network.setMaxDelay(Duration.ofMillis(1L << random.nextInt(7)));
    network.setLossProbability(random.nextInt(3) == 0 ? 0.01 : 0);
    network.setLateMessages(random.nextBoolean() ? 0.02 : 0, Duration.ofSeconds(8));
    // A write batch relies on at-most-once delivery for I4; its duplicates are the sender's
    // retries.
    network.setDuplicates(random.nextBoolean() ? 0.02 : 0, type -> !type.startsWith("shard.write"));
  }

  public void injectFault() {
    SimulatedNode node = selectTargetNode();
    Duration duration = Duration.ofNanos(simulator.drawSkewedNanos(MAX_FAULT_DURATION));
    int kind = random.nextInt(13);
    LOGGER.info("Fault {} on {} for {}", kind, node, duration);
    switch (kind) {
      case 0, 1 -> crashFor(node, duration);
      case 2 -> rebootAfter(node, duration);
      case 3, 4 -> {
        node.getProcess().pause();
        simulator.schedule(duration, node.getProcess()::resume);
      }
      case 5, 6 -> cutLinks(node, duration.multipliedBy(2));
      case 7 -> {
        node.getProcess().setMaxDiskDelay(Duration.ofMillis(1L << random.nextInt(3, 10)));
        node.getProcess().setMaxTaskDelay(Duration.ofMillis(1L << random.nextInt(7)));
      }
      case 8 -> node.getProcess().shiftWallClock(Duration.ofSeconds(random.nextInt(-120, 120)));
      case 9 -> transferLeadership(node);
      case 11 -> {
        node.getMachine().fillDisk(random.nextBoolean() ? 0 : random.nextInt(20_000));
        simulator.schedule(duration.multipliedBy(2), node.getMachine()::freeDisk);
      }
      case 10 -> {
        node.stopGracefully();
        simulator.schedule(duration, node::ensureRunning);
      }
      default -> {
        if (random.nextInt(3) == 0) {
          for (SimulatedNode crashedNode : cluster.getNodes()) {
            Duration downtime = duration.multipliedBy(random.nextInt(3));
            // The parity selects the fault, so that no further random value is drawn.
            if (duration.toMillis() % 2 == 0) {
              crashFor(crashedNode, downtime);
            } else {
              rebootAfter(crashedNode, downtime);
            }
          }
        }
      }
    }
  }

  /**
   * Empties, rolls back or damages one disk. The cluster settles first, because losing the disks of
   * a majority loses data, and a rollback can be detected only if a peer has seen a later epoch.
   */
  public void loseDisk() {
    endAllFaults();
    cluster.waitUntilSettled();
    SimulatedNode node = selectTargetNode();
    DiskLoss loss = DiskLoss.values()[random.nextInt(DiskLoss.values().length)];
    DiskImage image = DiskImage.createEmpty(node.getDataDirectory());
    if (loss == DiskLoss.ROLLED_BACK && cluster.getNewestMap().hostsAnyReplica(node.getId())) {
      image = DiskImage.capture(node.getDataDirectory());
      simulator.runFor(EPOCH_PROPAGATION_TIME);
    }
    node.crash();
    if (loss == DiskLoss.DAMAGED) {
      image = DiskImage.capture(node.getDataDirectory()).damageFiles(".log");
    }
    LOGGER.info("Disk loss {} on {}", loss, node);
    image.restore();
    DiskImage restoredImage = image;
    cluster.reportDiskLoss(
        node, loss, group -> loss != DiskLoss.DAMAGED || restoredImage.hasLogOf(group));
    simulator.schedule(Duration.ofMillis(random.nextInt(1000)), node::ensureRunning);
  }

  public void endAllFaults() {
    LOGGER.info("Ending all faults");
    faultsEndNanos = simulator.getNowNanos();
    stepFaultProbability = 0;
    network.heal();
    network.setMaxDelay(Duration.ofMillis(1));
    network.setLossProbability(0);
    network.setLateMessages(0, Duration.ZERO);
    network.setDuplicates(0, _ -> false);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getMachine().freeDisk();
      if (node.isStopping()) {
        node.crash();
      }
      node.ensureRunning();
      node.getProcess().setMaxDiskDelay(Duration.ofMillis(3));
      node.getProcess().setMaxTaskDelay(Duration.ofNanos(200_000));
    }
  }

  /** If a disk has been full, runs until its node may no longer refuse writes for that reason. */
  public void waitForFreeSpaceDetection() {
    if (cluster.getNodes().stream().anyMatch(node -> node.getMachine().hasDiskBeenFull())) {
      long remainingNanos =
          faultsEndNanos + FREE_SPACE_DETECTION_TIME.toNanos() - simulator.getNowNanos();
      simulator.runFor(Duration.ofNanos(Math.max(0, remainingNanos)));
    }
  }

  /** The steps of a move, rollover or voter change take milliseconds, so random times miss them. */
  private void interruptProtocolStep(SimulatedNetwork.Message message) {
    if (!STEP_MESSAGE_TYPES.contains(message.typeName())
        || random.nextDouble() >= stepFaultProbability) {
      return;
    }
    SimulatedNode node =
        cluster.getNode(random.nextBoolean() ? message.fromHost() : message.toHost());
    Duration duration = Duration.ofNanos(simulator.drawSkewedNanos(MAX_STEP_FAULT_DURATION));
    simulator.schedule(
        Duration.ofNanos(random.nextInt(3_000_000)),
        () -> {
          if (stepFaultProbability > 0) {
            LOGGER.info("Interrupting {} on {} for {}", message.body(), node, duration);
            switch (random.nextInt(3)) {
              case 0 -> crashFor(node, duration);
              case 1 -> cutLinks(node, duration);
              default -> transferLeadership(node);
            }
          }
        });
  }

  private void crashFor(SimulatedNode node, Duration duration) {
    node.crash();
    simulator.schedule(duration, node::ensureRunning);
  }

  private void rebootAfter(SimulatedNode node, Duration duration) {
    crashFor(node, duration);
    node.getMachine().clearSharedMemory();
  }

  private void cutLinks(SimulatedNode node, Duration duration) {
    int direction = random.nextInt(3);
    boolean isTotal = random.nextBoolean();
    for (SimulatedNode other : cluster.getNodes()) {
      if (isTotal || random.nextBoolean()) {
        if (direction != 0) {
          network.cutOneWay(node.getName(), other.getName());
        }
        if (direction != 1) {
          network.cutOneWay(other.getName(), node.getName());
        }
      }
    }
    simulator.schedule(duration, network::heal);
  }

  private void transferLeadership(SimulatedNode node) {
    for (var replica : node.getReplicas()) {
      var voters = replica.getGroup().getStatus().voters();
      if (!voters.isEmpty()) {
        replica.getGroup().transferLeadership(voters.get(random.nextInt(voters.size())));
      }
    }
  }

  /** Prefers leaders and the controller, whose loss interrupts most. */
  private SimulatedNode selectTargetNode() {
    SimulatedNode anyNode = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
    List<ShardInfo> shards = List.copyOf(cluster.getNewestMap().getShards());
    return switch (random.nextInt(4)) {
      case 0 -> cluster.findController().orElse(anyNode);
      case 1, 2 ->
          cluster.findLeader(shards.get(random.nextInt(shards.size())).id()).orElse(anyNode);
      default -> anyNode;
    };
  }
}
