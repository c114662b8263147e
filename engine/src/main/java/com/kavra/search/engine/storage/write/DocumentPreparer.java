package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.analysis.TextAnalyzer;
import com.kavra.search.engine.buffer.DocumentTokens;
import com.kavra.search.engine.source.SourceRecords;
import com.kavra.search.engine.storage.write.PreparedDocument.OverflowField;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.FieldValue;
import com.kavra.search.model.document.ParsedDocument;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/** Turns JSON into a {@link PreparedDocument} under one schema. Immutable and thread-safe. */
public final class DocumentPreparer {
  private static final Comparator<FieldValue> BY_FIELD =
      Comparator.comparingInt(value -> value.field().ordinal());
  private static final Comparator<FieldValue> BY_OFFSET =
      Comparator.comparingInt(FieldValue::offset);

  /** A word and its separator. Only the initial size of an array depends on it. */
  private static final int TYPICAL_TOKEN_CHARS = 6;

  private final Mapping mapping;
  private final List<TextAnalyzer> analyzersByOrdinal;

  DocumentPreparer(IndexSchema schema) {
    IndexAnalyzers analyzers = IndexAnalyzers.forSettings(schema.analysis());
    mapping = schema.mapping();
    analyzersByOrdinal = mapping.getFields().stream().map(analyzers::getIndexAnalyzer).toList();
  }

  public Mapping getMapping() {
    return mapping;
  }

  /** Prepares a client's document, or throws a 400. */
  PreparedDocument prepare(byte[] json) {
    return prepareParsed(DocumentParser.parse(mapping, json));
  }

  /** Prepares a document that was valid under an earlier mapping. */
  PreparedDocument prepareStored(byte[] json) {
    return prepareParsed(DocumentParser.parseStored(mapping, json));
  }

  private PreparedDocument prepareParsed(ParsedDocument parsed) {
    List<FieldValue> values = new ArrayList<>(parsed.values());
    values.sort(BY_FIELD);
    DocumentTokens tokens = new DocumentTokens(estimateTokenCount(values));
    LongList flatValues = new LongArrayList();
    List<OverflowField> overflowFields = new ArrayList<>();
    List<FieldValue> splicedValues = new ArrayList<>();
    for (int start = 0, end; start < values.size(); start = end) {
      FieldMapping field = values.get(start).field();
      end = start + 1;
      while (end < values.size() && values.get(end).field().ordinal() == field.ordinal()) {
        end++;
      }
      List<FieldValue> fieldValues = values.subList(start, end);
      if (!field.type().isNumeric()) {
        addTokens(field, fieldValues, tokens);
      } else if (fieldValues.size() > 1 || !values.get(start).hasPlainPath()) {
        // A patch would not replace exactly one of these values.
        overflowFields.add(
            new OverflowField(
                field.ordinal(), fieldValues.stream().mapToLong(FieldValue::number).toArray()));
      } else {
        flatValues.add(field.ordinal());
        flatValues.add(values.get(start).number());
        if (field.parentName() == null) {
          splicedValues.add(values.get(start));
        }
      }
    }
    splicedValues.sort(BY_OFFSET);
    return new PreparedDocument(
        SourceRecords.encode(parsed.source(), splicedValues),
        flatValues.toLongArray(),
        List.copyOf(overflowFields),
        tokens);
  }

  private void addTokens(FieldMapping field, List<FieldValue> values, DocumentTokens tokens) {
    boolean isText = field.type() == FieldType.TEXT;
    for (FieldValue value : values) {
      if (isText) {
        int trailingPositions =
            analyzersByOrdinal.get(field.ordinal()).analyze(value.text(), tokens);
        tokens.skipPositions(trailingPositions + TextAnalyzer.POSITION_GAP);
      } else {
        BytesRef keyword = new BytesRef(value.text());
        tokens.addToken(keyword.bytes, keyword.offset, keyword.length, 1);
      }
    }
    tokens.finishField(field.ordinal(), /* hasPositions= */ isText);
  }

  private static int estimateTokenCount(List<FieldValue> values) {
    int tokenCount = values.size();
    for (FieldValue value : values) {
      tokenCount +=
          value.field().type() == FieldType.TEXT ? value.text().length() / TYPICAL_TOKEN_CHARS : 0;
    }
    return tokenCount;
  }
}
