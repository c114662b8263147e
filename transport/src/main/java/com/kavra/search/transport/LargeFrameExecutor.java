package com.kavra.search.transport;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.Codec;
import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decodes and delivers the frames that would stall an event loop, such as large results and index
 * definitions. While its frames exceed a limit, a connection that adds one is not read until that
 * one is delivered. Thread-safe.
 */
final class LargeFrameExecutor implements AutoCloseable {
  // Decoding this much takes about a millisecond.
  private static final int MAX_INLINE_RESPONSE_BYTES = 256 << 10;
  private static final int MAX_INLINE_REFLECTIVE_BYTES = 16 << 10;

  private final long maxPendingBytes;
  private final ThreadPoolExecutor threads;
  private final AtomicLong pendingBytes = new AtomicLong();

  LargeFrameExecutor(int threadCount, long maxPendingBytes) {
    this.maxPendingBytes = maxPendingBytes;
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("transport-large", /* daemon= */ true));
    threads.allowCoreThreadTimeOut(true);
  }

  /** Other requests are mostly byte arrays, and stay in order with the release of their read. */
  static boolean isSlowRequest(Codec<?> codec, BinaryReader frame) {
    return codec.isReflective() && frame.getRemainingBytes() > MAX_INLINE_REFLECTIVE_BYTES;
  }

  static boolean isSlowResponse(Codec<?> codec, BinaryReader frame) {
    return frame.getRemainingBytes()
        > (codec.isReflective() ? MAX_INLINE_REFLECTIVE_BYTES : MAX_INLINE_RESPONSE_BYTES);
  }

  /**
   * Runs {@code delivery} of {@code frame}. An exception closes {@code channel}. Call it on that
   * channel's event loop.
   */
  void submitFrame(Channel channel, BinaryReader frame, Runnable delivery) {
    int byteCount = frame.getRemainingBytes();
    boolean pausesReads = pendingBytes.getAndAdd(byteCount) > maxPendingBytes;
    if (pausesReads) {
      channel.config().setAutoRead(false);
    }

    threads.execute(
        () -> {
          try {
            delivery.run();
          } catch (RuntimeException | Error e) {
            channel.pipeline().fireExceptionCaught(e);
          } finally {
            pendingBytes.addAndGet(-byteCount);
            if (pausesReads) {
              new EventLoopExecutor(channel.eventLoop())
                  .execute(() -> channel.config().setAutoRead(true));
            }
          }
        });
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
