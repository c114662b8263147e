package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.search.protocol.PointInTimeRequest;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.transport.MessageType;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a fan-out asks each node to do with its partitions.
 *
 * @param pointInTimeType null if the operation never reads a point in time
 * @param affinityKey reads with equal keys prefer the same replicas, whose caches then serve them
 * @param dependsOnSchema false if the reply is the same under every schema of the index
 */
public record ReadOperation<Q, R>(
    MessageType<ReadRequest<Q>, ReadResponse<R>> type,
    @Nullable MessageType<PointInTimeRequest<Q>, ReadResponse<R>> pointInTimeType,
    int affinityKey,
    ToLongFunction<R> memoryEstimator,
    BodyFactory<Q> bodyFactory,
    boolean dependsOnSchema) {
  public static final int NO_AFFINITY = 0;

  /** Creates an operation that depends on the schema. */
  public ReadOperation(
      MessageType<ReadRequest<Q>, ReadResponse<R>> type,
      @Nullable MessageType<PointInTimeRequest<Q>, ReadResponse<R>> pointInTimeType,
      int affinityKey,
      ToLongFunction<R> memoryEstimator,
      BodyFactory<Q> bodyFactory) {
    this(
        type,
        pointInTimeType,
        affinityKey,
        memoryEstimator,
        bodyFactory,
        /* dependsOnSchema= */ true);
  }

  /** Creates an operation that reads only the latest state. */
  public ReadOperation(
      MessageType<ReadRequest<Q>, ReadResponse<R>> type,
      int affinityKey,
      ToLongFunction<R> memoryEstimator,
      BodyFactory<Q> bodyFactory) {
    this(type, null, affinityKey, memoryEstimator, bodyFactory);
  }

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
