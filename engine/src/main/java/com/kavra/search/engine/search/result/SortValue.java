package com.kavra.search.engine.search.result;

import com.google.common.collect.Comparators;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;

/**
 * A sort value of a hit, or the key of a bucket.
 *
 * <p>The natural order is ascending. Numbers of different types compare by value, because one field
 * can have different types in the indices of one search. Numbers precede strings, which compare by
 * code point, and {@link Missing} is last.
 */
public sealed interface SortValue extends Comparable<SortValue> {
  Codec<SortValue> CODEC = Codec.of(SortValue::write, SortValue::read);

  /** The value of a long, integer, date or boolean field, or of {@code _doc}. */
  record OfLong(long value) implements SortValue {}

  /** The value of a float field, or a score. */
  record OfFloat(float value) implements SortValue {
    /** Returns the number with the digits that a response shows. */
    public double getShownValue() {
      return Double.parseDouble(Float.toString(value));
    }
  }

  /** The value of a double or scaled_float field. */
  record OfDouble(double value) implements SortValue {}

  /** The value of a keyword field, or {@code _id}. */
  record OfString(String value) implements SortValue {}

  /** The key of a composite bucket. */
  record OfTuple(List<SortValue> values) implements SortValue {}

  /** The value of a boolean field in an {@link OfTuple}. */
  record OfBoolean(boolean value) implements SortValue {}

  /** A keyword field without a value; JSON null in a response. */
  record Missing() implements SortValue {}

  @Override
  default int compareTo(SortValue other) {
    if (this instanceof OfLong(long left) && other instanceof OfLong(long right)) {
      return Long.compare(left, right);
    }
    if (this instanceof OfString(String left) && other instanceof OfString(String right)) {
      return compareByCodePoint(left, right);
    }
    if (this instanceof OfTuple(List<SortValue> left)
        && other instanceof OfTuple(List<SortValue> right)) {
      return Comparators.<SortValue, SortValue>lexicographical(Comparator.naturalOrder())
          .compare(left, right);
    }
    int byType = Integer.compare(getTypeRank(this), getTypeRank(other));
    int order = byType != 0 ? byType : Double.compare(toDouble(), other.toDouble());
    if (order == 0 && this instanceof OfLong(long left)) {
      return compareWithRounded(left);
    }
    return order == 0 && other instanceof OfLong(long right) ? -compareWithRounded(right) : order;
  }

  /**
   * Compares {@code value} with the nearest double, which can differ beyond 2^53. The highest long
   * equals 2^63, as which a client's double shows a missing value.
   */
  private static int compareWithRounded(long value) {
    return Long.compare(value, (long) (double) value);
  }

  /**
   * Returns a long in place of a float or double from 2^53 to 2^63. It has the value's shortest
   * digits, which a client with only doubles also sends back.
   */
  default SortValue convertLargeToLong() {
    if (this instanceof OfLong) {
      return this;
    }
    double shown = this instanceof OfFloat single ? single.getShownValue() : toDouble();
    if (Math.abs(shown) >= 0x1p53 && Math.abs(shown) < 0x1p63) {
      return new OfLong(BigDecimal.valueOf(shown).longValueExact());
    }
    return Math.abs(shown) == 0x1p63 ? new OfLong((long) shown) : this;
  }

  /** Returns about how much memory the value holds. */
  default long estimateMemoryBytes() {
    if (this instanceof OfTuple(List<SortValue> values)) {
      return 48 + values.stream().mapToLong(SortValue::estimateMemoryBytes).sum();
    }
    return this instanceof OfString(String value) ? 56L + value.length() : 16;
  }

  /** Returns a number as a double, and NaN for any other value. */
  default double toDouble() {
    return switch (this) {
      case OfLong(long value) -> (double) value;
      case OfFloat(float value) -> value;
      case OfDouble(double value) -> value;
      case OfBoolean(boolean value) -> value ? 1 : 0;
      case OfString _, Missing _, OfTuple _ -> Double.NaN;
    };
  }

  /** Compares as the UTF-8 bytes compare, which is the order of terms in the index. */
  static int compareByCodePoint(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int i = 0; i < commonLength; i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  private static int getTypeRank(SortValue value) {
    return value instanceof Missing ? 2 : value instanceof OfString ? 1 : 0;
  }

  private static void write(BinaryWriter writer, SortValue sortValue) {
    switch (sortValue) {
      case OfLong(long value) -> writer.writeByte(0).writeSignedVarLong(value);
      case OfFloat(float value) -> writer.writeByte(1).writeFloat(value);
      case OfDouble(double value) -> writer.writeByte(2).writeDouble(value);
      case OfString(String value) -> writer.writeByte(3).writeString(value);
      case Missing _ -> writer.writeByte(4);
      case OfTuple(List<SortValue> values) ->
          writer.writeByte(5).writeList(values, SortValue::write);
      case OfBoolean(boolean value) -> writer.writeByte(6).writeBoolean(value);
    }
  }

  private static SortValue read(BinaryReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> new OfLong(reader.readSignedVarLong());
      case 1 -> new OfFloat(reader.readFloat());
      case 2 -> new OfDouble(reader.readDouble());
      case 3 -> new OfString(reader.readString());
      case 4 -> new Missing();
      case 5 -> new OfTuple(reader.readList(SortValue::read));
      case 6 -> new OfBoolean(reader.readBoolean());
      default -> throw new IllegalArgumentException("unknown sort value tag " + tag);
    };
  }
}
