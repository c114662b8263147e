package com.kavra.search.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.model.codec.BinaryReader;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LargeFrameExecutorTest {
  @Test
  void connectionIsNotReadWhileItsFrameWaitsOverTheLimit() {
    EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
    Channel channel = new LocalChannel();
    eventLoops.register(channel).syncUninterruptibly();
    CompletableFuture<Void> decodingEnd = new CompletableFuture<>();

    try (LargeFrameExecutor executor = new LargeFrameExecutor(1, /* maxPendingBytes= */ 100)) {
      executor.submitFrame(channel, new BinaryReader(new byte[101]), decodingEnd::join);
      assertThat(channel.config().isAutoRead()).isTrue();
      executor.submitFrame(channel, new BinaryReader(new byte[1]), () -> {});
      assertThat(channel.config().isAutoRead()).isFalse();

      decodingEnd.complete(null);

      await().until(channel.config()::isAutoRead);
    } finally {
      eventLoops.shutdownGracefully();
    }
  }
}
