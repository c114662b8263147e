package com.kavra.search.cluster.search.statistics;

import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.transport.OneWayMessageType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;

/**
 * Sends the hints that this node had to count to all other nodes, in batches. A search reaches only
 * a third of the nodes, so without this a new term would be counted about eight times. A lost batch
 * costs only that. Needs feature version 6. Thread-safe.
 */
final class HintExchange {
  /** The body alternates the hash of a key and its value. */
  private static final OneWayMessageType<long[]> HINTS =
      new OneWayMessageType<>("statistics.hints", ReadMessages.COUNTS_CODEC);

  private static final int MAX_BATCH_HINT_COUNT = 2_048;
  private static final Duration MIN_INTERVAL = Duration.ofMillis(250);

  /** Bounds the messages that a node sends, and that it receives, at 200 a second. */
  private static final Duration INTERVAL_PER_NODE = Duration.ofMillis(5);

  /** Takes the hints of other nodes. */
  interface Receiver {
    /** {@code value} was counted at most {@code maxAge} ago. */
    void receiveHint(long keyHash, long value, Duration maxAge);
  }

  private final SearchEnvironment environment;

  // Guarded by this. A batch is scheduled while it is not empty.
  private LongList batch = new LongArrayList();

  HintExchange(SearchEnvironment environment) {
    this.environment = environment;
  }

  void registerReceiver(Receiver receiver) {
    environment
        .transport()
        .registerOneWay(
            HINTS,
            (_, words) -> {
              Duration maxAge = computeInterval();
              for (int i = 0; i + 1 < words.length; i += 2) {
                receiver.receiveHint(words[i], words[i + 1], maxAge);
              }
            });
  }

  /** Adds a hint to the next batch, unless that is full. */
  synchronized void publishHint(long keyHash, long value) {
    if (batch.isEmpty()) {
      environment.executor().schedule(computeInterval(), this::sendBatch);
    }
    if (batch.size() < 2 * MAX_BATCH_HINT_COUNT) {
      batch.add(keyHash);
      batch.add(value);
    }
  }

  private synchronized long[] takeBatch() {
    long[] words = batch.toLongArray();
    batch = new LongArrayList();
    return words;
  }

  private void sendBatch() {
    long[] words = takeBatch();
    for (NodeInfo node : environment.mapSource().getMap().getNodes()) {
      if (node.reachable() && !node.id().equals(environment.transport().getLocalNodeId())) {
        environment.transport().sendOneWay(node.id(), HINTS, words);
      }
    }
  }

  private Duration computeInterval() {
    Duration interval =
        INTERVAL_PER_NODE.multipliedBy(environment.mapSource().getMap().getNodes().size());
    return interval.compareTo(MIN_INTERVAL) > 0 ? interval : MIN_INTERVAL;
  }
}
