package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static java.util.Objects.requireNonNullElse;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.query.NamedQuery;
import com.kavra.search.model.query.SearchQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code ext.ltr_log.log_specs}: each hit shows the features of an {@code sltr} query.
 * Needs feature version 6.
 *
 * @param namedQuery the {@code _name} of that query; null for the rescore query at {@code
 *     rescoreIndex}
 */
public record FeatureLog(
    String name, @Nullable String namedQuery, int rescoreIndex, boolean showsMissingAsZero) {
  /** The member of a hit's {@code fields} that holds the logs. */
  public static final String FIELD_NAME = "_ltrlog";

  private static final int MAX_COUNT = 16;

  /** Reads the {@code ext} member of a search. */
  static List<FeatureLog> readExtensions(JsonCursor cursor) {
    List<FeatureLog> logs = List.of();
    for (String extension = cursor.firstField();
        extension != null;
        extension = cursor.nextField()) {
      if (!extension.equals("ltr_log")) {
        throw rejectField("ext", extension);
      }
      for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
        if (!key.equals("log_specs")) {
          throw rejectField("ltr_log", key);
        }
        logs = cursor.readList(() -> readSpecification(cursor));
      }
      if (logs.isEmpty()
          || logs.size() > MAX_COUNT
          || logs.stream().map(FeatureLog::name).distinct().count() < logs.size()) {
        throw createError("[ltr_log] needs 1 to %d [log_specs] with distinct names", MAX_COUNT);
      }
    }
    return logs;
  }

  /** Returns the query that this logs in {@code request}, or throws a 400. */
  public SearchQuery.Features getQuery(SearchRequest request) {
    SearchQuery query = null;
    for (NamedQuery named : request.namedQueries()) {
      query = named.name().equals(namedQuery) && named.level().isEmpty() ? named.query() : query;
    }
    if (namedQuery == null
        && request.rescore() != null
        && rescoreIndex < request.rescore().stages().size()) {
      query = request.rescore().stages().get(rescoreIndex).query();
    }
    if (query instanceof SearchQuery.Features features) {
      return features;
    }
    throw ErrorType.ILLEGAL_ARGUMENT.createException(
        "[log_specs] needs an [sltr] query, but the search has none %s",
        namedQuery == null ? "at [rescore_index] " + rescoreIndex : "named [" + namedQuery + "]");
  }

  private static FeatureLog readSpecification(JsonCursor cursor) {
    String name = null;
    String namedQuery = null;
    int rescoreIndex = -1;
    boolean showsMissingAsZero = false;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "name" -> name = cursor.readString();
        case "named_query" -> namedQuery = cursor.readString();
        case "rescore_index" -> rescoreIndex = cursor.readInt(0, Integer.MAX_VALUE);
        case "missing_as_zero" -> showsMissingAsZero = cursor.readBoolean();
        default -> throw rejectField("log_specs", key);
      }
    }
    if ((namedQuery == null) == (rescoreIndex < 0)) {
      throw createError("[log_specs] requires either [named_query] or [rescore_index]");
    }
    return new FeatureLog(
        requireNonNullElse(name, requireNonNullElse(namedQuery, "rescore[" + rescoreIndex + "]")),
        namedQuery,
        rescoreIndex,
        showsMissingAsZero);
  }
}
