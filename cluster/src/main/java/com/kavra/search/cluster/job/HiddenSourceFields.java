package com.kavra.search.cluster.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.model.search.HitFields;
import com.kavra.search.model.search.SearchRequestParser;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored fields that the {@code _source} option of a source's mapping hides, and that a {@code
 * _reindex} does not omit by its own {@code source._source}. They are copied if the destination
 * hides them too. Otherwise the job is refused, since a copy would disclose them and an omission
 * would lose them.
 *
 * @param sources the indices that have such fields
 */
record HiddenSourceFields(JobRequest request, SourceFilter selection, List<IndexMetadata> sources) {
  static HiddenSourceFields findFields(JobRequest request, List<IndexMetadata> indices) {
    SourceFilter selection = SearchRequestParser.parse(request.search().getBytes(UTF_8)).source();
    return new HiddenSourceFields(
        request,
        selection,
        indices.stream()
            .filter(index -> !getMappedFilter(index).omitsOnlyFieldsOmittedBy(List.of(selection)))
            .toList());
  }

  /**
   * Returns the request that also copies these fields to the index or alias {@code
   * destinationName}, or throws a 400.
   */
  JobRequest includeFields(ClusterMap map, String destinationName) {
    IndexMetadata destination = map.getNameResolver().findWriteIndex(destinationName);
    for (IndexMetadata source : sources) {
      checkDestination(source, destinationName, destination);
      source
          .schema()
          .featureVersion()
          .checkSupports(
              FeatureVersion.V6, "a reindex of the fields that a mapping hides from [_source]");
    }
    return request.withSearch(
        Json.MAPPER.writeValueAsString(
            RequestTrees.parseObject(request.search().getBytes(UTF_8))
                .put(HitFields.HIDDEN_SOURCE_KEY, true)));
  }

  private void checkDestination(
      IndexMetadata source, String destinationName, @Nullable IndexMetadata destination) {
    SourceFilter filter = getMappedFilter(source);
    if (destination == null
        || !filter.omitsOnlyFieldsOmittedBy(List.of(selection, getMappedFilter(destination)))) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the mapping of [%s] hides stored fields with [_source] %s, and the destination [%s] %s."
              + " To copy them, create the destination with the same [_source], or use [kavra"
              + " reindex]. To drop them, set [source._source] to the same value",
          source.name(),
          filter.formatPatterns(),
          destinationName,
          destination == null ? "does not exist" : "would show them");
    }
  }

  private static SourceFilter getMappedFilter(IndexMetadata index) {
    return index.schema().mapping().getOptions().getSourceFilter();
  }
}
