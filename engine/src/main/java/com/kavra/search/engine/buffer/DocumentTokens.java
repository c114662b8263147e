package com.kavra.search.engine.buffer;

import com.kavra.search.engine.analysis.TokenSink;
import com.kavra.search.engine.leaf.ByteStringBatch;
import com.kavra.search.engine.postings.FieldLengths;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.IndexWriter;

/**
 * The analysed text and keywords of one document, which belong to no chunk yet. One thread fills it
 * field by field, and then hands it to the one that calls {@link BufferChunk#addTokens}.
 */
public final class DocumentTokens implements TokenSink {
  /** The tokens from index {@code start} to {@code end}. {@code length} leaves synonyms out. */
  record Field(int ordinal, boolean hasPositions, int start, int end, int length) {}

  private final List<Field> fields = new ArrayList<>();
  private final ByteStringBatch terms;
  private int[] positions;
  private int position = -1;
  private int fieldLength;

  public DocumentTokens(int expectedTokenCount) {
    terms = new ByteStringBatch(expectedTokenCount);
    positions = new int[expectedTokenCount];
  }

  @Override
  public void addToken(byte[] utf8, int offset, int length, int positionIncrement) {
    position += positionIncrement;
    if (length > IndexWriter.MAX_TERM_LENGTH) {
      return;
    }
    int index = terms.add(utf8, offset, length);
    if (index == positions.length) {
      positions = Arrays.copyOf(positions, 2 * index + 1);
    }
    positions[index] = Math.max(0, position);
    fieldLength += positionIncrement > 0 ? 1 : 0;
  }

  /** Leaves {@code count} positions unused before the next value of the field. */
  public void skipPositions(int count) {
    position += count;
  }

  /** Assigns the tokens since the last call to a field, which must have none yet. */
  public void finishField(int fieldOrdinal, boolean hasPositions) {
    int start = fields.isEmpty() ? 0 : fields.getLast().end();
    int length = Math.min(fieldLength, FieldLengths.MAX_LENGTH);
    fields.add(new Field(fieldOrdinal, hasPositions, start, terms.getCount(), length));
    position = -1;
    fieldLength = 0;
  }

  List<Field> getFields() {
    return fields;
  }

  ByteStringBatch getTerms() {
    return terms;
  }

  int getPosition(int index) {
    return positions[index];
  }
}
