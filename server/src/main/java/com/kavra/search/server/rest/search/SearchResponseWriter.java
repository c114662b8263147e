package com.kavra.search.server.rest.search;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.TraceRenderer;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.TotalHits;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.server.http.RawJson;
import com.kavra.search.server.rest.common.Responses;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;

/** Writes the result of one search in OpenSearch's shape. {@code _source} is copied as bytes. */
record SearchResponseWriter(
    ParsedSearch search,
    ResponseFormat format,
    SearchResponse response,
    long tookMillis,
    ClusterMap map) {

  private static final int EXPECTED_FRAME_BYTES = 256;
  private static final int EXPECTED_HIT_METADATA_BYTES = 128;
  private static final int EXPECTED_BUCKET_BYTES = 64;

  /** Returns about how long the response is. */
  long estimateBytes() {
    long byteCount =
        EXPECTED_FRAME_BYTES
            + (long) EXPECTED_BUCKET_BYTES
                * AggregationWriter.countBuckets(response.aggregations());
    for (SearchResponse.Hit hit : response.hits()) {
      byte[] source = hit.document().source();
      byteCount += EXPECTED_HIT_METADATA_BYTES + (source == null ? 0 : source.length);
    }
    return byteCount;
  }

  /** Writes the fields of the response into an open object. */
  void writeFields(JsonGenerator json) {
    json.writeNumberProperty("took", tookMillis).writeBooleanProperty("timed_out", false);
    Responses.writeShards(json, response.shardCount());
    json.writeObjectPropertyStart("hits");
    writeTotal(json);
    writeScore(json.writeName("max_score"), response.maxScore());
    json.writeArrayPropertyStart("hits");
    for (SearchResponse.Hit hit : response.hits()) {
      writeHit(json, hit);
    }
    json.writeEndArray().writeEndObject();
    if (!response.aggregations().isEmpty()) {
      json.writeObjectPropertyStart("aggregations");
      new AggregationWriter(
              json,
              format.typedKeys(),
              search.aggregationMetadata(),
              search.request().aggregations())
          .writeAll(response.aggregations());
      json.writeEndObject();
    }
    if (search.isProfiled()) {
      json.writeName("profile").writeTree(TraceRenderer.renderProfile(response.trace(), map));
    }
  }

  private void writeTotal(JsonGenerator json) {
    TotalHits total = response.totalHits();
    if (format.totalHitsAsInt()) {
      json.writeNumberProperty("total", total == null ? -1 : total.value());
    } else if (total != null) {
      json.writeObjectPropertyStart("total")
          .writeNumberProperty("value", total.value())
          .writeStringProperty("relation", total.isExact() ? "eq" : "gte")
          .writeEndObject();
    }
  }

  private void writeHit(JsonGenerator json, SearchResponse.Hit hit) {
    SearchRequest request = search.request();
    FetchedDocument document = hit.document();
    json.writeStartObject()
        .writeStringProperty("_index", hit.index())
        .writeStringProperty("_id", document.id());
    if (request.version()) {
      json.writeNumberProperty("_version", document.version());
    }
    if (request.seqNoPrimaryTerm()) {
      json.writeNumberProperty("_seq_no", document.seqNo())
          .writeNumberProperty("_primary_term", WriteCondition.PRIMARY_TERM);
    }
    writeScore(json.writeName("_score"), hit.rank().score());
    if (document.source() != null) {
      RawJson.writeValue(json.writeName("_source"), document.source());
    }
    if (!document.highlights().isEmpty()) {
      writeHighlights(json, document.highlights());
    }
    if (!request.sort().isEmpty()) {
      json.writeArrayPropertyStart("sort");
      for (SortValue value : hit.rank().sortValues()) {
        writeSortValue(json, value);
      }
      json.writeEndArray();
    }
    json.writeEndObject();
  }

  private static void writeHighlights(JsonGenerator json, Map<String, List<String>> highlights) {
    json.writeObjectPropertyStart("highlight");
    highlights.forEach(
        (field, fragments) -> {
          json.writeArrayPropertyStart(field);
          fragments.forEach(json::writeString);
          json.writeEndArray();
        });
    json.writeEndObject();
  }

  private static void writeScore(JsonGenerator json, float score) {
    if (Float.isNaN(score)) {
      json.writeNull();
    } else {
      json.writeNumber(score);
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
    }
  }
}
