package com.kavra.search.model.script;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;

/** An operation on each lane of two registers. One with a single operand ignores {@code right}. */
interface SimdKernel {
  SimdKernel AND =
      (left, right, output, count) -> {
        for (int i = 0; i < count; i++) {
          output[i] = left[i] & right[i];
        }
      };
  SimdKernel AND_NOT =
      (left, right, output, count) -> {
        for (int i = 0; i < count; i++) {
          output[i] = left[i] & ~right[i];
        }
      };
  SimdKernel OR =
      (left, right, output, count) -> {
        for (int i = 0; i < count; i++) {
          output[i] = left[i] | right[i];
        }
      };
  SimdKernel ADD_LONGS =
      (left, right, output, count) -> {
        for (int i = 0; i < count; i++) {
          output[i] = left[i] + right[i];
        }
      };
  SimdKernel SUBTRACT_LONGS =
      (left, right, output, count) -> {
        for (int i = 0; i < count; i++) {
          output[i] = left[i] - right[i];
        }
      };
  SimdKernel MULTIPLY_LONGS =
      (left, right, output, count) -> {
        for (int i = 0; i < count; i++) {
          output[i] = left[i] * right[i];
        }
      };
  SimdKernel EQUAL_LONGS =
      (left, right, output, count) -> {
        for (int i = 0; i < count; i++) {
          output[i] = ~((left[i] - right[i]) | (right[i] - left[i])) >> (Long.SIZE - 1);
        }
      };
  SimdKernel ADD_DOUBLES =
      (left, right, output, count) -> {
        for (int i = 0; i < count; i++) {
          output[i] = doubleToRawLongBits(longBitsToDouble(left[i]) + longBitsToDouble(right[i]));
        }
      };
  SimdKernel SUBTRACT_DOUBLES =
      (left, right, output, count) -> {
        for (int i = 0; i < count; i++) {
          output[i] = doubleToRawLongBits(longBitsToDouble(left[i]) - longBitsToDouble(right[i]));
        }
      };
  SimdKernel MULTIPLY_DOUBLES =
      (left, right, output, count) -> {
        for (int i = 0; i < count; i++) {
          output[i] = doubleToRawLongBits(longBitsToDouble(left[i]) * longBitsToDouble(right[i]));
        }
      };
  SimdKernel DIVIDE_DOUBLES =
      (left, right, output, count) -> {
        for (int i = 0; i < count; i++) {
          output[i] = doubleToRawLongBits(longBitsToDouble(left[i]) / longBitsToDouble(right[i]));
        }
      };
  SimdKernel LONG_TO_DOUBLE =
      (left, _, output, count) -> {
        for (int i = 0; i < count; i++) {
          output[i] = doubleToRawLongBits((double) left[i]);
        }
      };

  void computeLanes(long[] left, long[] right, long[] output, int count);

  /**
   * Returns a kernel with a virtual call for each lane. The constants above compile to SIMD loops.
   */
  static SimdKernel fromOperator(LongBinaryOperator operator) {
    return (left, right, output, count) -> {
      for (int i = 0; i < count; i++) {
        output[i] = operator.applyAsLong(left[i], right[i]);
      }
    };
  }

  static SimdKernel fromDoubleOperator(DoubleBinaryOperator operator) {
    return (left, right, output, count) -> {
      for (int i = 0; i < count; i++) {
        output[i] =
            doubleToRawLongBits(
                operator.applyAsDouble(longBitsToDouble(left[i]), longBitsToDouble(right[i])));
      }
    };
  }
}
