package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.transport.MessageType;
import java.util.function.Consumer;

/**
 * What a fan-out asks each node to do with its partitions.
 *
 * @param memoryReserver reserves the memory of each reply as it arrives, or throws to fail the read
 */
public record ReadOperation<Q, R>(
    MessageType<ReadRequest<Q>, ReadResponse<R>> type,
    BodyFactory<Q> bodyFactory,
    Consumer<R> memoryReserver) {
  /** Creates an operation whose replies have a small, fixed size limit. */
  public ReadOperation(
      MessageType<ReadRequest<Q>, ReadResponse<R>> type, BodyFactory<Q> bodyFactory) {
    this(type, bodyFactory, _ -> {});
  }

  /** Creates the body of one sub-request. */
  @FunctionalInterface
  public interface BodyFactory<Q> {
    /**
     * Returns the body.
     *
     * @param coversPlan whether the targets are the whole plan, so that a reply without follow-ups
     *     is the final result
     */
    Q createBody(boolean coversPlan);
  }
}
