package com.kavra.search.replication.log;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.raft.RaftLogFactory;
import com.kavra.search.replication.raft.RaftSettings;
import com.kavra.search.replication.raft.storage.StorageSettings;
import com.kavra.search.replication.simulated.SimulatedMachine;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.ThreadSerialExecutor;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.transport.NettyTransport;
import com.kavra.search.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.awaitility.Awaitility;

/** Where the log contract runs: simulated machines, or real threads, sockets and files. */
public interface LogEnvironment extends AutoCloseable {
  int NODE_COUNT = 4;

  /** One run of a node. {@code stop} ends it. */
  record Host(
      Transport transport,
      LogFactory logFactory,
      SerialExecutor timerExecutor,
      SerialExecutor groupExecutor,
      Executor fileExecutor,
      Path directory,
      Runnable stop) {}

  /** Starts the node with id {@code number}, on the files that it had before. */
  Host startHost(int number);

  void waitUntil(BooleanSupplier condition);

  @Override
  void close();

  /** Seeded machines with the Raft log. */
  final class Simulated implements LogEnvironment {
    private final Simulator simulator = new Simulator(1);
    private final SimulatedNetwork network = new SimulatedNetwork(simulator);
    private final Map<Integer, SimulatedMachine> machines = new HashMap<>();

    @Override
    public Host startHost(int number) {
      SimulatedMachine machine =
          machines.computeIfAbsent(
              number, _ -> new SimulatedMachine(simulator, network, "h" + number));
      SimulatedMachine.Boot boot = machine.boot(new NodeId(number));
      for (int peer = 0; peer < NODE_COUNT; peer++) {
        boot.transport().setAddress(new NodeId(peer), SimulatedNetwork.getAddress("h" + peer));
      }
      return new Host(
          boot.transport(),
          boot.logFactory(),
          boot.process().createSerialExecutor(),
          boot.process().createSerialExecutor(),
          boot.process().getFileExecutor(),
          machine.getDataDirectory(),
          boot.process()::crash);
    }

    @Override
    public void waitUntil(BooleanSupplier condition) {
      simulator.waitUntil(condition);
    }

    @Override
    public void close() {}
  }

  /** Loopback sockets and a real directory. */
  final class Real implements LogEnvironment {
    private final Path directory;
    private final List<InetSocketAddress> addresses;
    private final ExecutorService fileExecutor = Executors.newCachedThreadPool();
    private final ThreadSerialExecutor timerExecutor = new ThreadSerialExecutor("timer");

    public Real(Path directory) {
      this.directory = directory;
      // Below the ephemeral range, where a connection could take a port before its host listens.
      addresses =
          ThreadLocalRandom.current()
              .ints(1_024, 4_000)
              .distinct()
              .mapToObj(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
              .filter(Real::isFree)
              .limit(NODE_COUNT)
              .toList();
    }

    private static boolean isFree(InetSocketAddress address) {
      try (var _ = new ServerSocket(address.getPort(), 1, address.getAddress())) {
        return true;
      } catch (IOException _) {
        return false;
      }
    }

    @Override
    public Host startHost(int number) {
      NettyTransport transport;
      try {
        InetSocketAddress address = addresses.get(number);
        transport = NettyTransport.start(new NodeId(number), address, address, null);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      for (int peer = 0; peer < NODE_COUNT; peer++) {
        transport.setAddress(new NodeId(peer), addresses.get(peer));
      }
      ThreadSerialExecutor groupExecutor = new ThreadSerialExecutor("group-" + number);
      return new Host(
          transport,
          createRaftLogs(transport),
          timerExecutor,
          groupExecutor,
          fileExecutor,
          directory.resolve("node-" + number),
          () -> {
            transport.close();
            groupExecutor.close();
          });
    }

    @Override
    public void waitUntil(BooleanSupplier condition) {
      Awaitility.await()
          .pollInSameThread()
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(2))
          .atMost(Duration.ofSeconds(30))
          .until(condition::getAsBoolean);
    }

    @Override
    public void close() {
      timerExecutor.close();
      fileExecutor.close();
    }

    private LogFactory createRaftLogs(Transport transport) {
      long seed = transport.getLocalNodeId().value();
      return new RaftLogFactory(
          transport,
          timerExecutor,
          fileExecutor,
          /* recordDirectory= */ null,
          seed,
          createRaftSettings(),
          HeapAccounts.createForProcess().log);
    }
  }

  /**
   * Returns the defaults, but keeps no entries for an absent follower, which then needs a
   * checkpoint.
   */
  private static RaftSettings createRaftSettings() {
    RaftSettings defaults = RaftSettings.DEFAULT;
    StorageSettings storage = defaults.storage();
    return new RaftSettings(
        defaults.heartbeatInterval(),
        defaults.electionTimeout(),
        new StorageSettings(
            storage.segmentBytes(),
            storage.cacheBytes(),
            storage.minFreeDiskBytes(),
            /* maxCatchUpBytes= */ 0));
  }
}
