package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.buffer.DocumentTokens;
import com.kavra.search.engine.buffer.FieldTokenSink;
import com.kavra.search.engine.buffer.TokenLimitException;
import com.kavra.search.model.document.ParsedDocument;
import java.util.BitSet;
import org.apache.lucene.util.StringHelper;

/**
 * Estimates the heap that indexing a document needs, without keeping its tokens. The estimate is
 * the same on every replica. Not thread-safe.
 */
final class TokenCounter implements FieldTokenSink {
  /** A token in {@link DocumentTokens}, in the unindexed tail and in its postings list. */
  private static final int BYTES_PER_TOKEN = 48;

  /** A term in a chunk's term table and list headers, while both arrays grow. */
  private static final int BYTES_PER_TERM = 128;

  /** A document's text is also in its parsed values and its source record. */
  private static final int JSON_COPY_COUNT = 3;

  private static final int BYTES_PER_VALUE = 96;
  private static final int HASH_COUNT = 1 << 25;

  private final BitSet termHashes = new BitSet(HASH_COUNT);
  private long remainingBytes;
  private long indexingBytes;
  private int tokenCount;
  private int fieldCount;

  /** Creates a counter that throws {@link TokenLimitException} past {@code maxBytes}. */
  TokenCounter(ParsedDocument parsed, long maxBytes) {
    remainingBytes =
        maxBytes
            - (long) JSON_COPY_COUNT * parsed.source().length
            - (long) BYTES_PER_VALUE * parsed.values().size();
  }

  boolean isOverLimit() {
    return remainingBytes < 0;
  }

  /** Returns the number of tokens that fit the limit. */
  int getTokenCount() {
    return tokenCount;
  }

  /** Returns what those tokens count against {@code WriteBudget.indexingBytes}. */
  long getIndexingBytes() {
    return indexingBytes;
  }

  @Override
  public void addToken(byte[] utf8, int offset, int length, int positionIncrement) {
    int hash = StringHelper.murmurhash3_x86_32(utf8, offset, length, fieldCount) & (HASH_COUNT - 1);
    remainingBytes -= BYTES_PER_TOKEN + DocumentTokens.estimateTextBytes(length);
    if (!termHashes.get(hash)) {
      termHashes.set(hash);
      remainingBytes -= BYTES_PER_TERM + 3L * length;
    }
    if (isOverLimit()) {
      throw new TokenLimitException();
    }
    tokenCount++;
    indexingBytes += Long.BYTES + DocumentTokens.estimateTextBytes(length);
  }

  @Override
  public void skipPositions(int count) {}

  @Override
  public void finishField(int fieldOrdinal, boolean hasPositions) {
    fieldCount++;
  }
}
