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

  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final int BATCH_SIZE = 1 << Byte.SIZE;

  /** A head is short, and the rest of a batch would decode the vectors behind it. */
  private static final int HEAD_BATCH_SIZE = 24;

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

  /** The dictionary entries that the batch has yet to load, each above its index in the batch. */
  private final int[] deferredEntries = new int[BATCH_SIZE];

  private int deferredCount;
  private int literalOffset;
  private boolean stopsAfterHead;

  /** The next packed bit of {@link VariableCodes} in the input. */
  private long bitOffset;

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
    return decompress(dictionary, inputOffset, recordLength, /* isHeadOnly= */ false);
  }

  /**
   * If {@code isHeadOnly}, the bytes after the head of a {@linkplain SplitRecords split record} are
   * undefined.
   */
  public BytesRef decompress(
      SourceDictionary dictionary, int inputOffset, int recordLength, boolean isHeadOnly) {
    stopsAfterHead = isHeadOnly;
    switch (dictionary.getCoding()) {
      case FIXED_CODES -> decodeFixedCodes(dictionary.getEntries(), inputOffset);
      case VARIABLE_CODES ->
          decodeVariableCodes(dictionary.getEntries(), inputOffset, recordLength);
    }
    return new BytesRef(output, 0, recordLength);
  }

  private void decodeVariableCodes(long[] entries, int inputOffset, int recordLength) {
    int batchSize = stopsAfterHead ? HEAD_BATCH_SIZE : BATCH_SIZE;
    for (int offset = inputOffset, outputOffset = 0; outputOffset < recordLength; ) {
      int codesLength = 0;
      for (int shift = 0; shift == 0 || input[offset - 1] < 0; shift += 7) {
        codesLength |= (input[offset++] & Byte.MAX_VALUE) << shift;
      }
      int codesEnd = offset + codesLength;
      bitOffset = (long) codesEnd * Byte.SIZE;
      while (offset < codesEnd) {
        deferredCount = 0;
        int count = 0;
        for (; count < batchSize && offset < codesEnd; count++) {
          offset = loadPiece(offset, count);
        }
        loadDeferredEntries(entries);
        outputOffset = concatenatePieces(count, outputOffset);
        if (stopsAfterHead && SplitRecords.hasHead(output, outputOffset)) {
          return;
        }
      }
      offset = (int) Math.ceilDiv(bitOffset, Byte.SIZE);
    }
  }

  /**
   * Sets or defers piece {@code index}, which has the code at {@code offset}, and returns the
   * code's end.
   */
  private int loadPiece(int offset, int index) {
    int code = Byte.toUnsignedInt(input[offset]);
    if (code >= VariableCodes.FIRST_LONG_CODE) {
      int longMask = (code - VariableCodes.FIRST_SHORT_CODE) >> (Integer.SIZE - 1);
      int longEntry =
          (code - VariableCodes.FIRST_LONG_CODE) << Byte.SIZE
              | Byte.toUnsignedInt(input[offset + 1]);
      int shortEntry = code - VariableCodes.FIRST_SHORT_CODE + FIRST_PIECE_CODE;
      int entry = longEntry & longMask | shortEntry & ~longMask;
      deferredEntries[deferredCount++] = entry << Byte.SIZE | index;
      return offset + 1 - longMask;
    }
    if (code >= VariableCodes.FIRST_WORD_CODE) {
      loadWord(code - VariableCodes.FIRST_WORD_CODE, index);
      return offset + 1;
    }
    if (code >= VariableCodes.FIRST_NUMBER_CODE) {
      int length = code - VariableCodes.FIRST_NUMBER_CODE + VariableCodes.MIN_PACKED_LENGTH;
      long bits = readBits(length * VariableCodes.DIGIT_BITS);
      setPiece(
          index,
          Long.expand(bits, 0x0F * EACH_BYTE) | '0' * EACH_BYTE,
          Long.expand(bits >>> Long.BYTES * VariableCodes.DIGIT_BITS, 0x0F * EACH_BYTE)
              | '0' * EACH_BYTE,
          length);
      return offset + 1;
    }
    int length = code - VariableCodes.FIRST_LITERAL_CODE + 1;
    setPiece(
        index,
        (long) VH_LE_LONG.get(input, offset + 1),
        (long) VH_LE_LONG.get(input, offset + 1 + Long.BYTES),
        length);
    return offset + 1 + length;
  }

  /** A search evicts the dictionary, and only a short loop overlaps its cache misses. */
  private void loadDeferredEntries(long[] entries) {
    for (int i = 0; i < deferredCount; i++) {
      int entry = deferredEntries[i] >>> Byte.SIZE;
      int index = deferredEntries[i] & (BATCH_SIZE - 1);
      firstWords[index] = entries[2 * entry];
      secondWords[index] = entries[2 * entry + 1];
    }
  }

  private void loadWord(int lengthAndFlags, int index) {
    int letterCount =
        (lengthAndFlags >>> VariableCodes.FLAG_BITS) + VariableCodes.MIN_PACKED_LENGTH;
    int spaceCount = lengthAndFlags & VariableCodes.SPACE_FLAG;
    // A space is unpacked as the letter 0, and then loses a bit, as a capital loses another.
    long bits =
        readBits(letterCount * VariableCodes.LETTER_BITS) << spaceCount * VariableCodes.LETTER_BITS;
    int capitalBit =
        (lengthAndFlags & VariableCodes.CAPITAL_FLAG) / VariableCodes.CAPITAL_FLAG * ('a' - 'A');
    int clearedBits = spaceCount * ('`' - ' ') | capitalBit << spaceCount * Byte.SIZE;
    setPiece(
        index,
        (Long.expand(bits, 0x1F * EACH_BYTE) | '`' * EACH_BYTE) ^ clearedBits,
        Long.expand(bits >>> Long.BYTES * VariableCodes.LETTER_BITS, 0x1F * EACH_BYTE)
            | '`' * EACH_BYTE,
        spaceCount + letterCount);
  }

  /** Consumes {@code count} packed bits, at most 56, and returns them below arbitrary others. */
  private long readBits(int count) {
    long bits = (long) VH_LE_LONG.get(input, (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
    bitOffset += count;
    return bits;
  }

  private void decodeFixedCodes(long[] entries, int inputOffset) {
    int codesStart = inputOffset + Integer.BYTES;
    int codesEnd = codesStart + (int) VH_LE_INT.get(input, inputOffset);
    literalOffset = codesEnd;
    int outputOffset = 0;
    for (int offset = codesStart; offset < codesEnd; offset += BATCH_SIZE * Short.BYTES) {
      int count = Math.min(BATCH_SIZE, (codesEnd - offset) / Short.BYTES);
      loadEntries(entries, offset, count);
      loadLiterals(findLiterals(offset, count));
      outputOffset = concatenatePieces(count, outputOffset);
      if (stopsAfterHead && SplitRecords.hasHead(output, outputOffset)) {
        return;
      }
    }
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
