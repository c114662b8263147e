package com.kavra.search.server.rest.common;

import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.server.http.RestRequest;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** URL parameters that several endpoints share. */
public final class Parameters {
  public static final List<String> SOURCE_FILTER =
      List.of("_source", "_source_includes", "_source_excludes");

  /** Accepted by index operations. They wait for the controller with a deadline of their own. */
  public static final List<String> CONTROLLER_TIMEOUTS =
      List.of("timeout", "cluster_manager_timeout", "master_timeout");

  /**
   * Accepted without effect. An index behaves like an OpenSearch index of one shard, where every
   * routing value selects all documents.
   */
  public static final String ROUTING = "routing";

  private Parameters() {}

  /** Fails unless the parameter {@code name} is absent or has one of {@code supportedValues}. */
  public static void checkChoice(RestRequest request, String name, String... supportedValues) {
    String value = request.findParameter(name);
    if (value != null && !List.of(supportedValues).contains(value)) {
      // An empty value, as in ?refresh, is short for true.
      throw request.rejectParameter(
          name,
          "one of " + Stream.of(supportedValues).filter(choice -> !choice.isEmpty()).toList());
    }
  }

  /** Any replica gives the same answer, so a preference matters only if it leaves shards out. */
  public static boolean isShardSubset(String preference) {
    return preference.startsWith("_shards:");
  }

  /** Fails if the {@code preference} parameter would change the result. */
  public static void checkPreference(RestRequest request) {
    String preference = request.findParameter("preference");
    if (preference != null && isShardSubset(preference)) {
      throw request.rejectParameter("preference", "a value that selects all shards");
    }
  }

  /** Returns the filter that the {@link #SOURCE_FILTER} parameters give, or null without them. */
  public static @Nullable SourceFilter findSourceFilter(RestRequest request) {
    String source = request.findParameter("_source");
    List<String> includes = request.getList("_source_includes");
    List<String> excludes = request.getList("_source_excludes");
    if ("false".equals(source)) {
      return SourceFilter.NONE;
    }
    if (source == null && includes.isEmpty() && excludes.isEmpty()) {
      return null;
    }
    if (includes.isEmpty() && !"true".equals(source)) {
      includes = request.getList("_source");
    }
    return new SourceFilter(true, includes, excludes);
  }
}
