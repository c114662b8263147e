package com.kavra.search.transport;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.transport.Frames.Handshake;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds running nodes of earlier releases below {@link FeatureVersion#MIN_ROLLING}, by their
 * handshakes. It opens no port and sends no request, so it can run before a node starts.
 */
public final class OlderReleaseProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Releases up to 0.3.0 answer only a handshake of their own version. */
  private static final int MAX_EXACT_VERSION = 3;

  /** A peer stores the address of each node id, so all probes share one. */
  private static final NodeId PROBE_ID = new NodeId(1);

  private OlderReleaseProbe() {}

  /**
   * Returns the feature version of each such node among {@code addresses}. Blocks until every
   * address has answered or refused, for at most {@link #TIMEOUT}.
   */
  public static Map<InetSocketAddress, Integer> findOlderNodes(
      Collection<InetSocketAddress> addresses, @Nullable TlsFiles tlsFiles) throws IOException {
    if (addresses.isEmpty()) {
      return Map.of();
    }
    Map<InetSocketAddress, Integer> versionsByAddress = new ConcurrentHashMap<>();
    CountDownLatch openConnections = new CountDownLatch(addresses.size() * MAX_EXACT_VERSION);
    try (ChannelFactory channels = new ChannelFactory(tlsFiles, /* coreCount= */ 1)) {
      for (InetSocketAddress address : addresses) {
        for (int version = 1; version <= MAX_EXACT_VERSION; version++) {
          Handshake handshake = createHandshake(version);
          ChannelFuture attempt =
              channels.connect(
                  channels.selectEventLoop(Lane.QUORUM),
                  address,
                  new HandshakeReader(address, versionsByAddress));
          attempt.addListener(
              _ -> {
                if (attempt.isSuccess()) {
                  SendQueue.writeImmediately(attempt.channel(), handshake.encode());
                  attempt.channel().closeFuture().addListener(_ -> openConnections.countDown());
                } else {
                  openConnections.countDown();
                }
              });
        }
      }
      var _ = Uninterruptibles.awaitUninterruptibly(openConnections, TIMEOUT);
    }
    return Map.copyOf(versionsByAddress);
  }

  private static Handshake createHandshake(int minVersion) {
    return new Handshake(
        PROBE_ID,
        InetSocketAddress.createUnresolved("localhost", 0),
        new Compatibility(
            minVersion, FeatureVersion.LATEST.getNumber(), Compatibility.ANY_FINGERPRINT));
  }

  private static final class HandshakeReader extends FrameDecoder {
    private final InetSocketAddress address;
    private final Map<InetSocketAddress, Integer> versionsByAddress;

    HandshakeReader(InetSocketAddress address, Map<InetSocketAddress, Integer> versionsByAddress) {
      this.address = address;
      this.versionsByAddress = versionsByAddress;
    }

    @Override
    void onHandshake(ChannelHandlerContext context, Handshake handshake) {
      if (handshake.compatibility().isBelowRollingVersion()) {
        versionsByAddress.put(address, handshake.compatibility().minVersion());
      }
      context.close();
    }

    @Override
    void onFrame(BinaryReader reader) {
      throw new IllegalStateException("the peer sent a response without a request");
    }

    /** The node's own connections report such failures later. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
