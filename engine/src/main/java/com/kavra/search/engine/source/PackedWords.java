package com.kavra.search.engine.source;

/**
 * The encoding of a piece that is not in the dictionary and consists of a space and 2 to 14 ASCII
 * letters, all but the first in lower case. Its code has the highest bit, the piece's length (4
 * bits) and the first two letters (11). The other letters take 5 bits each in the literal bytes.
 *
 * <p>A piece is given as two little-endian words. No method has a branch.
 */
final class PackedWords {
  private static final int CODE_FLAG = 1 << (Short.SIZE - 1);
  private static final int CODE_LETTER_BITS = 11;
  private static final int CODE_LETTER_MASK = (1 << CODE_LETTER_BITS) - 1;
  private static final int LETTER_BITS = 5;

  /** The space and the two letters that the code holds. */
  private static final int MIN_LENGTH = 3;

  private static final long MIN_LENGTH_MASK = (1L << MIN_LENGTH * Byte.SIZE) - 1;
  private static final int FIRST_WORD_LITERAL_BITS = (Long.BYTES - MIN_LENGTH) * LETTER_BITS;

  // The bits of each word that vary, and the value of the others.
  private static final long FIRST_VARYING_BITS = 0x1F1F1F1F1F1F3F00L;
  private static final long FIRST_FIXED_BITS = 0x6060606060604020L;
  private static final long SECOND_VARYING_BITS = 0x1F1F1F1F1F1F1F1FL;
  private static final long SECOND_FIXED_BITS = 0x6060606060606060L;

  private PackedWords() {}

  /** Returns -1 if the piece whose bytes the two masks select can be packed, else 0. */
  static int computePackableMask(long firstWord, long secondWord, long firstMask, long secondMask) {
    long difference =
        (firstWord & ~FIRST_VARYING_BITS ^ FIRST_FIXED_BITS & (firstMask | MIN_LENGTH_MASK))
            | (secondWord & ~SECOND_VARYING_BITS ^ SECOND_FIXED_BITS & secondMask);
    return ~(int) ((difference | -difference) >> (Long.SIZE - 1));
  }

  static int packCode(long firstWord, int length) {
    int letters = (int) Long.compress(firstWord, FIRST_VARYING_BITS) & CODE_LETTER_MASK;
    return CODE_FLAG | length << CODE_LETTER_BITS | letters;
  }

  static long packLiteral(long firstWord, long secondWord) {
    return Long.compress(firstWord, FIRST_VARYING_BITS) >>> CODE_LETTER_BITS
        | Long.compress(secondWord, SECOND_VARYING_BITS) << FIRST_WORD_LITERAL_BITS;
  }

  /** Returns the literal bytes of a piece of {@code length}. */
  static int getLiteralBytes(int length) {
    return ((length - MIN_LENGTH) * LETTER_BITS + Byte.SIZE - 1) >> 3;
  }

  /** Returns -1 if the sign-extended {@code code} is that of a packed piece, else 0. */
  static int getPackedMask(int code) {
    return code >> (Integer.SIZE - 1);
  }

  static int getLength(int code) {
    return code >>> CODE_LETTER_BITS & SourceDictionary.MAX_PIECE_LENGTH;
  }

  /** The bytes after the end of the piece are unspecified, in both words. */
  static long unpackFirstWord(int code, long literal) {
    long letters = literal << CODE_LETTER_BITS | code & CODE_LETTER_MASK;
    return Long.expand(letters, FIRST_VARYING_BITS) | FIRST_FIXED_BITS;
  }

  static long unpackSecondWord(long literal) {
    return Long.expand(literal >>> FIRST_WORD_LITERAL_BITS, SECOND_VARYING_BITS)
        | SECOND_FIXED_BITS;
  }
}
