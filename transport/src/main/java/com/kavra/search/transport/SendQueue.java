package com.kavra.search.transport;

import com.kavra.search.model.codec.BinaryWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Hands one connection's outgoing frames from any thread to its event loop, so that everything
 * queued between two runs of the loop leaves in one system call.
 *
 * <p>Bounded (I12): a frame counts against the limit from {@link #offer} until the kernel has taken
 * it or it is discarded.
 */
final class SendQueue<T extends SendQueue.Item> {
  static final long MAX_QUEUED_BYTES = 32L << 20;

  /** Charged for each frame besides its bytes, so that the number of frames is bounded too. */
  private static final int FRAME_OVERHEAD_BYTES = 256;

  private static final SendBudget BUDGET =
      new SendBudget(MAX_QUEUED_BYTES, Runtime.getRuntime().maxMemory() / 4);

  /** Something that holds a frame's body. */
  interface Item {
    BinaryWriter frame();
  }

  private final PollingEventLoop eventLoop;

  private final Consumer<List<T>> batchConsumer;
  private final Queue<T> items = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private final SendBudget.Account account = BUDGET.openAccount();

  /** Confined to the event loop. */
  private long lastDrainPollCount = -1;

  /** {@code batchConsumer} runs on the loop, and must write or discard each item, then or later. */
  SendQueue(PollingEventLoop eventLoop, Consumer<List<T>> batchConsumer) {

    this.eventLoop = eventLoop;
    this.batchConsumer = batchConsumer;
  }

  /** Returns false if the queue is full, the frame is too large, or the loop has shut down. */
  boolean offer(T item) {
    if (item.frame().getSize() > Frames.MAX_FRAME_BYTES) {
      return false;
    }
    if (!account.tryAddBytes(getCharge(item))) {
      return false;
    }
    items.add(item);
    try {
      scheduleDrain();
      return true;
    } catch (RejectedExecutionException e) {
      isDrainScheduled.set(false);
      for (T queued = items.poll(); queued != null; queued = items.poll()) {
        discard(queued);
      }
      return false;
    }
  }

  /**
   * Lets all frames that are offered before the loop's next poll share a write. Called on the loop.
   */
  void deferUntilNextPoll() {
    lastDrainPollCount = eventLoop.getPollCount();
  }

  void discard(T item) {
    account.releaseBytes(getCharge(item));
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
    channel.writeAndFlush(output).addListener(_ -> account.releaseBytes(charge));
  }

  /** Writes one frame ahead of everything that is queued. */
  static void writeImmediately(Channel channel, BinaryWriter frame) {
    channel.writeAndFlush(appendFrame(channel.alloc().ioBuffer(), frame));
  }

  private static ByteBuf appendFrame(ByteBuf output, BinaryWriter frame) {
    output.writeIntLE(frame.getSize());
    frame.visitChunks(output::writeBytes);
    return output;
  }

  private static long getCharge(Item item) {
    return (long) item.frame().getSize() + FRAME_OVERHEAD_BYTES;
  }

  private void scheduleDrain() {
    if (!isDrainScheduled.getAndSet(true)) {
      eventLoop.execute(this::drain);
    }
  }

  private void drain() {
    // Workers finish one at a time, and each of their replies would get a system call.
    if (lastDrainPollCount == eventLoop.getPollCount() && !eventLoop.isShuttingDown()) {
      eventLoop.executeAfterNextPoll(this::drain);
      return;
    }
    lastDrainPollCount = eventLoop.getPollCount();
    isDrainScheduled.set(false);
    List<T> batch = new ArrayList<>();
    for (T item = items.poll(); item != null; item = items.poll()) {
      batch.add(item);
    }
    if (!batch.isEmpty()) {
      batchConsumer.accept(batch);
    }
  }
}
