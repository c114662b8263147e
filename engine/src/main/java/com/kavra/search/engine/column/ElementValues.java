package com.kavra.search.engine.column;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a nested field in the column of its document: a list of words that pair each
 * value with the index of its element, in the order of the elements. A value of over 44 bits
 * follows in a word of its own.
 */
public final class ElementValues {
  /**
   * Holds a flag for a following word, and any index below {@code
   * DocumentParser.MAX_ELEMENT_COUNT}.
   */
  private static final int HEADER_BITS = 20;

  private static final int LENGTH_BITS = 16;

  /** Receives the values of one element. */
  public interface Visitor {
    /** The first {@code valueCount} of {@code values} ascend, and are valid during the call. */
    void visitElement(int element, long[] values, int valueCount);
  }

  /** Receives one value, and the index of its element in the document. */
  interface ValueVisitor {
    void visitValue(int element, long value);
  }

  private ElementValues() {}

  /** Decodes the {@code words} of one document in their order. */
  static void visitValues(long[] words, ValueVisitor visitor) {
    for (int index = 0; index < words.length; ) {
      long word = words[index++];
      visitor.visitValue(getElement(word), (word & 1) == 0 ? word >> HEADER_BITS : words[index++]);
    }
  }

  public static void appendValue(LongList words, int element, long value) {
    long header = (long) element << 1;
    if ((value << HEADER_BITS) >> HEADER_BITS == value) {
      words.add((value << HEADER_BITS) | header);
    } else {
      words.add(header | 1);
      words.add(value);
    }
  }

  /** Decodes the {@code words} of one document, and overwrites them. */
  public static void visitElements(long[] words, Visitor visitor) {
    for (int index = 0; index < words.length; ) {
      int element = getElement(words[index]);
      int valueCount = 0;
      while (index < words.length && getElement(words[index]) == element) {
        long word = words[index++];
        words[valueCount++] = (word & 1) == 0 ? word >> HEADER_BITS : words[index++];
      }
      Arrays.sort(words, 0, valueCount);
      visitor.visitElement(element, words, valueCount);
    }
  }

  /**
   * Returns the {@code words} of one document with {@code encoder} applied to each value.
   * Overwrites them.
   */
  static long[] reencodeValues(long[] words, LongUnaryOperator encoder) {
    LongList result = new LongArrayList();
    visitElements(
        words,
        (element, values, valueCount) -> {
          for (int i = 0; i < valueCount; i++) {
            appendValue(result, element, encoder.applyAsLong(values[i]));
          }
        });
    return result.toLongArray();
  }

  /**
   * Returns the value that a text field stores for an element, whose positions are below {@code
   * positionLimit}.
   */
  public static long encodeText(int positionLimit, int tokenCount) {
    return ((long) positionLimit << LENGTH_BITS) | tokenCount;
  }

  /**
   * Returns the element that has a token at {@code position}, in the document that starts at {@code
   * firstElement}.
   *
   * @param texts the {@link #encodeText} values by element; null for a keyword field
   * @param previousElement that of the previous occurrence of the token's term, or -1
   */
  public static int findElement(
      @Nullable NumericColumn texts, int firstElement, int previousElement, int position) {
    if (texts == null) {
      return firstElement + position;
    }
    // The position limit of an absent value is 0.
    int element = Math.max(firstElement, previousElement);
    while (position >= getPositionLimit(texts.get(element))) {
      element++;
    }
    return element;
  }

  public static int getPositionLimit(long textValue) {
    return (int) (textValue >>> LENGTH_BITS);
  }

  public static int getTokenCount(long textValue) {
    return (int) textValue & ((1 << LENGTH_BITS) - 1);
  }

  private static int getElement(long word) {
    return ((int) word & ((1 << HEADER_BITS) - 1)) >>> 1;
  }
}
