package com.kavra.search.engine.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;

/**
 * The {@code standard} analyzer for ASCII text: the word boundary rules of Unicode Standard Annex
 * 29 that apply to ASCII, then lowercasing. It produces the tokens of Lucene's {@code
 * StandardAnalyzer}, several times faster.
 */
final class AsciiStandardAnalyzer {
  private static final int MAX_TOKEN_LENGTH = 255;

  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private static final int LETTER = 1;
  private static final int DIGIT = 2;
  private static final int UNDERSCORE = 4;
  private static final int WORD_CHARACTER = LETTER | DIGIT | UNDERSCORE;

  /** Shifted left by this, LETTER or DIGIT marks punctuation that joins two such characters. */
  private static final int JOINER_SHIFT = 3;

  private static final byte[] CLASSES = createClasses();

  private AsciiStandardAnalyzer() {}

  /** Analyzes {@code text} and returns true, or returns false without a call to {@code sink}. */
  static boolean tryAnalyze(String text, TokenSink sink) {
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length != text.length() || mayHaveLongToken(bytes)) {
      return false;
    }
    convertToLowerCase(bytes);
    int position = 0;
    while (position < bytes.length) {
      int start = position;
      int letterCount = countLeadingLetters(bytes, start);
      position += letterCount;
      if (letterCount > 0 && bytes[position] == ' ') {
        sink.addToken(bytes, start, letterCount, 1);
        position++;
        continue;
      }
      int seenClasses = letterCount > 0 ? LETTER : 0;
      while (position < bytes.length) {
        int characterClass = CLASSES[bytes[position] & 0x7F];
        if ((characterClass & WORD_CHARACTER) == 0
            && (characterClass == 0 || position == start || !joinsNeighbors(bytes, position))) {
          break;
        }
        seenClasses |= characterClass;
        position++;
      }
      if ((seenClasses & (LETTER | DIGIT)) != 0) {
        sink.addToken(bytes, start, position - start, 1);
      }
      position++;
    }
    return true;
  }

  /** Adds 32 to A to Z, 8 bytes at a time. */
  private static void convertToLowerCase(byte[] bytes) {
    int offset = 0;
    for (; offset + Long.BYTES <= bytes.length; offset += Long.BYTES) {
      long word = (long) BitUtil.VH_LE_LONG.get(bytes, offset);
      BitUtil.VH_LE_LONG.set(bytes, offset, word | findBytesInRange(word, 'A', 'Z') >>> 2);
    }
    for (; offset < bytes.length; offset++) {
      bytes[offset] |= (byte) (findBytesInRange(bytes[offset], 'A', 'Z') >>> 2);
    }
  }

  /** Counts up to 16 lowercase letters with no branch on the text. Returns 0 near the end. */
  private static int countLeadingLetters(byte[] bytes, int start) {
    if (start + 2 * Long.BYTES >= bytes.length) {
      return 0;
    }
    int firstCount = countLeadingLetters((long) BitUtil.VH_LE_LONG.get(bytes, start));
    int secondCount = countLeadingLetters((long) BitUtil.VH_LE_LONG.get(bytes, start + Long.BYTES));
    return firstCount + (secondCount & -(firstCount / Long.BYTES));
  }

  private static int countLeadingLetters(long word) {
    return Long.numberOfTrailingZeros(findBytesInRange(word, 'a', 'z') ^ HIGH_BITS) / Byte.SIZE;
  }

  /** Returns the high bit of each of 8 ASCII bytes that is from {@code first} to {@code last}. */
  private static long findBytesInRange(long word, char first, char last) {
    return (word + (0x80 - first) * EACH_BYTE) & ~(word + (0x7F - last) * EACH_BYTE) & HIGH_BITS;
  }

  private static boolean joinsNeighbors(byte[] bytes, int position) {
    return position + 1 < bytes.length
        && (CLASSES[bytes[position]] >> JOINER_SHIFT
                & CLASSES[bytes[position - 1]]
                & CLASSES[bytes[position + 1]])
            != 0;
  }

  /** Returns whether a run without a space is long enough for Lucene to split it. */
  private static boolean mayHaveLongToken(byte[] bytes) {
    int runStart = 0;
    while (runStart + MAX_TOKEN_LENGTH <= bytes.length) {
      int lastSpace = runStart + MAX_TOKEN_LENGTH - 1;
      while (lastSpace >= runStart && bytes[lastSpace] != ' ') {
        lastSpace--;
      }
      if (lastSpace < runStart) {
        return true;
      }
      runStart = lastSpace + 1;
    }
    return false;
  }

  private static byte[] createClasses() {
    byte[] classes = new byte[128];
    Arrays.fill(classes, 'a', 'z' + 1, (byte) LETTER);
    Arrays.fill(classes, '0', '9' + 1, (byte) DIGIT);
    classes['_'] = UNDERSCORE;
    classes[':'] = LETTER << JOINER_SHIFT;
    classes[','] = DIGIT << JOINER_SHIFT;
    classes[';'] = DIGIT << JOINER_SHIFT;
    classes['.'] = (LETTER | DIGIT) << JOINER_SHIFT;
    classes['\''] = (LETTER | DIGIT) << JOINER_SHIFT;
    return classes;
  }
}
