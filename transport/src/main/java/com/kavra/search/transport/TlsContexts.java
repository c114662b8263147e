package com.kavra.search.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLException;

/** A node's certificate, key and trusted authorities, for both sides of mutual TLS. */
public record TlsContexts(SslContext server, SslContext client) {
  /**
   * Runs a handshake in memory. It fails if the key does not fit the certificate, or that has
   * expired or has no trusted issuer.
   */
  public void checkHandshake() throws SSLException {
    EmbeddedChannel serverSide =
        new EmbeddedChannel(new SslHandler(server.newEngine(ByteBufAllocator.DEFAULT)));
    EmbeddedChannel clientSide =
        new EmbeddedChannel(new SslHandler(client.newEngine(ByteBufAllocator.DEFAULT)));
    try {
      while (!clientSide.outboundMessages().isEmpty()) {
        deliverMessages(clientSide, serverSide);
        deliverMessages(serverSide, clientSide);
      }
    } catch (DecoderException e) {
      throw new SSLException("a node would refuse this certificate and key: " + e.getMessage(), e);
    } finally {
      serverSide.releaseOutbound();
      clientSide.releaseOutbound();
    }
  }

  private static void deliverMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
    for (Object message; (message = sender.readOutbound()) != null; ) {
      receiver.writeInbound(message);
    }
  }
}
