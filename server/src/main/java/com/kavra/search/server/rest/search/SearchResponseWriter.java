package com.kavra.search.server.rest.search;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.TraceRenderer;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.PointInTimeReference;
import com.kavra.search.server.rest.common.Responses;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes the result of one search in OpenSearch's shape. {@code _source} is copied as bytes. */
record SearchResponseWriter(
    ParsedSearch search,
    ResponseFormat format,
    SearchResponse response,
    long tookMillis,
    ClusterMap map,
    @Nullable ClauseProfiler profiler) {

  private static final int EXPECTED_FRAME_BYTES = 256;
  private static final int EXPECTED_HIT_METADATA_BYTES = 32;
  private static final int EXPECTED_BUCKET_BYTES = 64;

  SearchResponseWriter(
      ParsedSearch search,
      ResponseFormat format,
      SearchResponse response,
      long tookMillis,
      ClusterMap map) {
    this(search, format, response, tookMillis, map, null);
  }

  /** Returns about how long the response is. */
  long estimateBytes() {
    long byteCount =
        EXPECTED_FRAME_BYTES
            + (long) EXPECTED_BUCKET_BYTES
                * AggregationWriter.countBuckets(response.aggregations());
    for (SearchResponse.Hit hit :
        response.aggregatedHits().isEmpty() && search.request().collapse() == null
            ? response.hits()
            : response.listAllHits()) {
      byteCount += EXPECTED_HIT_METADATA_BYTES + hit.document().estimateMemoryBytes();
    }
    return byteCount;
  }

  /** Writes the fields of the response into an open object. */
  void writeFields(JsonGenerator json) {
    PointInTimeReference pointInTime = search.pointInTime();
    if (pointInTime != null) {
      json.writeStringProperty("pit_id", pointInTime.id().toString());
    }
    json.writeNumberProperty("took", tookMillis).writeBooleanProperty("timed_out", false);
    Responses.writeShards(json, response.shardCount());
    new HitsWriter(json, format, search.request())
        .writeHits(response.totalHits(), response.maxScore(), response.hits());
    if (!response.aggregations().isEmpty()) {
      json.writeObjectPropertyStart("aggregations");
      new AggregationWriter(json, format, search, response, search.request().aggregations())
          .writeAll(response.aggregations());
      json.writeEndObject();
    }
    if (!response.suggestions().isEmpty()) {
      new SuggestionWriter(json, format).writeSuggestions(response.suggestions());
    }
    if (search.isProfiled()) {
      ObjectNode profile = TraceRenderer.renderProfile(response.trace(), map);
      if (profiler != null) {
        profiler.addTimes(profile);
      }
      json.writeName("profile").writeTree(profile);
    }
  }

  /** An infinite number, which stands for a missing value, is written as a string. */
  static void writeSortValue(JsonGenerator json, SortValue sortValue) {
    switch (sortValue) {
      case SortValue.OfLong(long value) -> json.writeNumber(value);
      case SortValue.OfFloat(float value) -> json.writeNumber(value);
      case SortValue.OfDouble(double value) -> json.writeNumber(value);
      case SortValue.OfString(String value) -> json.writeString(value);
      case SortValue.Missing _ -> json.writeNull();
      case SortValue.OfBoolean(boolean value) -> json.writeBoolean(value);
      case SortValue.OfTuple _ ->
          throw new IllegalArgumentException("a tuple needs the names of its values");
    }
  }

  /** Returns {@code value} as a request would have it. */
  static JsonNode toJson(SortValue value) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
      writeSortValue(json, value);
    }
    return Json.MAPPER.readTree(text.toString());
  }
}
