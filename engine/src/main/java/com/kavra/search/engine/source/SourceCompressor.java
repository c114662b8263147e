package com.kavra.search.engine.source;

import static com.kavra.search.engine.source.SourceDictionary.ENTRY_BYTES;
import static com.kavra.search.engine.source.SourceDictionary.MAX_PIECE_LENGTH;
import static org.apache.lucene.util.BitUtil.VH_LE_INT;
import static org.apache.lucene.util.BitUtil.VH_LE_LONG;
import static org.apache.lucene.util.BitUtil.VH_LE_SHORT;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Encodes records with one {@link SourceDictionary}. A piece is looked up in one slot, and whether
 * it was found steers no branch, because that cannot be predicted. Not thread-safe.
 */
public final class SourceCompressor {
  /** The longest input that is encoded at once, in scratch arrays of eight times its size. */
  public static final int MAX_BLOCK_BYTES = 128 << 10;

  private static final int SLOT_BITS = 15;

  /** Four for each code, so that training has to pass over few pieces whose slot is taken. */
  static final int SLOT_COUNT = 1 << SLOT_BITS;

  private static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long SECOND_MULTIPLIER = 0xC2B2AE3D27D4EB4FL;

  /** By the length of a piece, the two words that select its bytes. */
  private static final long[] MASKS = createMasks();

  private final long[] entries;

  /** An empty slot has code 0, whose entry equals no piece. */
  private final char[] codesBySlot = new char[SLOT_COUNT];

  // Each has room for a whole entry to be read or written at its end.
  private byte[] input = new byte[0];
  private byte[] codes = new byte[0];
  private byte[] literals = new byte[0];

  /** For each piece of the input: its length, above its code or 0 if it is a literal. */
  private int[] pieces = new int[0];

  private int codesLength;
  private int literalsLength;

  SourceCompressor(long[] entries) {
    this.entries = entries;
    // In the larger dictionaries of stored format version 1, the more frequent piece wins a slot.
    for (int code = entries.length / 2 - 1; code >= SourceDictionary.FIRST_PIECE_CODE; code--) {
      codesBySlot[computeSlot(entries[2 * code], entries[2 * code + 1])] = (char) code;
    }
  }

  /** Appends the number of code bytes, the codes, then the literal bytes. */
  public void compress(BytesRef sourceRecord, BytesRefBuilder output) {
    encodeBlock(sourceRecord.bytes, sourceRecord.offset, sourceRecord.length);
    int start = output.length();
    output.grow(start + Integer.BYTES);
    VH_LE_INT.set(output.bytes(), start, codesLength);
    output.setLength(start + Integer.BYTES);
    output.append(codes, 0, codesLength);
    output.append(literals, 0, literalsLength);
  }

  /**
   * Like {@link #compress}, in bounded memory. It encodes each block three times: for the number of
   * code bytes, for the codes and for the literals.
   */
  public void compressInBlocks(BytesRef sourceRecord, DataOutput output) throws IOException {
    List<BytesRef> blocks = new ArrayList<>();
    for (int start = 0; start < sourceRecord.length; start += MAX_BLOCK_BYTES) {
      blocks.add(
          new BytesRef(
              sourceRecord.bytes,
              sourceRecord.offset + start,
              Math.min(MAX_BLOCK_BYTES, sourceRecord.length - start)));
    }
    int totalCodesLength = 0;
    for (BytesRef block : blocks) {
      encodeBlock(block.bytes, block.offset, block.length);
      totalCodesLength += codesLength;
    }
    output.writeInt(totalCodesLength);
    for (BytesRef block : blocks) {
      encodeBlock(block.bytes, block.offset, block.length);
      output.writeBytes(codes, codesLength);
    }
    for (BytesRef block : blocks) {
      encodeBlock(block.bytes, block.offset, block.length);
      output.writeBytes(literals, literalsLength);
    }
  }

