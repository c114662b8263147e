package com.kavra.search.engine.storage;

import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.analysis.TextAnalyzer;
import com.kavra.search.engine.buffer.BufferChunk;
import com.kavra.search.engine.buffer.BufferField;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.column.MutableColumn;
import com.kavra.search.engine.source.SourceRecords;
import com.kavra.search.model.document.FieldValue;
import com.kavra.search.model.document.ParsedDocument;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Puts the values of a parsed document into a buffer chunk: text and keywords as tokens, the rest
 * into columns. It cannot fail, so a document is never half added.
 */
final class DocumentIndexer {
  private static final Comparator<FieldValue> BY_FIELD =
      Comparator.comparingInt(value -> value.field().ordinal());
  private static final Comparator<FieldValue> BY_OFFSET =
      Comparator.comparingInt(FieldValue::offset);

  private final List<TextAnalyzer> analyzersByOrdinal;
  private final BytesRefBuilder keyword = new BytesRefBuilder();
  private final List<FieldValue> numericValues = new ArrayList<>();
  private final List<FieldValue> splicedValues = new ArrayList<>();

  DocumentIndexer(IndexSchema schema) {
    IndexAnalyzers analyzers = IndexAnalyzers.forSettings(schema.analysis());
    analyzersByOrdinal =
        schema.mapping().getFields().stream().map(analyzers::getIndexAnalyzer).toList();
  }

  /** Adds the text and keywords of a new document. Called by the {@link AnalysisQueue}. */
  void addTokens(ParsedDocument parsed, BufferChunk chunk, int document) {
    for (FieldValue value : parsed.values()) {
      if (!value.field().type().isNumeric()) {
        addValueTokens(value.field(), value.text(), chunk, document);
      }
    }
    chunk.finishFields();
  }

  /** Adds the other values of a new document, and returns its source record. Writer thread only. */
  byte[] addColumnValues(ParsedDocument parsed, LeafColumns columns, int document) {
    numericValues.clear();
    splicedValues.clear();
    for (FieldValue value : parsed.values()) {
      if (value.field().type().isNumeric()) {
        numericValues.add(value);
      }
    }
    numericValues.sort(BY_FIELD);
    for (int start = 0, end; start < numericValues.size(); start = end) {
      end = start + 1;
      while (end < numericValues.size()
          && BY_FIELD.compare(numericValues.get(start), numericValues.get(end)) == 0) {
        end++;
      }
      addFieldValues(numericValues.subList(start, end), document, columns);
    }
    splicedValues.sort(BY_OFFSET);
    return SourceRecords.encode(parsed.source(), splicedValues);
  }

  private void addValueTokens(FieldMapping field, String text, BufferChunk chunk, int document) {
    boolean isText = field.type() == FieldType.TEXT;
    BufferField target =
        chunk.startFieldValue(document, field.ordinal(), /* hasPositions= */ isText);
    if (isText) {
      int trailingPositions = analyzersByOrdinal.get(field.ordinal()).analyze(text, target);
      target.finishValue(trailingPositions + TextAnalyzer.POSITION_GAP);
    } else {
      keyword.copyChars(text);
      target.addToken(keyword.bytes(), 0, keyword.length(), 1);
      target.finishValue(0);
    }
  }

  /** A value is flat, and so updatable in place, only if a patch would replace exactly it. */
  private void addFieldValues(List<FieldValue> values, int document, LeafColumns columns) {
    FieldValue first = values.getFirst();
    MutableColumn column = columns.getOrCreateColumn(first.field().ordinal());
    if (values.size() > 1 || !first.hasPlainPath()) {
      long[] numbers = values.stream().mapToLong(FieldValue::number).toArray();
      column.addOverflowValues(document, numbers, numbers.length);
      return;
    }
    column.addFlatValue(document, first.number());
    if (first.field().parentName() == null) {
      splicedValues.add(first);
    }
  }
}
