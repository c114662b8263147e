package com.kavra.search.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupConfig;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.ReplicationSettings.ReadBarrierMode;
import com.kavra.search.replication.group.ListStateMachine;
import com.kavra.search.replication.group.ReplicationService;
import com.kavra.search.replication.log.LogEnvironment.Host;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the CPU time and latency of entries and read barriers, summed over three members in this
 * process with real sockets and fsyncs. Run with {@code bin/test --long ReplicationCostTest}.
 */
@Tag("long")
final class ReplicationCostTest {
  private static final OperatingSystemMXBean OPERATING_SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final int SECONDS = Integer.getInteger("kavra.seconds", 4);

  private final List<Host> hosts = new ArrayList<>();
  private final List<ReplicatedGroup<Integer>> groups = new ArrayList<>();
  private LogEnvironment environment;
  @TempDir Path directory;

  @AfterEach
  void stopGroups() {
    groups.forEach(group -> group.close().join());
    hosts.forEach(host -> host.stop().run());
    environment.close();
  }

  @Test
  void measuresEntries() {
    int threadCountBefore = Thread.activeCount();
    ReplicatedGroup<Integer> leader = startGroups();
    byte[] smallCommand = ListStateMachine.createCommand(1, 300);
    byte[] largeCommand = ListStateMachine.createCommand(1, 32 << 10);
    for (int i = 0; i < 20_000; i++) {
      leader.append(smallCommand).join();
    }
    measure("entries of 300 B", 500, _ -> leader.append(smallCommand));
    measure("entries of 32 KB", 500, _ -> leader.append(largeCommand));
    measure("idle", 1, _ -> CompletableFuture.completedFuture(null));
    System.out.println("threads: " + (Thread.activeCount() - threadCountBefore));
  }

  @Test
  void measuresBarriers() {
    ReplicatedGroup<Integer> leader = startGroups();
    byte[] command = ListStateMachine.createCommand(1, 8 << 10);
    for (int rate : new int[] {30_000, 30_000, 30_000, 3_000}) {
      int barriersPerEntry = Math.max(1, rate / 300);
      measure("entries alone", rate, i -> appendSometimes(leader, command, i % barriersPerEntry));
      measure(
          "entries and barriers",
          rate,
          i -> {
            appendSometimes(leader, command, i % barriersPerEntry);
            return groups.get(i % groups.size()).awaitReadBarrier();
          });
    }
  }

  private static CompletableFuture<?> appendSometimes(
      ReplicatedGroup<Integer> leader, byte[] command, int phase) {
    return phase == 0 ? leader.append(command) : CompletableFuture.completedFuture(null);
  }

  private ReplicatedGroup<Integer> startGroups() {
    environment = new LogEnvironment.Real(directory);
    ReplicationSettings defaults = ReplicationSettings.DEFAULT;
    ReplicationSettings settings =
        new ReplicationSettings(
            defaults.checkpointLogBytes(),
            defaults.checkpointLogEntries(),
            defaults.retainedLogBytes(),
            ReadBarrierMode.valueOf(System.getProperty("kavra.read.barrier", "LEADERLESS")),
            Duration.parse(
                System.getProperty(
                    "kavra.barrier.interval", defaults.readBarrierInterval().toString())),
            defaults.fileCopyBytesPerSecond());
    List<NodeId> voters = List.of(new NodeId(0), new NodeId(1), new NodeId(2));
    for (int number = 0; number < voters.size(); number++) {
      Host host = environment.startHost(number);
      hosts.add(host);
      Path groupDirectory = host.directory().resolve("group");
      groups.add(
          new ReplicationService(
                  host.transport(),
                  host.logFactory(),
                  host.timerExecutor(),
                  host.fileExecutor(),
                  settings.readBarrierInterval()::toNanos,
                  settings,
                  HeapAccounts.createForProcess().appliedEntries)
              .openGroup(
                  new GroupConfig(new GroupId("cost"), groupDirectory, voters, null),
                  new ListStateMachine(host.directory().resolve("state"), host.fileExecutor()),
                  host.groupExecutor())
              .join());
    }
    environment.waitUntil(() -> groups.stream().allMatch(it -> it.getStatus().isRecovered()));
    return groups.stream().filter(it -> it.getStatus().isLeader()).findFirst().orElseThrow();
  }

  /** Starts {@code operation} at a fixed rate. The CPU time of the calling thread is included. */
  private static void measure(String name, int rate, IntFunction<CompletableFuture<?>> operation) {
    long[] latencyNanos = new long[rate * SECONDS];
    List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
    long startCpuNanos = OPERATING_SYSTEM.getProcessCpuTime();
    long startNanos = System.nanoTime();
    for (int i = 0; i < latencyNanos.length; i++) {
      int position = i;
      LockSupport.parkNanos(startNanos + i * 1_000_000_000L / rate - System.nanoTime());
      long sendNanos = System.nanoTime();
      outcomes.add(
          operation
              .apply(i)
              .handle(
                  (_, failure) -> {
                    latencyNanos[position] = System.nanoTime() - sendNanos;
                    return failure == null;
                  }));
    }
    long successCount = outcomes.stream().filter(CompletableFuture::join).count();
    double cpuNanos = (double) (OPERATING_SYSTEM.getProcessCpuTime() - startCpuNanos);
    double cores = cpuNanos / (double) (System.nanoTime() - startNanos);
    Arrays.sort(latencyNanos);
    System.out.printf(
        "%s at %d/s: %.3f cores, %.1f us CPU each, p50 %.2f ms, p99 %.2f ms, %d failed%n",
        name,
        rate,
        cores,
        cpuNanos / 1e3 / latencyNanos.length,
        (double) latencyNanos[latencyNanos.length / 2] / 1e6,
        (double) latencyNanos[latencyNanos.length * 99 / 100] / 1e6,
        latencyNanos.length - successCount);
    assertThat(successCount).isPositive();
  }
}
