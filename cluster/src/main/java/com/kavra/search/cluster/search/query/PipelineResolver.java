package com.kavra.search.cluster.search.query;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.StoredPipeline;
import com.kavra.search.model.search.Hybrid;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.PipelineSelection;
import com.kavra.search.model.search.ScoreFusion;
import java.util.List;

/** Finds the search pipeline of a search. */
final class PipelineResolver {
  private PipelineResolver() {}

  /** Returns the fusion for {@code search} of {@code indices}, or throws a 400. */
  static ScoreFusion resolveFusion(
      ParsedSearch search, ClusterMap map, List<IndexMetadata> indices) {
    String feature = "the [hybrid] query or [search_pipeline]";
    map.checkSupports(FeatureVersion.V6, feature);
    indices.forEach(
        index -> index.schema().featureVersion().checkSupports(FeatureVersion.V6, feature));
    ScoreFusion fusion =
        switch (requireNonNull(search.pipeline())) {
          case PipelineSelection.Inline inline -> inline.fusion();
          case PipelineSelection.Stored(String name) -> getStoredFusion(map, name);
          case PipelineSelection.IndexDefault _ -> getStoredFusion(map, getDefaultName(indices));
        };
    Hybrid hybrid = search.request().hybrid();
    if (hybrid != null) {
      fusion.checkQueryCount(hybrid.queries().size());
    }
    return fusion;
  }

  private static String getDefaultName(List<IndexMetadata> indices) {
    List<String> names =
        indices.stream()
            .flatMap(index -> index.settings().findDefaultSearchPipeline().stream())
            .distinct()
            .toList();
    if (names.size() > 1) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the searched indices have different values of [index.search.default_pipeline], [%.100s] and [%.100s]; set [search_pipeline]",
          names.get(0), names.get(1));
    }
    return names.isEmpty() ? PipelineSelection.NO_PIPELINE : names.getFirst();
  }

  private static ScoreFusion getStoredFusion(ClusterMap map, String name) {
    if (name.equals(PipelineSelection.NO_PIPELINE)) {
      return ScoreFusion.DEFAULT;
    }
    StoredPipeline pipeline = map.getSearchPipelines().get(name);
    if (pipeline == null) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "search pipeline [%.600s] is not defined", name);
    }
    return pipeline.parseFusion();
  }
}
