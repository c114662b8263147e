package com.kavra.search.replication.group.barrier;

import java.util.concurrent.CompletableFuture;

/** Makes readers of one replica wait until it has published every acknowledged entry (I5). */
public interface ReadBarrier {
  /** See {@code ReplicatedGroup.awaitReadBarrier}. Called on any thread, once recovered. */
  CompletableFuture<Void> await();

  /** Called on the group's executor after the published state has changed. */
  void onPublished();
}
