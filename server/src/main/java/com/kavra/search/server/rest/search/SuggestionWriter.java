package com.kavra.search.server.rest.search;

import com.kavra.search.engine.search.suggest.SuggestionEntry;
import com.kavra.search.model.search.Suggestion;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;

/** Writes the results of {@code suggest} in OpenSearch's shape. */
record SuggestionWriter(JsonGenerator json, ResponseFormat format) {
  /** Writes the field {@code suggest} into an open object. */
  void writeSuggestions(Map<Suggestion, List<SuggestionEntry>> results) {
    json.writeObjectPropertyStart("suggest");
    results.forEach(
        (suggestion, entries) -> {
          boolean isPhrase = suggestion.phrase() != null;
          String typePrefix = isPhrase ? "phrase#" : "term#";
          json.writeArrayPropertyStart((format.typedKeys() ? typePrefix : "") + suggestion.name());
          entries.forEach(entry -> writeEntry(entry, isPhrase));
          json.writeEndArray();
        });
    json.writeEndObject();
  }

  private void writeEntry(SuggestionEntry entry, boolean isPhrase) {
    json.writeStartObject()
        .writeStringProperty("text", entry.text())
        .writeNumberProperty("offset", entry.offset())
        .writeNumberProperty("length", entry.length())
        .writeArrayPropertyStart("options");
    for (SuggestionEntry.Correction correction : entry.corrections()) {
      json.writeStartObject().writeStringProperty("text", correction.text());
      if (correction.highlighted() != null) {
        json.writeStringProperty("highlighted", correction.highlighted());
      }
      json.writeNumberProperty("score", correction.score());
      if (!isPhrase) {
        json.writeNumberProperty("freq", correction.frequency());
      }
      json.writeEndObject();
    }
    json.writeEndArray().writeEndObject();
  }
}
