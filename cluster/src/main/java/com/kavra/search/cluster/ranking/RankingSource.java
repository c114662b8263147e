package com.kavra.search.cluster.ranking;

import com.kavra.search.model.cluster.StoredRankingFile;
import com.kavra.search.model.ranking.RankingDefinition;
import java.util.concurrent.CompletableFuture;

/** Provides the feature sets and ranking models that the cluster map names. Thread-safe. */
public interface RankingSource {
  /** For a node whose map names none. */
  RankingSource NONE =
      file -> CompletableFuture.failedFuture(new IllegalStateException("no store has " + file));

  /** Completes on any thread, with a 503 if no reachable node has the file. */
  CompletableFuture<RankingDefinition> obtainDefinition(StoredRankingFile file);
}
