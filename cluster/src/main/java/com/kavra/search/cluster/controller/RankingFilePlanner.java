package com.kavra.search.cluster.controller;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.StoredRankingFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Validates changes of feature sets and ranking models. Only coordinators read them, so no shard
 * takes part.
 */
public final class RankingFilePlanner {
  private RankingFilePlanner() {}

  /** Returns the changes that name {@code file}, or throws a 4xx. */
  public static List<MapChange> planPut(ClusterMap map, StoredRankingFile file) {
    Map<String, StoredRankingFile> others = new HashMap<>(map.getRankingFiles());
    StoredRankingFile current = others.remove(file.formatKey());
    if (file.version() != (current == null ? 1 : current.version() + 1)) {
      throw ErrorType.VERSION_CONFLICT.createException(
          "[%s]: version conflict, a concurrent request has changed it", file.formatKey());
    }
    long memoryBytes =
        file.memoryBytes()
            + others.values().stream().mapToLong(StoredRankingFile::memoryBytes).sum();
    if (others.size() >= StoredRankingFile.MAX_COUNT
        || memoryBytes > StoredRankingFile.MAX_TOTAL_MEMORY_BYTES) {
      throw ErrorType.VALIDATION.createException(
          "a cluster may have %d feature sets and models that take %d bytes of memory, but [%s] would make it %d with %d bytes; delete unused ones",
          StoredRankingFile.MAX_COUNT,
          StoredRankingFile.MAX_TOTAL_MEMORY_BYTES,
          file.formatKey(),
          others.size() + 1,
          memoryBytes);
    }
    return List.of(new MapChange.PutRankingFile(file));
  }

  static List<MapChange> planDeletion(ClusterMap map, @Nullable String key) {
    if (key != null && !map.getRankingFiles().containsKey(key)) {
      throw ErrorType.NOT_FOUND.createException("[%.300s] is missing", key);
    }
    return (key == null ? map.getRankingFiles().keySet() : Set.of(key))
        .stream().<MapChange>map(MapChange.RemoveRankingFile::new).toList();
  }
}