  private void encodeBlock(byte[] bytes, int offset, int length) {
    input = ArrayUtil.growNoCopy(input, length + ENTRY_BYTES);
    codes = ArrayUtil.growNoCopy(codes, length * Short.BYTES);
    literals = ArrayUtil.growNoCopy(literals, length + ENTRY_BYTES);
    pieces = ArrayUtil.growNoCopy(pieces, length);
    System.arraycopy(bytes, offset, input, 0, length);
    encodePieces(lookUpPieces(length));
  }

  /** Returns the slot of the piece whose dictionary entry is the two words. */
  static int computeSlot(long firstWord, long secondWord) {
    long hash = (firstWord * FIRST_MULTIPLIER + secondWord) * SECOND_MULTIPLIER;
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }

  /** Returns the number of pieces. A loop of its own, so that the lookups overlap. */
  private int lookUpPieces(int inputLength) {
    int count = 0;
    for (int start = 0; start < inputLength; ) {
      int length = SourceDictionary.measurePiece(input, start, inputLength);
      long firstMask = MASKS[2 * length];
      long secondMask = MASKS[2 * length + 1];
      long firstWord = (long) VH_LE_LONG.get(input, start) & firstMask;
      long secondWord = (long) VH_LE_LONG.get(input, start + Long.BYTES) & secondMask;
      int packedCode =
          PackedWords.packCode(firstWord, length)
              & PackedWords.computePackableMask(firstWord, secondWord, firstMask, secondMask);
      secondWord |= (long) length << (Long.SIZE - Byte.SIZE);
      int code = codesBySlot[computeSlot(firstWord, secondWord)];
      long difference = (entries[2 * code] ^ firstWord) | (entries[2 * code + 1] ^ secondWord);
      int missingMask = (int) ((difference | -difference) >> (Long.SIZE - 1));
      pieces[count++] = length << Short.SIZE | code & ~missingMask | packedCode & missingMask;
      start += length;
    }
    return count;
  }

  private void encodePieces(int pieceCount) {
    int codesEnd = 0;
    int literalsEnd = 0;
    // The length of the literal that the last code stands for, or too much to extend.
    int openLength = ENTRY_BYTES;
    for (int i = 0, start = 0; i < pieceCount; i++) {
      int length = pieces[i] >>> Short.SIZE;
      int code = (short) pieces[i];
      int packedMask = PackedWords.getPackedMask(code);
      int literalMask = ((char) code - 1) >> (Integer.SIZE - 1);
      int extensionMask = literalMask & (openLength + length - ENTRY_BYTES) >> (Integer.SIZE - 1);
      int literalLength = (openLength & extensionMask) + length;
      long firstWord = (long) VH_LE_LONG.get(input, start);
      long secondWord = (long) VH_LE_LONG.get(input, start + Long.BYTES);
      long packedLiteral = PackedWords.packLiteral(firstWord, secondWord);

      VH_LE_LONG.set(literals, literalsEnd, firstWord ^ (firstWord ^ packedLiteral) & packedMask);
      VH_LE_LONG.set(literals, literalsEnd + Long.BYTES, secondWord);
      literalsEnd += length & literalMask | PackedWords.getLiteralBytes(length) & packedMask;
      codesEnd -= Short.BYTES & extensionMask;
      VH_LE_SHORT.set(codes, codesEnd, (short) (code | literalLength & literalMask));
      codesEnd += Short.BYTES;
      openLength = literalLength | ENTRY_BYTES & ~literalMask;
      start += length;
    }
    codesLength = codesEnd;
    literalsLength = literalsEnd;
  }

  private static long[] createMasks() {
    long[] masks = new long[2 * (MAX_PIECE_LENGTH + 1)];
    for (int length = 0; length <= MAX_PIECE_LENGTH; length++) {
      for (int i = 0; i < length; i++) {
        masks[2 * length + i / Long.BYTES] |= 0xFFL << (i % Long.BYTES * Byte.SIZE);
      }
    }
    return masks;
  }
}
