package com.kavra.search.engine.source;

import static com.kavra.search.engine.source.SourceDictionary.ENTRY_BYTES;
import static com.kavra.search.engine.source.SourceDictionary.FIRST_PIECE_CODE;
import static org.apache.lucene.util.BitUtil.VH_LE_INT;
import static org.apache.lucene.util.BitUtil.VH_LE_LONG;
import static org.apache.lucene.util.BitUtil.VH_LE_SHORT;

import com.kavra.search.engine.io.Prefetch;
import org.apache.lucene.util.BytesRef;

/**
 * Inverts {@link SourceCompressor}. Each thread decodes in the same two buffers, which stay in the
 * processor's cache, where new arrays would be written to memory. See journal/source-store.md.
 */
public final class SourceDecompressor {
  /** A larger record gets buffers of its own, so that no thread retains a large array. */
  private static final int SHARED_BUFFER_BYTES = 32 << 10;

  private static final ThreadLocal<SourceDecompressor> SHARED =
      ThreadLocal.withInitial(() -> new SourceDecompressor(SHARED_BUFFER_BYTES));

  /** Both buffers have room for a whole entry to be copied at their end. */
  private final byte[] input;

  private final byte[] output;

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
    prefetchEntries(dictionary.getEntries(), codesStart, codesEnd);
    decodeCodes(dictionary.getEntries(), codesStart, codesEnd);
    return new BytesRef(output, 0, recordLength);
  }

  /** A search evicts the dictionary, and the decoding loop is too long to overlap its misses. */
  private void prefetchEntries(long[] entries, int codesStart, int codesEnd) {
    long sum = 0;
    for (int offset = codesStart; offset < codesEnd; offset += Short.BYTES) {
      int code = readCode(offset);
      sum += entries[2 * (code & ~PackedWords.getPackedMask(code))];
    }
    Prefetch.consume(sum);
  }

  /** Copies 16 bytes for each code, with no branch. The next code overwrites the excess. */
  private void decodeCodes(long[] entries, int codesStart, int codesEnd) {
    int literalOffset = codesEnd;
    int outputOffset = 0;
    for (int offset = codesStart; offset < codesEnd; offset += Short.BYTES) {
      int signedCode = readCode(offset);
      int packedMask = PackedWords.getPackedMask(signedCode);
      int code = signedCode & ~packedMask;
      int literalMask = (code - FIRST_PIECE_CODE) >> (Integer.SIZE - 1) & ~packedMask;
      long firstWord = entries[2 * code];
      long secondWord = entries[2 * code + 1];
      int length =
          SourceDictionary.getPieceLength(secondWord)
              | PackedWords.getLength(signedCode) & packedMask;
      long literal = (long) VH_LE_LONG.get(input, literalOffset);
      // The entries of literals, and entry 0 of packed words, have no piece, so OR selects.
      firstWord |=
          literal & literalMask | PackedWords.unpackFirstWord(signedCode, literal) & packedMask;
      secondWord |=
          (long) VH_LE_LONG.get(input, literalOffset + Long.BYTES) & literalMask
              | PackedWords.unpackSecondWord(literal) & packedMask;
      VH_LE_LONG.set(output, outputOffset, firstWord);
      VH_LE_LONG.set(output, outputOffset + Long.BYTES, secondWord);
      literalOffset += code & literalMask | PackedWords.getLiteralBytes(length) & packedMask;
      outputOffset += length;
    }
  }

  private int readCode(int offset) {
    return (short) VH_LE_SHORT.get(input, offset);
  }
}
