package com.kavra.search.cluster.search.serving;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Computes one kind of result over the snapshots of a read. Must not block. */
@FunctionalInterface
public interface ReadHandler<Q, R> {
  /**
   * Returns the result over the views of {@code read}, of which there is at least one. The future
   * must not complete while any task still uses a snapshot.
   */
  CompletableFuture<R> executeRead(ActiveRead read, Q body);

  /** Returns whether the read is refused while the node has too many simple searches. */
  default boolean isSheddable(Q body) {
    return true;
  }

  /**
   * Returns whether to refuse the read.
   *
   * @param isShapeRefused counts the arrival of one search of a {@linkplain #computeShape shape},
   *     and returns whether the node sheds it
   */
  default boolean shouldRefuse(Q body, IntPredicate isShapeRefused) {
    return isSheddable(body) && isShapeRefused.test(computeShape(body));
  }

  /**
   * Returns false if the result is only a hint. The read then skips the barrier of each replica
   * whose newest snapshot has all its partitions, and may miss acknowledged writes.
   */
  default boolean needsBarrier() {
    return true;
  }

  /** Returns the number of searches that {@code body} carries. */
  default int countSearches(Q body) {
    return 1;
  }

  /** See {@link com.kavra.search.scheduler.SearchTask#precedesQuery}. */
  default boolean precedesQuery() {
    return false;
  }

  /**
   * Returns the {@linkplain com.kavra.search.scheduler.SearchTask#computeShape shape} of the read's
   * tasks.
   */
  default int computeShape(Q body) {
    return 0;
  }
}
