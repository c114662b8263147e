package com.kavra.search.engine.source;

import static com.kavra.search.engine.source.SourceDictionary.ENTRY_BYTES;
import static com.kavra.search.engine.source.SourceDictionary.FIRST_PIECE_CODE;
import static org.apache.lucene.util.BitUtil.VH_LE_INT;
import static org.apache.lucene.util.BitUtil.VH_LE_LONG;
import static org.apache.lucene.util.BitUtil.VH_LE_SHORT;

import org.apache.lucene.util.BytesRef;

/**
 * Inverts {@link SourceCompressor}. Each thread decodes in the same two buffers, which stay in the
 * processor's cache, where new arrays would be written to memory. See journal/source-store.md.
 */
public final class SourceDecompressor {
  /** A larger record gets buffers of its own, so that no thread retains a large array. */
  private static final int SHARED_BUFFER_BYTES = 32 << 10;

  private static final int BATCH_SIZE = 1 << Byte.SIZE;

  private static final ThreadLocal<SourceDecompressor> SHARED =
      ThreadLocal.withInitial(() -> new SourceDecompressor(SHARED_BUFFER_BYTES));

  /** Both buffers have room for a whole entry to be copied at their end. */
  private final byte[] input;

  private final byte[] output;

  // The pieces of one batch of codes, in the form of dictionary entries.
  private final long[] firstWords = new long[BATCH_SIZE];
  private final long[] secondWords = new long[BATCH_SIZE];

  /** The codes of the batch that have literal bytes, each above its index in the batch. */
  private final int[] literalCodes = new int[BATCH_SIZE];

  private int literalOffset;

  private SourceDecompressor(int capacity) {
    input = new byte[capacity + ENTRY_BYTES];
    output = new byte[capacity + ENTRY_BYTES];
  }

  /**
   * Returns a decompressor for up to {@code capacity} bytes of input and of output. It and its
   * result are valid until the calling thread's next call.
   */
  public static SourceDecompressor acquire(int capacity) {
    return capacity <= SHARED_BUFFER_BYTES ? SHARED.get() : new SourceDecompressor(capacity);
  }

  /** Returns the buffer to which the caller copies the compressed record. */
  public byte[] getInput() {
    return input;
  }

  /** Returns the record of {@code recordLength} bytes that starts at {@code inputOffset}. */
  public BytesRef decompress(SourceDictionary dictionary, int inputOffset, int recordLength) {
    int codesStart = inputOffset + Integer.BYTES;
    int codesEnd = codesStart + (int) VH_LE_INT.get(input, inputOffset);
    literalOffset = codesEnd;
    int outputOffset = 0;
    for (int offset = codesStart; offset < codesEnd; offset += BATCH_SIZE * Short.BYTES) {
      int count = Math.min(BATCH_SIZE, (codesEnd - offset) / Short.BYTES);
      loadEntries(dictionary.getEntries(), offset, count);
      loadLiterals(findLiterals(offset, count));
      outputOffset = concatenatePieces(count, outputOffset);
    }
    return new BytesRef(output, 0, recordLength);
  }

  /** A search evicts the dictionary, and only a short loop overlaps its cache misses. */
  private void loadEntries(long[] entries, int offset, int count) {
    for (int i = 0; i < count; i++) {
      int code = readCode(offset + i * Short.BYTES);
      int entry = 2 * (code & ~PackedWords.getPackedMask(code));
      secondWords[i] = entries[entry + 1];
      firstWords[i] = entries[entry];
    }
  }

  /** Fills {@link #literalCodes}, and returns their number. */
  private int findLiterals(int offset, int count) {
    int literalCount = 0;
    for (int i = 0; i < count; i++) {
      int code = readCode(offset + i * Short.BYTES);
      literalCodes[literalCount] = code << Byte.SIZE | i;
      literalCount += (code - FIRST_PIECE_CODE) >>> (Integer.SIZE - 1);
    }
    return literalCount;
  }

  private void loadLiterals(int literalCount) {
    int offset = literalOffset;
    for (int i = 0; i < literalCount; i++) {
      int code = literalCodes[i] >> Byte.SIZE;
      int index = literalCodes[i] & (BATCH_SIZE - 1);
      long literal = (long) VH_LE_LONG.get(input, offset);
      if (code < 0) {
        int length = PackedWords.getLength(code);
        setPiece(
            index,
            PackedWords.unpackFirstWord(code, literal),
            PackedWords.unpackSecondWord(literal),
            length);
        offset += PackedWords.getLiteralBytes(length);
      } else {
        setPiece(index, literal, (long) VH_LE_LONG.get(input, offset + Long.BYTES), code);
        offset += code;
      }
    }
    literalOffset = offset;
  }

  private void setPiece(int index, long firstWord, long secondWord, int length) {
    firstWords[index] = firstWord;
    secondWords[index] = Long.rotateRight(secondWord << Byte.SIZE | length, Byte.SIZE);
  }

  /** Copies 16 bytes for each piece. The next piece overwrites the excess. */
  private int concatenatePieces(int count, int startOffset) {
    int offset = startOffset;
    for (int i = 0; i < count; i++) {
      long firstWord = firstWords[i];
      long secondWord = secondWords[i];
      VH_LE_LONG.set(output, offset, firstWord);
      VH_LE_LONG.set(output, offset + Long.BYTES, secondWord);
      offset += SourceDictionary.getPieceLength(secondWord);
    }
    return offset;
  }

  private int readCode(int offset) {
    return (short) VH_LE_SHORT.get(input, offset);
  }
}
