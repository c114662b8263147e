package com.kavra.search.simulation.cluster;

import com.google.common.collect.Iterables;
import com.kavra.search.cluster.membership.DataDirectory;
import com.kavra.search.cluster.membership.NodeDescription;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.node.NodeResources;
import com.kavra.search.cluster.node.NodeSettings;
import com.kavra.search.cluster.node.SerialExecutorFactory;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.replication.log.LogFactory;
import com.kavra.search.replication.simulated.SimulatedMachine;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.SimulatedProcess;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.simulation.engine.MemoryEngineFactory;
import com.kavra.search.simulation.engine.MemorySearcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One machine of a {@link SimulatedCluster}, and the {@link ClusterNode} that last ran on it. */
public final class SimulatedNode {
  private static final Logger LOGGER = LoggerFactory.getLogger(SimulatedNode.class);

  private final SimulatedCluster cluster;
  private final SimulatedMachine machine;
  private final NodeDescription description;
  private final SimulatedProcessMeter processMeter = new SimulatedProcessMeter();
  private SimulatedProcess process;
  private ClusterNode clusterNode;
  private NodeId id;
  private boolean isStopping;
  private HeapAccounts heapAccounts;
  private BooleanSupplier dropsSearchTask = () -> false;
  private MemoryEngineFactory engines;
  private OptionalLong columnLimit = OptionalLong.empty();
  private List<InetSocketAddress> seeds;

  SimulatedNode(SimulatedCluster cluster, String name, String zone) {
    this.cluster = cluster;
    this.seeds = cluster.getSeeds();
    this.machine =
        new SimulatedMachine(
            cluster.getSimulator(),
            cluster.getNetwork(),
            name,
            cluster.getSettings().diskBytes(),
            cluster.getSettings().canDisksFail());
    int port = SimulatedNetwork.getAddress(name).getPort();
    this.description = new NodeDescription(name, zone, name, port - 100, port);
  }

  /** Returns the node's name, which is also its host name. */
  public String getName() {
    return description.name();
  }

