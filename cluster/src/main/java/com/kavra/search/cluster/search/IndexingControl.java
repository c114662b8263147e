package com.kavra.search.cluster.search;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Pauses and resumes background indexing on every node. The state is not stored, so a node that
 * restarts or joins is indexing. Thread-safe.
 */
public final class IndexingControl {
  private static final Codec<Boolean> BOOLEAN_CODEC =
      Codec.of(BinaryWriter::writeBoolean, BinaryReader::readBoolean);
  private static final MessageType<Boolean, Boolean> SET_PAUSED =
      new MessageType<>("indexing.set_paused", BOOLEAN_CODEC, BOOLEAN_CODEC);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Transport transport;
  private final ClusterMapSource mapSource;

  public IndexingControl(Transport transport, ClusterMapSource mapSource, Scheduler scheduler) {
    this.transport = transport;
    this.mapSource = mapSource;
    transport.register(
        SET_PAUSED,
        (_, paused) -> {
          scheduler.setIndexingPaused(paused);
          return CompletableFuture.completedFuture(paused);
        });
  }

  /** Tells every node, and completes with the names of those that did not confirm. */
  public CompletableFuture<List<String>> setPaused(boolean paused) {
    return Futures.collectAll(
            mapSource.getMap().getNodes().stream().map(node -> notifyNode(node, paused)).toList())
        .thenApply(names -> names.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<String>> notifyNode(NodeInfo node, boolean paused) {
    return transport
        .send(node.id(), SET_PAUSED, paused, TIMEOUT)
        .handle((_, failure) -> failure == null ? Optional.empty() : Optional.of(node.name()));
  }
}
