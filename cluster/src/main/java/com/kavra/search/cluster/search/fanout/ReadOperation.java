package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.transport.MessageType;
import java.util.function.ToLongFunction;

/**
 * What a fan-out asks each node to do with its partitions.
 *
 * @param affinityKey reads with equal keys prefer the same replicas, whose caches then serve them
 */
public record ReadOperation<Q, R>(
    MessageType<ReadRequest<Q>, ReadResponse<R>> type,
    int affinityKey,
    ToLongFunction<R> memoryEstimator,
    BodyFactory<Q> bodyFactory) {
  public static final int NO_AFFINITY = 0;

  /** Creates an operation without affinity, whose results are not charged to the read's memory. */
  public ReadOperation(
      MessageType<ReadRequest<Q>, ReadResponse<R>> type, BodyFactory<Q> bodyFactory) {
    this(type, NO_AFFINITY, _ -> 0, bodyFactory);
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
