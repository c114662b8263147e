package com.kavra.search.engine.storage.write;

import com.google.common.primitives.Ints;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.buffer.DocumentTokens;
import com.kavra.search.engine.buffer.FieldTokenSink;
import com.kavra.search.engine.buffer.TokenLimitException;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.ParsedDocument;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that indexing a document needs, without keeping its tokens. The estimate is
 * the same on every replica. Not thread-safe.
 */
final class TokenCounter implements FieldTokenSink {
  /** The limit of a document that cannot be refused. */
  static final long UNLIMITED = WriteBudget.UNLIMITED.documentMemoryBytes();

  /** A token in {@link DocumentTokens}, in the unindexed tail and in its postings list. */
  private static final int BYTES_PER_TOKEN = 48;

  /** A term in a chunk's term table and list headers, while both arrays grow. */
  private static final int BYTES_PER_TERM = 128;

  /** A document's text is also in its parsed values and its source record. */
  private static final int JSON_COPY_COUNT = 3;

  private static final int BYTES_PER_VALUE = 96;
  private static final int HASH_COUNT = 1 << 25;

  /** What the tokens of one field need. {@code length} leaves synonyms out. */
  record FieldCount(int ordinal, long memoryBytes, long tokenCount, int length) {}

  private final BitSet termHashes = new BitSet(HASH_COUNT);
  private final List<FieldCount> fields = new ArrayList<>();
  private final Set<Integer> refusedOrdinals = new HashSet<>();
  private final Map<Integer, FieldRecorder> recordersByOrdinal = new HashMap<>();
  private final boolean isUnlimited;
  private final long sourceMemoryBytes;

  /** What the finished fields leave of the limit. */
  private long remainingBytes;

  private long indexingBytes;
  private long fieldMemoryBytes;
  private long fieldTokenCount;
  private long fieldLength;

  /** Creates a counter that throws {@link TokenLimitException} past {@code maxBytes}. */
  TokenCounter(ParsedDocument parsed, long maxBytes) {
    sourceMemoryBytes =
        (long) JSON_COPY_COUNT * parsed.source().length
            + (long) BYTES_PER_VALUE * parsed.values().size();
    isUnlimited = maxBytes == UNLIMITED;
    remainingBytes = maxBytes - sourceMemoryBytes;
  }

  boolean isUnlimited() {
    return isUnlimited;
  }

  /**
   * Returns a sink that counts the tokens of one field, and keeps them for {@link #findRecorder}.
   */
  FieldRecorder startRecording(int fieldOrdinal, long charCount) {
    FieldRecorder recorder = new FieldRecorder(this, charCount);
    recordersByOrdinal.put(fieldOrdinal, recorder);
    return recorder;
  }

  @Nullable FieldRecorder findRecorder(int fieldOrdinal) {
    return recordersByOrdinal.get(fieldOrdinal);
  }

  boolean isOverLimit() {
    return fieldMemoryBytes > remainingBytes;
  }

  long getMemoryBytes() {
    return sourceMemoryBytes + getTokenMemoryBytes();
  }

  long getTokenMemoryBytes() {
    return fields.stream().mapToLong(FieldCount::memoryBytes).sum();
  }

  long getTokenCount() {
    return fields.stream().mapToLong(FieldCount::tokenCount).sum();
  }

  /** Returns what the tokens count against {@code WriteBudget.indexingBytes}. */
  long getIndexingBytes() {
    return indexingBytes;
  }

  /**
   * Returns, by ordinal, the refused fields and the largest ones, without which the document fits
   * {@code maxBytes}.
   */
  Map<Integer, FieldCount> selectExcessFields(long maxBytes) {
    Map<Integer, FieldCount> excessFields = new HashMap<>();
    long memoryBytes = sourceMemoryBytes;
    for (FieldCount field :
        fields.stream().sorted(Comparator.comparingLong(FieldCount::memoryBytes)).toList()) {
      if (refusedOrdinals.contains(field.ordinal) || memoryBytes + field.memoryBytes > maxBytes) {
        excessFields.put(field.ordinal, field);
      } else {
        memoryBytes += field.memoryBytes;
      }
    }
    return excessFields;
  }

  @Override
  public void addToken(byte[] utf8, int offset, int length, int positionIncrement) {
    int hash =
        StringHelper.murmurhash3_x86_32(utf8, offset, length, fields.size()) & (HASH_COUNT - 1);
    fieldMemoryBytes += BYTES_PER_TOKEN + DocumentTokens.estimateTextBytes(length);
    if (!termHashes.get(hash)) {
      termHashes.set(hash);
      fieldMemoryBytes += BYTES_PER_TERM + 3L * length;
    }
    if (isOverLimit()) {
      throw new TokenLimitException();
    }
    fieldTokenCount++;
    fieldLength += positionIncrement > 0 ? 1 : 0;
    indexingBytes += Long.BYTES + DocumentTokens.estimateTextBytes(length);
  }

  /**
   * Ends a field whose analyzer threw {@code refusal}, and throws that unless the limit is {@link
   * #UNLIMITED}.
   */
  void finishRefusedField(int fieldOrdinal, KavraException refusal) {
    if (!isUnlimited) {
      throw refusal;
    }
    omitField(fieldOrdinal);
  }

  /** Ends a field that the document is indexed without. */
  void omitField(int fieldOrdinal) {
    refusedOrdinals.add(fieldOrdinal);
    finishField(fieldOrdinal, /* hasPositions= */ false);
  }

  @Override
  public void skipPositions(int count) {}

  @Override
  public void finishField(int fieldOrdinal, boolean hasPositions) {
    fields.add(
        new FieldCount(
            fieldOrdinal, fieldMemoryBytes, fieldTokenCount, Ints.saturatedCast(fieldLength)));
    remainingBytes -= fieldMemoryBytes;
    fieldMemoryBytes = 0;
    fieldTokenCount = 0;
    fieldLength = 0;
  }
}
