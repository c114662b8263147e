package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.analysis.TextAnalyzer;
import com.kavra.search.engine.buffer.FieldTokenSink;
import com.kavra.search.engine.column.ElementValues;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.model.document.FieldValue;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.apache.lucene.index.IndexWriter;

/**
 * Stores a nested field with its document, so that {@code ElementLeaf} can tell its elements apart.
 *
 * <ul>
 *   <li>A number is in the column, with its element.
 *   <li>A keyword has its element as its position.
 *   <li>Text has ordinary positions, and the column has where each element's end, and its length.
 * </ul>
 */
final class NestedFieldEncoder {
  private final TextAnalyzer analyzer;
  private final FieldTokenSink tokens;
  private final LongList words = new LongArrayList();
  private int position = -1;
  private int elementLength;

  NestedFieldEncoder(TextAnalyzer analyzer, FieldTokenSink tokens) {
    this.analyzer = analyzer;
    this.tokens = tokens;
  }

  /** Returns the column of a numeric field. */
  static long[] encodeNumbers(List<FieldValue> values) {
    LongList words = new LongArrayList(values.size());
    values.forEach(value -> ElementValues.appendValue(words, value.element(), value.number()));
    return words.toLongArray();
  }

  /** Adds the tokens of a text or keyword field, and the column of a text field. */
  void addTokens(
      FieldMapping field, List<FieldValue> values, List<PreparedDocument.OverflowField> columns) {
    for (int i = 0; i < values.size(); i++) {
      FieldValue value = values.get(i);
      if (field.type() == FieldType.KEYWORD) {
        analyzer.analyzeValue(
            value,
            (utf8, offset, length, _) ->
                addToken(utf8, offset, length, value.element() - position));
        continue;
      }
      int gap = analyzer.analyzeValue(value, this::addToken);
      if (i + 1 == values.size() || values.get(i + 1).element() != value.element()) {
        ElementValues.appendValue(
            words,
            value.element(),
            ElementValues.encodeText(
                position + 1, Math.min(elementLength, FieldLengths.MAX_LENGTH)));
        elementLength = 0;
        // The next element's first token may have an increment of 0.
        gap = 1;
      }
      position += gap;
      tokens.skipPositions(gap);
    }
    if (!words.isEmpty()) {
      columns.add(new PreparedDocument.OverflowField(field.ordinal(), words.toLongArray()));
    }
  }

  private void addToken(byte[] utf8, int offset, int length, int positionIncrement) {
    tokens.addToken(utf8, offset, length, positionIncrement);
    position += positionIncrement;
    elementLength += positionIncrement > 0 && length <= IndexWriter.MAX_TERM_LENGTH ? 1 : 0;
  }
}
