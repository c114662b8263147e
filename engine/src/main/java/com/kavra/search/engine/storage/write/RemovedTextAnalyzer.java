package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.buffer.DocumentTokens;
import com.kavra.search.engine.counts.CountedField;
import com.kavra.search.engine.storage.state.CurrentDocument;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.FieldValue;
import com.kavra.search.model.document.ParsedDocument;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates the {@link RemovedText} of the writes of one log entry. Thread-safe.
 *
 * @param countedFields the fields of the live counts when the entry began
 */
public record RemovedTextAnalyzer(
    DocumentPreparer preparer, List<CountedField> countedFields, FeatureVersion version) {
  /** The new document of a write. */
  record Replacement(ParsedDocument parsed, DocumentTokens tokens) {}

  boolean hasCountedFields() {
    return !countedFields.isEmpty();
  }

  /**
   * Returns null if {@code source}, which is that of {@code document}, cannot be analyzed as it
   * was.
   *
   * @param replacement null for a delete
   */
  @Nullable RemovedText analyzeSource(
      CurrentDocument document, byte[] source, @Nullable Replacement replacement) {
    Mapping mapping = preparer.getMapping();
    ParsedDocument parsed =
        mapping.getVectorFields().isEmpty()
            ? DocumentParser.parseAccepted(mapping, source, version)
            : DocumentParser.parseMappedMembers(
                mapping, source, field -> !field.hasVectors(), version);
    List<CountedField> unchangedFields = new ArrayList<>();
    List<FieldMapping> changedSources = new ArrayList<>();
    for (CountedField field : countedFields) {
      if (field.isRankFeature()) {
        continue;
      }
      if (replacement != null && isUnchanged(field, document, parsed, replacement.parsed)) {
        unchangedFields.add(field);
      } else {
        changedSources.addAll(field.sources());
      }
    }
    DocumentTokens tokens = preparer.analyzeStoredFields(parsed, changedSources);
    return tokens == null
        ? null
        : new RemovedText(
            countedFields,
            tokens,
            unchangedFields,
            replacement == null ? tokens : replacement.tokens);
  }

  /** A field that was mapped after the analysis of {@code document} is new in its replacement. */
  private boolean isUnchanged(
      CountedField field,
      CurrentDocument document,
      ParsedDocument parsed,
      ParsedDocument replacement) {
    for (FieldMapping source : field.sources()) {
      List<String> texts = listTexts(parsed, source);
      if (preparer.getMapping().getLevels().isInNestedLevel(source)
          || !texts.equals(listTexts(replacement, source))
          || !(texts.isEmpty() || document.hasField(source))
          || texts.stream().anyMatch(text -> preparer.dependsOnUnicodeVersion(source, text))) {
        return false;
      }
    }
    return true;
  }

  private static List<String> listTexts(ParsedDocument parsed, FieldMapping field) {
    List<String> texts = new ArrayList<>();
    for (FieldValue value : parsed.values()) {
      if (value.field().ordinal() == field.ordinal()) {
        texts.add(value.text());
      }
    }
    return texts;
  }
}
