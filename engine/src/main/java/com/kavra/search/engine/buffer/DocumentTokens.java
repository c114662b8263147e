package com.kavra.search.engine.buffer;

import com.kavra.search.engine.leaf.ByteStringBatch;
import com.kavra.search.engine.leaf.ByteStringTable;
import com.kavra.search.engine.postings.FieldLengths;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.IndexWriter;
import org.jspecify.annotations.Nullable;

/**
 * The analysed text and keywords of one document, which belong to no chunk yet. One thread fills it
 * field by field, and then hands it to the one that calls {@link BufferChunk#addTokens}.
 */
public final class DocumentTokens implements FieldTokenSink {
  /** The tokens from index {@code start} to {@code end}. {@code length} leaves synonyms out. */
  public record Field(int ordinal, boolean hasPositions, int start, int end, int length) {}

  private final List<Field> fields = new ArrayList<>();
  private final ByteStringBatch terms;
  private int[] positions;
  private int position = -1;
  private int fieldLength;

  private final int maxTokenCount;
  private long remainingTextBytes;

  /** Creates a sink that throws {@link TokenLimitException} past either maximum. */
  public DocumentTokens(int expectedTokenCount, int maxTokenCount, long maxTextBytes) {
    this.maxTokenCount = maxTokenCount;
    remainingTextBytes = maxTextBytes;
    terms = new ByteStringBatch(expectedTokenCount);
    positions = new int[expectedTokenCount];
  }

  /** Returns the heap that a token of {@code length} bytes takes beyond its fixed size. */
  public static int estimateTextBytes(int length) {
    return length > ByteStringTable.MAX_INLINE_LENGTH ? 2 * length : 0;
  }

  @Override
  public void addToken(byte[] utf8, int offset, int length, int positionIncrement) {
    position += positionIncrement;
    if (length > IndexWriter.MAX_TERM_LENGTH) {
      return;
    }
    remainingTextBytes -= estimateTextBytes(length);
    if (remainingTextBytes < 0 || terms.getCount() == maxTokenCount) {
      throw new TokenLimitException();
    }
    int index = terms.add(utf8, offset, length);
    if (index == positions.length) {
      positions = Arrays.copyOf(positions, 2 * index + 1);
    }
    positions[index] = Math.max(0, position);
    fieldLength += positionIncrement > 0 ? 1 : 0;
  }

  @Override
  public void skipPositions(int count) {
    position += count;
  }

  @Override
  public void finishField(int fieldOrdinal, boolean hasPositions) {
    int start = fields.isEmpty() ? 0 : fields.getLast().end();
    int length = Math.min(fieldLength, FieldLengths.MAX_LENGTH);
    fields.add(new Field(fieldOrdinal, hasPositions, start, terms.getCount(), length));
    position = -1;
    fieldLength = 0;
  }

  /** Adds a field that has {@code length} tokens, without them. */
  public void addOmittedField(int fieldOrdinal, boolean hasPositions, int length) {
    fieldLength = length;
    finishField(fieldOrdinal, hasPositions);
  }

  public int getTokenCount() {
    return terms.getCount();
  }

  public int getFieldCount() {
    return fields.size();
  }

  public int getFieldOrdinal(int fieldIndex) {
    return fields.get(fieldIndex).ordinal();
  }

  /**
   * Returns a measure of the work of indexing these tokens: 8 bytes each, and the text of long
   * ones.
   */
  public long getIndexingBytes() {
    return (long) terms.getCount() * Long.BYTES + terms.getLongStringBytes();
  }

  /** Returns the tokens of a field, or null if the document has no value in it. */
  public @Nullable Field findField(int fieldOrdinal) {
    for (Field field : fields) {
      if (field.ordinal() == fieldOrdinal) {
        return field;
      }
    }
    return null;
  }

  List<Field> getFields() {
    return fields;
  }

  public ByteStringBatch getTerms() {
    return terms;
  }

  public int getPosition(int index) {
    return positions[index];
  }
}
