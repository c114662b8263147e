package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.transport.MessageType;

/** What a fan-out asks each node to do with its partitions. */
public record ReadOperation<Q, R>(
    MessageType<ReadRequest<Q>, ReadResponse<R>> type, BodyFactory<Q> bodyFactory) {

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
