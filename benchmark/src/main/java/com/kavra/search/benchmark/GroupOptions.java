package com.kavra.search.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import com.kavra.search.benchmark.group.ProcessGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import picocli.CommandLine.Option;

/** The options that divide one command among several load generator processes. */
final class GroupOptions {
  private static final int DEFAULT_PORT = 9_100;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description =
          "Processes that run this command, each with a share of the ids and the traffic. Default: 1.")
  int processCount = 1;

  @Option(names = "--process", paramLabel = "INDEX", description = "This process, from 0.")
  int processIndex;

  @Option(
      names = "--leader",
      paramLabel = "HOST[:PORT]",
      description = "Where process 0 listens for the others. Default: 127.0.0.1:9100.")
  String leader = "127.0.0.1";

  void validateOptions() {
    checkArgument(
        processIndex >= 0 && processIndex < processCount,
        "--process must be at least 0 and less than --processes (%s), got %s",
        processCount,
        processIndex);
    checkArgument(!getLeaderAddress().isUnresolved(), "--leader %s is not a known host", leader);
  }

  ProcessGroup joinGroup() throws IOException {
    return processCount == 1
        ? ProcessGroup.createSingle()
        : ProcessGroup.joinGroup(getLeaderAddress(), processIndex, processCount);
  }

  private InetSocketAddress getLeaderAddress() {
    HostAndPort address = HostAndPort.fromString(leader).withDefaultPort(DEFAULT_PORT);
    return new InetSocketAddress(address.getHost(), address.getPort());
  }
}
