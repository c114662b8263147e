package com.kavra.search.transport;

import com.kavra.search.model.codec.BinaryWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Hands one connection's outgoing frames from any thread to its event loop, so that everything
 * queued between two runs of the loop leaves in one system call.
 *
 * <p>A loop that keeps up would still send each frame of a busy connection alone, and that system
 * call costs more than a small search. So while frames follow each other closely, a queue of
 * responses is drained by a timer instead. A connection that is not busy never waits. See
 * journal/transport.md.
 *
 * <p>Bounded (I12): a frame counts against the limit from {@link #offer} until the kernel has taken
 * it or it is discarded.
 */
final class SendQueue<T extends SendQueue.Item> {
  static final long MAX_QUEUED_BYTES = 32L << 20;

  /** Charged for each frame besides its bytes, so that the number of frames is bounded too. */
  private static final int FRAME_OVERHEAD_BYTES = 256;

  /** Two drains this close together start the timer. */
  private static final long BUSY_GAP_NANOS = 100_000;

  private static final long TIMER_INTERVAL_NANOS = 250_000;

  /** The timer stops when it finds fewer frames than this, because waiting then gains little. */
  private static final int MIN_TIMED_BATCH_SIZE = 3;

  /** Something that holds a frame's body. */
  interface Item {
    BinaryWriter frame();
  }

  private final EventLoop eventLoop;
  private final boolean batchesByTimer;
  private final Consumer<List<T>> batchConsumer;
  private final Queue<T> items = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Confined to the event loop. */
  private long lastDrainNanos = System.nanoTime() - BUSY_GAP_NANOS;

  /** {@code batchConsumer} runs on the loop, and must write or discard each item, then or later. */
  SendQueue(EventLoop eventLoop, boolean batchesByTimer, Consumer<List<T>> batchConsumer) {
    this.batchesByTimer = batchesByTimer;
    this.eventLoop = eventLoop;
    this.batchConsumer = batchConsumer;
  }

  /** Returns false if the queue is full, the frame is too large, or the loop has shut down. */
  boolean offer(T item) {
    if (item.frame().getSize() > Frames.MAX_FRAME_BYTES) {
      return false;
    }
    if (queuedBytes.getAndAdd(getCharge(item)) >= MAX_QUEUED_BYTES) {
      discard(item);
      return false;
    }
    items.add(item);
    try {
      scheduleDrain();
      return true;
    } catch (RejectedExecutionException e) {
      isDrainScheduled.set(false);
      items.clear();
      return false;
    }
  }

  void discard(T item) {
    queuedBytes.addAndGet(-getCharge(item));
  }

  /** Writes and flushes {@code batch}. Called on the event loop. */
  void write(Channel channel, List<T> batch) {
    int bodyBytes = 0;
    for (T item : batch) {
      bodyBytes += item.frame().getSize();
    }
    ByteBuf output = channel.alloc().ioBuffer(bodyBytes + batch.size() * Integer.BYTES);
    for (T item : batch) {
      appendFrame(output, item.frame());
    }
    long charge = bodyBytes + (long) batch.size() * FRAME_OVERHEAD_BYTES;
    channel.writeAndFlush(output).addListener(_ -> queuedBytes.addAndGet(-charge));
  }

  /** Writes one frame ahead of everything that is queued. */
  static void writeImmediately(Channel channel, BinaryWriter frame) {
    channel.writeAndFlush(appendFrame(channel.alloc().ioBuffer(), frame));
  }

  private static ByteBuf appendFrame(ByteBuf output, BinaryWriter frame) {
    return output.writeIntLE(frame.getSize()).writeBytes(frame.getBuffer(), 0, frame.getSize());
  }

  private static long getCharge(Item item) {
    return (long) item.frame().getSize() + FRAME_OVERHEAD_BYTES;
  }

  private void scheduleDrain() {
    if (!isDrainScheduled.getAndSet(true)) {
      eventLoop.execute(() -> drain(/* isTimed= */ false));
    }
  }

  private void drain(boolean isTimed) {
    List<T> batch = new ArrayList<>();
    for (T item = items.poll(); item != null; item = items.poll()) {
      batch.add(item);
    }
    long nowNanos = System.nanoTime();
    boolean isBusy =
        isTimed ? batch.size() >= MIN_TIMED_BATCH_SIZE : nowNanos - lastDrainNanos < BUSY_GAP_NANOS;
    lastDrainNanos = nowNanos;
    if (batchesByTimer && isBusy && !eventLoop.isShuttingDown()) {
      eventLoop.schedule(
          () -> drain(/* isTimed= */ true), TIMER_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    } else {
      isDrainScheduled.set(false);
      // A frame that was offered since the poll found the flag still set.
      if (!items.isEmpty()) {
        scheduleDrain();
      }
    }
    if (!batch.isEmpty()) {
      batchConsumer.accept(batch);
    }
  }
}
