package com.kavra.search.server.rest.search;

import com.google.common.collect.Streams;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.NestedContent;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.TotalHits;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.NestedElement;
import com.kavra.search.model.search.Collapse;
import com.kavra.search.model.search.InnerHitsRequest;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.server.http.RawJson;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the {@code hits} of a search, of a {@code top_hits} aggregation or of {@code inner_hits}.
 *
 * @param innerHits what nested queries ask to show with each hit
 */
record HitsWriter(
    JsonGenerator json,
    ResponseFormat format,
    SearchRequest request,
    List<InnerHitsRequest> innerHits) {
  HitsWriter(JsonGenerator json, ResponseFormat format, SearchRequest request) {
    this(json, format, request, request.innerHits());
  }

  /** Writes the field {@code hits} into an open object. */
  void writeHits(@Nullable TotalHits total, float maxScore, List<SearchResponse.Hit> hits) {
    json.writeObjectPropertyStart("hits");
    writeTotal(total);
    writeScore(json.writeName("max_score"), maxScore);
    json.writeArrayPropertyStart("hits");
    for (SearchResponse.Hit hit : hits) {
      writeHit(hit);
    }
    json.writeEndArray().writeEndObject();
  }

  /**
   * Writes the hits of a bucket or a collapsed group, which have the search's {@code innerHits}.
   */
  static void writeBucketHits(
      JsonGenerator json,
      ResponseFormat format,
      SearchResponse.InnerHits inner,
      List<InnerHitsRequest> innerHits) {
    new HitsWriter(json, format, inner.options(), innerHits)
        .writeHits(new TotalHits(inner.hitCount(), true), inner.maxScore(), inner.hits());
  }

  private void writeTotal(@Nullable TotalHits total) {
    if (format.totalHitsAsInt()) {
      json.writeNumberProperty("total", total == null ? -1 : total.value());
    } else if (total != null) {
      json.writeObjectPropertyStart("total")
          .writeNumberProperty("value", total.value())
          .writeStringProperty("relation", total.isExact() ? "eq" : "gte")
          .writeEndObject();
    }
  }

  private void writeHit(SearchResponse.Hit hit) {
    FetchedDocument document = hit.document();
    json.writeStartObject().writeStringProperty("_index", hit.index());
    if (request.fields().showsId()) {
      json.writeStringProperty("_id", document.id());
    }
    if (document.nested().element() != null) {
      writeElement(document.nested().element());
    }
    if (request.version()) {
      json.writeNumberProperty("_version", document.version());
    }
    if (request.seqNoPrimaryTerm()) {
      json.writeNumberProperty("_seq_no", document.seqNo())
          .writeNumberProperty("_primary_term", hit.primaryTerm());
    }
    writeScore(json.writeName("_score"), hit.rank().score());
    if (document.source() != null) {
      RawJson.writeValue(json.writeName("_source"), document.source());
    }
    if (!document.highlights().isEmpty()) {
      writeHighlights(json, document.highlights());
    }
    int sortValueCount = Math.min(request.sort().size(), hit.rank().sortValues().size());
    if (sortValueCount > 0) {
      json.writeArrayPropertyStart("sort");
      for (int i = 0; i < sortValueCount; i++) {
        SearchResponseWriter.writeSortValue(json, hit.rank().sortValues().get(i));
      }
      json.writeEndArray();
    }
    writeFields(hit);
    if (!document.queryScores().isEmpty()) {
      json.writeObjectPropertyStart("matched_queries");
      Streams.forEachPair(
          document.matchedQueries().stream(),
          document.queryScores().stream(),
          json::writeNumberProperty);
      json.writeEndObject();
    } else if (!document.matchedQueries().isEmpty()) {
      json.writeArrayPropertyStart("matched_queries");
      document.matchedQueries().forEach(json::writeString);
      json.writeEndArray();
    }
    if (!hit.innerHits().isEmpty() || !document.nested().innerHits().isEmpty()) {
      writeAllInnerHits(hit);
    }
    if (request.explain()) {
      json.writePOJOProperty("_explanation", document.explanations().getFirst());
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

  /** Writes the requested fields, and the key of a collapsed group. */
  private void writeFields(SearchResponse.Hit hit) {
    byte[] docValues = hit.document().fields();
    Collapse collapse = request.collapse();
    if (collapse != null && !(hit.rank().sortValues().getLast() instanceof SortValue.Missing)) {
      json.writeObjectPropertyStart("fields").writeArrayPropertyStart(collapse.field());
      SearchResponseWriter.writeSortValue(json, hit.rank().sortValues().getLast());
      json.writeEndArray();
      if (docValues != null) {
        ((ObjectNode) Json.MAPPER.readTree(docValues))
            .without(collapse.field())
            .forEachEntry(json::writePOJOProperty);
      }
      json.writeEndObject();
    } else if (docValues != null) {
      RawJson.writeValue(json.writeName("fields"), docValues);
    }
  }

  private void writeAllInnerHits(SearchResponse.Hit hit) {
    json.writeObjectPropertyStart("inner_hits");
    for (NestedContent.InnerHits inner : hit.document().nested().innerHits()) {
      SearchRequest options =
          innerHits.stream()
              .filter(candidate -> candidate.name().equals(inner.name()))
              .findFirst()
              .orElseThrow()
              .options();
      List<SearchResponse.Hit> elements =
          Streams.zip(
                  inner.hits().stream(),
                  inner.documents().stream(),
                  (rank, document) ->
                      new SearchResponse.Hit(hit.index(), hit.primaryTerm(), rank, document))
              .toList();
      new HitsWriter(json.writeObjectPropertyStart(inner.name()), format, options)
          .writeHits(new TotalHits(inner.hitCount(), true), inner.maxScore(), elements);
      json.writeEndObject();
    }
    hit.innerHits()
        .forEach(
            (name, group) -> {
              writeBucketHits(json.writeObjectPropertyStart(name), format, group, innerHits);
              json.writeEndObject();
            });
    json.writeEndObject();
  }

  /** Writes {@code _nested}, with one object for each level from the outermost. */
  private void writeElement(NestedElement innermost) {
    Deque<NestedElement> elements = new ArrayDeque<>();
    for (NestedElement element = innermost; element != null; element = element.parent()) {
      elements.addFirst(element);
    }
    for (NestedElement element : elements) {
      int prefixLength = element.parent() == null ? 0 : element.parent().path().length() + 1;
      json.writeObjectPropertyStart("_nested")
          .writeStringProperty("field", element.path().substring(prefixLength))
          .writeNumberProperty("offset", element.indexInParent());
    }
    elements.forEach(_ -> json.writeEndObject());
  }
}
