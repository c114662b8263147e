package com.kavra.search.cluster.controller;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.StoredPipeline;
import java.util.List;
import java.util.Map;

/** Validates changes of search pipelines. Only coordinators read them, so no shard takes part. */
final class SearchPipelinePlanner {
  private SearchPipelinePlanner() {}

  static List<MapChange> planPut(ClusterMap map, StoredPipeline pipeline) {
    Map<String, StoredPipeline> pipelines = map.getSearchPipelines();
    if (pipelines.size() >= StoredPipeline.MAX_COUNT && !pipelines.containsKey(pipeline.name())) {
      throw ErrorType.VALIDATION.createException(
          "the cluster has reached its limit of %d search pipelines", StoredPipeline.MAX_COUNT);
    }
    return List.of(new MapChange.PutSearchPipeline(pipeline));
  }

  static List<MapChange> planDeletion(ClusterMap map, String namePattern) {
    List<MapChange> changes =
        map.getSearchPipelines().keySet().stream()
            .filter(name -> NamePatterns.matches(namePattern, name))
            .<MapChange>map(MapChange.RemoveSearchPipeline::new)
            .toList();
    if (changes.isEmpty() && !namePattern.equals("*")) {
      throw ErrorType.NOT_FOUND.createException("search pipeline [%s] is missing", namePattern);
    }
    return changes;
  }
}
