package com.kavra.search.server.rest.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.model.search.SearchRequestParser;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Compares the {@code _source} options of another cluster's mappings with those of a reindex. */
final class RemoteMappings {
  private RemoteMappings() {}

  /**
   * Throws a 400 if an index in {@code body}, the response to {@code GET _mapping}, omits fields
   * from {@code _source} that {@code request} selects.
   */
  static void checkSourceFilters(byte[] body, JobRequest request, RemoteConnection connection) {
    JsonNode indices;
    try {
      indices = RequestTrees.parseObject(body);
    } catch (KavraException _) {
      // Not a cluster, which the search reports without quoting the response.
      return;
    }
    SourceFilter selection = SearchRequestParser.parse(request.search().getBytes(UTF_8)).source();
    for (JsonNode index : indices) {
      JsonNode option = index.at("/mappings/_source");
      SourceFilter filter =
          new SourceFilter(
              true, listPatterns(option, "includes"), listPatterns(option, "excludes"));
      if (!filter.omitsOnlyFieldsOmittedBy(List.of(selection))) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "a mapping of the source in [%s] has [_source] %.1000s, so the reindex cannot copy every field. To copy the others, set [source._source] to the same value",
            connection, filter.formatPatterns());
      }
    }
  }

  private static List<String> listPatterns(JsonNode option, String key) {
    return option.path(key).valueStream().map(pattern -> pattern.asString("")).toList();
  }
}