  /** Returns the id of the last run. It changes when the node gives up its disk. */
  public NodeId getId() {
    return id;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public SimulatedProcessMeter getProcessMeter() {
    return processMeter;
  }

  public HeapAccounts getHeapAccounts() {
    return heapAccounts;
  }

  public ClusterNode getClusterNode() {
    return clusterNode;
  }

  public ClusterMap getMap() {
    return clusterNode.getMapSource().getMap();
  }

  public SimulatedMachine getMachine() {
    return machine;
  }

  public Path getDataDirectory() {
    return machine.getDataDirectory();
  }

  public boolean isRunning() {
    return process.isRunning();
  }

  /** Calls {@code dropsTask} for each search task, which never ends if it returns true. */
  public void interceptSearchTasks(BooleanSupplier dropsTask) {
    dropsSearchTask = dropsTask;
  }

  public boolean isStopping() {
    return isStopping;
  }

  /** Returns the open replicas; none if the node has crashed. */
  public List<ShardReplica> getReplicas() {
    return process.isCrashed() ? List.of() : clusterNode.getShardService().getReplicas();
  }

  /** Returns the open replica of {@code shard}, or null. */
  public ShardReplica findReplica(ShardId shard) {
    return process.isCrashed() ? null : clusterNode.getShardService().findReplica(shard);
  }

  /** Returns the phase of {@code partition} in this node's only replica. */
  public PartitionPhase getPartitionPhase(PartitionId partition) {
    return Iterables.getOnlyElement(getReplicas())
        .getStateMachine()
        .getMetadata()
        .getPartitions()
        .getState(partition)
        .phase();
  }

  /** See {@link MemoryEngineFactory#setColumnLimit}. The limit outlives the process. */
  public void setColumnLimit(long documentCount) {
    columnLimit = OptionalLong.of(documentCount);
    engines.setColumnLimit(documentCount);
  }

  public MemoryEngineFactory getEngines() {
    return engines;
  }

  /** Sets {@code cluster.seeds} for the next start. */
  public void setSeeds(List<InetSocketAddress> addresses) {
    seeds = addresses;
  }

  public void crash() {
    LOGGER.info("Crashing {}", this);
    process.crash();
  }

  /** Crashes the node if it runs, and starts it again on its disk. */
  public void restart() {
    process.crash();
    start(false);
  }

  /** Resumes the node if it is paused, and starts it if it has crashed. */
  public void ensureRunning() {
    if (process.isCrashed()) {
      start(false);
    } else {
      process.resume();
    }
  }

  /** Shuts the node down as on SIGTERM. The process has crashed once that is finished. */
  public void stopGracefully() {
    LOGGER.info("Stopping {}", this);
    isStopping = true;
    clusterNode.stop().thenRun(process::crash);
  }

  @Override
  public String toString() {
    return getName();
  }

  /** Starts a node that is not running, as with {@code --bootstrap} if {@code bootstrap} is set. */
  public void start(boolean bootstrap) {
    SplittableRandom random = cluster.getSimulator().getRandom().split();
    DataDirectory directory;
    try {
      directory =
          DataDirectory.open(
              getDataDirectory(),
              description,
              bootstrap,
              cluster.getSettings().featureVersion(),
              random);
      directory.openEpochRecord(machine.openRecordDirectory(directory.getNodeId()), seeds);
    } catch (IOException | UncheckedIOException e) {
      LOGGER.info("{} cannot start: {}", this, e.toString());
      cluster.getSimulator().schedule(Duration.ofSeconds(1), this::ensureRunning);
      return;
    }
    id = directory.getNodeId();
    LOGGER.info("Starting {} as {}", this, id);
    SimulatedMachine.Boot boot = machine.boot(id);
    process = boot.process();
    isStopping = false;
    SimulationSettings settings = cluster.getSettings();
    clusterNode =
        ClusterNode.start(
            cluster.decorateResources(createResources(boot, random)),
            new NodeSettings(
                description,
                seeds,
                List.of(cluster.getSharedDirectory()),
                Map.of(),
                settings.controller().withMinFeatureVersion(cluster.getMinFeatureVersion()),
                settings.replication(),
                settings.shard(),
                settings.write(),
                settings.waves()),
            directory);
    clusterNode.getIdentityLoss().whenComplete((_, _) -> restartAfterIdentityLoss(boot.process()));
  }

  private void restartAfterIdentityLoss(SimulatedProcess stoppedProcess) {
    cluster
        .getSimulator()
        .schedule(
            Duration.ofMillis(10),
            () -> {
              if (!stoppedProcess.isCrashed()) {
                restart();
              }
            });
  }

  private NodeResources createResources(SimulatedMachine.Boot boot, SplittableRandom random) {
    SerialExecutorFactory executors =
        new SerialExecutorFactory() {
          @Override
          public SerialExecutor createExecutor(String name) {
            return boot.process().createSerialExecutor();
          }

          @Override
          public void shutDownExecutor(SerialExecutor executor) {
            boot.process().shutDownExecutor(executor);
          }
        };
    LogFactory observedLogs = new ObservedLogFactory(boot.logFactory(), this, cluster);
    engines =
        new MemoryEngineFactory(
            boot.process().getFileExecutor(),
            (shard, partition, previous, current) ->
                cluster
                    .getObservers()
                    .forEach(it -> it.onWriteApplied(this, shard, partition, previous, current)));
    columnLimit.ifPresent(engines::setColumnLimit);
    heapAccounts = HeapAccounts.createForProcess();
    return new NodeResources(
        boot.transport(),
        executors,
        executors.createExecutor("timer"),
        boot.process().getFileExecutor(),
        new SimulatedScheduler(
            boot.process().getWorkerExecutor(),
            random.split(),
            () -> dropsSearchTask.getAsBoolean(),
            heapAccounts),
        observedLogs,
        engines,
        new MemorySearcher(),
        processMeter,
        random);
  }
}
