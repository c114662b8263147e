package com.kavra.search.cluster.job;

import com.kavra.search.engine.search.result.FetchedDocument;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The documents of another cluster, which can be read once. Futures complete on any thread. A call
 * that fails with {@link TransientRemoteException} may be repeated.
 */
public interface RemoteSource {
  /**
   * Fails with a 400 if a remote mapping omits fields from {@code _source} that the job selects.
   */
  CompletableFuture<Void> checkSourceFilters();

  /**
   * Starts the search, and returns the number of matches.
   *
   * @param requestsPerSecond the job's throttle, whose pause the search must outlast
   */
  CompletableFuture<Long> startSearch(double requestsPerSecond);

  /** Returns the next documents, and none after the last. Fails if any match was left out. */
  CompletableFuture<List<FetchedDocument>> readPage(double requestsPerSecond);

  /** Releases the memory of the last page. */
  void releasePage();

  /** Returns how long after the last request the next one may be delayed. */
  Duration getMaxPause();

  /** Describes the source, without credentials. */
  String getDescription();

  /** Releases the search, without waiting. */
  void close();
}
