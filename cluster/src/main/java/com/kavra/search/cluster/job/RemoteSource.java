package com.kavra.search.cluster.job;

import com.kavra.search.engine.search.result.FetchedDocument;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The documents of another cluster, which can be read once. Futures complete on any thread. */
public interface RemoteSource {
  /** Starts the search, and returns the number of matches. */
  CompletableFuture<Long> startSearch();

  /** Returns the next documents, and none after the last. */
  CompletableFuture<List<FetchedDocument>> readPage();

  /** Describes the source, without credentials. */
  String getDescription();

  /** Releases the search, without waiting. */
  void close();
}
