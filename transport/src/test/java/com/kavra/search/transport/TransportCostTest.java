package com.kavra.search.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Prints the serving node's CPU time for each of 50,000 requests a second, which arrive in bursts
 * of several sizes. Run with {@code bin/test --long TransportCostTest}.
 */
@Tag("long")
final class TransportCostTest {
  private static final Codec<byte[]> BYTES =
      Codec.of(BinaryWriter::writeByteArray, BinaryReader::readByteArray);
  private static final MessageType<byte[], byte[]> QUERY = new MessageType<>("query", BYTES, BYTES);
  private static final NodeId SERVER = new NodeId(2);
  private static final int REQUESTS_PER_SECOND = 50_000;
  private static final int REQUEST_COUNT = 3 * REQUESTS_PER_SECOND;
  private static final byte[] REQUEST = new byte[300];
  private static final byte[] RESPONSE = new byte[500];

  private volatile long serverThreadId;

  @Test
  void measuresRequests() throws IOException {
    InetSocketAddress serverAddress = NettyTransportTest.findFreeAddress();
    InetSocketAddress clientAddress = NettyTransportTest.findFreeAddress();
    try (NettyTransport server = NettyTransport.start(SERVER, serverAddress, serverAddress, null);
        NettyTransport client =
            NettyTransport.start(new NodeId(1), clientAddress, clientAddress, null)) {
      server.register(
          QUERY,
          (_, _) -> {
            serverThreadId = Thread.currentThread().threadId();
            return completedFuture(RESPONSE);
          });
      client.setAddress(SERVER, serverAddress);
      sendRequests(client, 10);
      for (int burstSize : new int[] {1, 10, 50}) {
        long startNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(serverThreadId);
        sendRequests(client, burstSize);
        long endNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(serverThreadId);
        System.out.printf(
            "bursts of %d: %.1f us of server CPU each%n",
            burstSize, (double) (endNanos - startNanos) / 1e3 / REQUEST_COUNT);
      }
    }
  }

  private static void sendRequests(Transport client, int burstSize) {
    long startNanos = System.nanoTime();
    CompletableFuture<byte[]> lastResponse = completedFuture(new byte[0]);
    for (int i = 0; i < REQUEST_COUNT; i++) {
      if (i % burstSize == 0) {
        LockSupport.parkNanos(
            startNanos + i * 1_000_000_000L / REQUESTS_PER_SECOND - System.nanoTime());
      }
      lastResponse = client.send(SERVER, QUERY, REQUEST, Duration.ofSeconds(10));
    }
    assertThat(lastResponse.join()).isEqualTo(RESPONSE);
  }
}
