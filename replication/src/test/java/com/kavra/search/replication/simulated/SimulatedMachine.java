package com.kavra.search.replication.simulated;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.log.LogFactory;
import com.kavra.search.replication.raft.RaftLogFactory;
import com.kavra.search.replication.raft.RaftSettings;
import com.kavra.search.transport.Transport;
import java.nio.file.Path;

/** A host with an in-memory disk that outlives the processes that run on it. */
public final class SimulatedMachine {
  /** The shipping timeouts, with sizes so small that segments roll and reads miss the cache. */
  public static final RaftSettings RAFT_SETTINGS =
      new RaftSettings(
          RaftSettings.DEFAULT.heartbeatInterval(),
          RaftSettings.DEFAULT.electionTimeout(),
          4096,
          2048,
          0);

  private static final Configuration DISK_CONFIGURATION =
      Configuration.unix().toBuilder().setBlockSize(1024).build();

  /** What a node is built from. Valid until its process crashes. */
  public record Boot(SimulatedProcess process, Transport transport, LogFactory logFactory) {}

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final String host;
  private final Path dataDirectory = Jimfs.newFileSystem(DISK_CONFIGURATION).getPath("/data");

  public SimulatedMachine(Simulator simulator, SimulatedNetwork network, String host) {
    this.simulator = simulator;
    this.network = network;
    this.host = host;
  }

  public String getHost() {
    return host;
  }

  /** Returns a directory that does not exist at first. */
  public Path getDataDirectory() {
    return dataDirectory;
  }

  /** Starts a process that listens on {@code SimulatedNetwork.getAddress(getHost())}. */
  public Boot boot(NodeId node) {
    SimulatedProcess process = simulator.startProcess(host);
    Transport transport = network.startTransport(process, node, host);
    LogFactory logFactory =
        new RaftLogFactory(
            transport,
            process.createSerialExecutor(),
            process.getFileExecutor(),
            simulator.getRandom().nextLong(),
            RAFT_SETTINGS);
    return new Boot(process, transport, logFactory);
  }
}
