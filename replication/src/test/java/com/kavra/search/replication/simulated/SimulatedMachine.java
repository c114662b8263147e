package com.kavra.search.replication.simulated;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.log.LogFactory;
import com.kavra.search.replication.raft.RaftLogFactory;
import com.kavra.search.replication.raft.RaftSettings;
import com.kavra.search.replication.raft.storage.StorageSettings;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.testing.FaultyDisk;
import com.kavra.search.transport.FencedTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A host with an in-memory disk that outlives the processes that run on it. */
public final class SimulatedMachine {
  /** The shipping timeouts, with sizes so small that segments roll and reads miss the cache. */
  public static final RaftSettings RAFT_SETTINGS =
      new RaftSettings(
          RaftSettings.DEFAULT.heartbeatInterval(),
          RaftSettings.DEFAULT.electionTimeout(),
          new StorageSettings(4096, 2048, 16 << 10, 8192));

  private static final long DEFAULT_DISK_BYTES = 1L << 30;

  /** What a node is built from. Valid until its process crashes. */
  public record Boot(SimulatedProcess process, FencedTransport transport, LogFactory logFactory) {}

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final String host;
  private final Path dataDirectory;
  private final Path sharedMemory =
      Jimfs.newFileSystem(Configuration.unix().toBuilder().setBlockSize(64).build())
          .getPath("/shm");
  private final Path fillerFile;
  private final FaultyDisk faultyDisk;
  private boolean hasDiskBeenFull;
  private boolean hasDiskFailed;

  public SimulatedMachine(Simulator simulator, SimulatedNetwork network, String host) {
    this(simulator, network, host, DEFAULT_DISK_BYTES);
  }

  public SimulatedMachine(
      Simulator simulator, SimulatedNetwork network, String host, long diskBytes) {
    this(simulator, network, host, diskBytes, /* canDiskFail= */ false);
  }

  public SimulatedMachine(
      Simulator simulator,
      SimulatedNetwork network,
      String host,
      long diskBytes,
      boolean canDiskFail) {
    Configuration disk =
        Configuration.unix().toBuilder().setBlockSize(1024).setMaxSize(diskBytes).build();
    Path directory = Jimfs.newFileSystem(disk).getPath("/data");
    this.faultyDisk = canDiskFail ? new FaultyDisk(directory) : null;
    this.dataDirectory = canDiskFail ? faultyDisk.getRoot() : directory;
    this.fillerFile = directory.resolveSibling("filler");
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

  /** Returns a directory that outlives processes, until {@link #clearSharedMemory}. */
  public Path getSharedMemory() {
    return sharedMemory;
  }

  /** Has the effect of a reboot, if the machine's process has crashed. */
  public void clearSharedMemory() {
    DurableFiles.deleteRecursivelyUnchecked(sharedMemory);
  }

  /** Uses up the disk, except for about {@code freeBytes}, until {@link #freeDisk}. */
  public void fillDisk(long freeBytes) {
    hasDiskBeenFull = true;
    try {
      Files.deleteIfExists(fillerFile);
      Files.write(fillerFile, new byte[(int) Math.max(0, measureFreeBytes() - freeBytes)]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public long measureFreeBytes() {
    try {
      return Files.getFileStore(fillerFile.getRoot()).getUsableSpace();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean hasDiskBeenFull() {
    return hasDiskBeenFull;
  }

  /** Sets whether every modification fails with an I/O error. Needs {@code canDiskFail}. */
  public void setDiskFailing(boolean isFailing) {
    hasDiskFailed |= isFailing;
    faultyDisk.setFailing(isFailing);
  }

  public boolean hasDiskFailed() {
    return hasDiskFailed;
  }

  public void freeDisk() {
    try {
      Files.deleteIfExists(fillerFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the directory of {@code node} in the shared memory, after creating it if necessary. */
  public Path openRecordDirectory(NodeId node) {
    try {
      return Files.createDirectories(sharedMemory.resolve(node.toString()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts a process that listens on {@code SimulatedNetwork.getAddress(getHost())}. */
  public Boot boot(NodeId node) {
    Path recordDirectory = openRecordDirectory(node);
    SimulatedProcess process = simulator.startProcess(host);
    FencedTransport transport = new FencedTransport(network.startTransport(process, node, host));
    LogFactory logFactory =
        new RaftLogFactory(
            transport,
            process.createSerialExecutor(),
            process.getFileExecutor(),
            recordDirectory,
            simulator.getRandom().nextLong(),
            RAFT_SETTINGS,
            HeapAccounts.createForProcess().log);
    return new Boot(process, transport, logFactory);
  }
}
