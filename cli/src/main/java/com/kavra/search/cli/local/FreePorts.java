package com.kavra.search.cli.local;

import com.kavra.search.cli.error.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.stream.IntStream;

/** Finds loopback ports that nothing listens on. */
public final class FreePorts {
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);

  private FreePorts() {}

  /** Returns the first of {@code candidates} at which {@code nodeCount} nodes have free ports. */
  public static int findBasePort(IntStream candidates, int nodeCount) {
    return candidates
        .filter(base -> IntStream.range(base, base + nodeCount).allMatch(FreePorts::areBothFree))
        .findFirst()
        .orElseThrow(() -> new CommandException("no free ports for " + nodeCount + " nodes"));
  }

  /** Throws unless the node can listen, since another server's answers would pass for its own. */
  static void checkNodePorts(LocalNode node) {
    // A killed process loses its command line, and so looks stopped, before its sockets close.
    if (!Polling.waitUntil(RELEASE_TIMEOUT, () -> areBothFree(node.httpPort()))) {
      throw new CommandException(
          "%s needs ports %d and %d, and one is in use"
              .formatted(node.getName(), node.httpPort(), node.getTransportPort()));
    }
  }

  private static boolean areBothFree(int httpPort) {
    return isFree(httpPort) && isFree(httpPort + LocalClusterSettings.TRANSPORT_PORT_OFFSET);
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
