package com.kavra.search.model.document;

import java.nio.charset.StandardCharsets;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a JSON array of numbers for {@link FlatDocumentScanner}, with the floats that the JSON
 * parser gives. Used once.
 */
final class VectorScanner {
  /** More digits could overflow a long. */
  private static final int MAX_DIGIT_COUNT = 18;

  private static final int MAX_EXPONENT_DIGIT_COUNT = 2;

  /** The powers of ten that a double holds exactly. */
  private static final double[] POWERS_OF_TEN =
      DoubleStream.iterate(1, power -> power * 10).limit(23).toArray();

  /** The bits of a double's significand that a float lacks. */
  private static final int EXTRA_BIT_COUNT = 29;

  /** Two roundings move a quotient by fewer units in the last place than this. */
  private static final int MAX_ERROR_ULPS = 4;

  private final byte[] json;
  private int position;
  private long digits;

  /** {@code position} is that of the opening bracket. */
  VectorScanner(byte[] json, int position) {
    this.json = json;
    this.position = position;
  }

  /** Returns the position after the closing bracket of a vector that was read. */
  int getPosition() {
    return position;
  }

  /** Returns null unless the array has exactly {@code dimension} finite numbers of a usual form. */
  float @Nullable [] scanVector(int dimension) {
    float[] values = new float[dimension];
    position++;
    for (int i = 0; i < dimension; i++) {
      values[i] = scanNumber();
      if (!Float.isFinite(values[i]) || peekByte() != (i == dimension - 1 ? ']' : ',')) {
        return null;
      }
      position++;
      position += i < dimension - 1 && peekByte() == ' ' ? 1 : 0;
    }
    return values;
  }

  /** Returns NaN for anything but a number. */
  private float scanNumber() {
    int start = position;
    int signBit = peekByte() == '-' ? 1 : 0;
    position += signBit;
    boolean startsWithZero = peekByte() == '0';
    digits = 0;
    int digitCount = scanDigits();
    if (digitCount == 0 || (startsWithZero && digitCount > 1)) {
      return Float.NaN;
    }
    int integerEnd = position;
    int exponent = 0;
    if (peekByte() == '.') {
      position++;
      exponent = -scanDigits();
      if (exponent == 0) {
        return Float.NaN;
      }
    }
    long significand = digits;
    boolean isLong =
        digitCount - exponent > MAX_DIGIT_COUNT && countSignificantDigits(start) > MAX_DIGIT_COUNT;
    if ((peekByte() | ' ') == 'e') {
      position++;
      int sign = peekByte() == '-' ? -1 : 1;
      position += sign < 0 || peekByte() == '+' ? 1 : 0;
      digits = 0;
      int exponentDigitCount = scanDigits();
      if (exponentDigitCount == 0 || exponentDigitCount > MAX_EXPONENT_DIGIT_COUNT) {
        return Float.NaN;
      }
      exponent += sign * (int) digits;
    }
    if (position - start > FlatDocumentScanner.MAX_NUMBER_LENGTH) {
      return Float.NaN;
    }
    if (position == integerEnd) {
      // An integer has no negative zero.
      return isLong ? Float.NaN : (float) (signBit == 0 ? significand : -significand);
    }
    float magnitude = isLong ? Float.NaN : scaleDecimal(significand, exponent);
    return Float.isNaN(magnitude)
        ? Float.parseFloat(new String(json, start, position - start, StandardCharsets.ISO_8859_1))
        : Float.intBitsToFloat(Float.floatToRawIntBits(magnitude) | signBit << (Integer.SIZE - 1));
  }

  /** Returns the nearest float, or NaN if the rounding of a double could have changed that. */
  private static float scaleDecimal(long significand, int exponent) {
    if (Math.abs(exponent) >= POWERS_OF_TEN.length) {
      return Float.NaN;
    }
    double value =
        exponent < 0
            ? (double) significand / POWERS_OF_TEN[-exponent]
            : (double) significand * POWERS_OF_TEN[exponent];
    long extraBits = Double.doubleToRawLongBits(value) & ((1L << EXTRA_BIT_COUNT) - 1);
    return Math.abs(extraBits - (1L << (EXTRA_BIT_COUNT - 1))) <= MAX_ERROR_ULPS
        ? Float.NaN
        : (float) value;
  }

  /** Returns at least the digits from {@code start} to the position, without leading zeros. */
  private int countSignificantDigits(int start) {
    int first = start;
    while (first < position && json[first] <= '0') {
      first++;
    }
    return position - first;
  }

  /** Appends the digits at the position to {@link #digits}, and returns their number. */
  private int scanDigits() {
    int start = position;
    int end = start;
    long value = digits;
    for (; end < json.length && (char) (json[end] - '0') <= 9; end++) {
      value = 10 * value + json[end] - '0';
    }
    digits = value;
    position = end;
    return end - start;
  }

  private int peekByte() {
    return position < json.length ? json[position] : 0;
  }
}
