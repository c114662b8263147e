package com.kavra.search.engine.search.sort;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.mapping.DateFormat;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.search.SortKey;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sorts by a numeric, date or boolean field. As in OpenSearch, a document without a value sorts and
 * is shown as the highest or lowest value of the field's type.
 */
public final class NumericSortColumn implements FieldSortColumn {
  private final FieldMapping field;
  private final boolean usesMaximum;
  private final long inversion;
  private final long missingValue;
  private final boolean hasMixedTypes;

  /**
   * @param hasMixedTypes whether the field has integers, or is a float, in only some indices of the
   *     search. A value beyond 2^53 is then shown as a long, so that every index reads a cursor as
   *     the same number.
   */
  NumericSortColumn(FieldMapping field, SortKey.Field key, boolean hasMixedTypes) {
    this.hasMixedTypes = hasMixedTypes;
    this.field = field;
    this.usesMaximum = key.mode() == SortKey.Mode.MAX;
    this.inversion = key.descending() ? -1 : 0;
    boolean isMissingHighest = key.missingFirst() == key.descending();
    if (key.missingValue() != null) {
      String text = key.missingValue().asText();
      // An integer is the sort value itself, whatever the field's range or date format is.
      Long integer = field.type().isDecimal() ? null : Longs.tryParse(text);
      missingValue = integer != null ? integer : field.encodeValue(text);
    } else {
      missingValue = field.getNumericHandler().getMissingSortValue(isMissingHighest);
    }
  }

  public String getFieldName() {
    return field.name();
  }

  public boolean isDescending() {
    return inversion != 0;
  }

  /** Converts an encoded value to its key. It is its own inverse. */
  public long toKey(long encodedValue) {
    return encodedValue ^ inversion;
  }

  /** Returns the key of a document without a value. */
  public long getMissingKey() {
    return toKey(missingValue);
  }

  @Override
  public FieldReader openFieldReader(LeafContext context) {
    return new ColumnReader(context.getLeaf().getColumn(field.name()));
  }

  DateFormat getDateFormat() {
    return field.getDateFormat();
  }

  boolean isDate() {
    return field.type() == FieldType.DATE;
  }

  @Override
  public SortValue parseValue(@Nullable Scalar value) {
    checkArgument(value != null, "expected a value of type %s", field.type());
    Long integer = hasMixedTypes && !isDate() ? Longs.tryParse(value.asText()) : null;
    return integer != null ? new SortValue.OfLong(integer) : convertLargeValue(parseForType(value));
  }

  private SortValue parseForType(Scalar value) {
    String text = value.asText();
    return switch (field.type()) {
      // The value may come from an index in which the field is more precise, so it is not rounded.
      case FLOAT -> {
        double number = Double.parseDouble(text);
        SortValue.OfFloat rounded = new SortValue.OfFloat(Float.parseFloat(text));
        yield rounded.getShownValue() == number || (!hasMixedTypes && rounded.value() == number)
            ? rounded
            : new SortValue.OfDouble(number);
      }
      case LONG, INTEGER, SHORT, BYTE -> {
        Long integer = Longs.tryParse(text);
        yield integer != null
            ? new SortValue.OfLong(integer)
            : new SortValue.OfDouble(Double.parseDouble(text));
      }
      case DOUBLE, SCALED_FLOAT -> new SortValue.OfDouble(Double.parseDouble(text));
      default ->
          switch (value) {
            case Scalar.Integral(long number) -> new SortValue.OfLong(number);
            case Scalar.Decimal(double number, _) -> new SortValue.OfDouble(number);
            case Scalar.Text _ when text.endsWith("Infinity") ->
                new SortValue.OfDouble(Double.parseDouble(text));
            default -> new SortValue.OfLong(field.encodeValue(text));
          };
    };
  }

  @Override
  public long computeKeyBound(SortValue value) {
    long encoded = toEncodedValue(value);
    long key = toKey(encoded);
    // A scaled_float can decode neighbouring values to one double.
    boolean isExact =
        decodeValue(encoded).equals(value) && !decodeValue(toKey(key + 1)).equals(value);
    return isExact ? key : Long.MAX_VALUE;
  }

  private long toEncodedValue(SortValue value) {
    if (value instanceof SortValue.OfLong(long integer)
        && decodeValue(0) instanceof SortValue.OfLong) {
      return integer;
    }
    double number = value.toDouble();
    if (!Double.isFinite(number)) {
      return number < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return field.getNumericHandler().encodeNearest(field, number);
  }

  private SortValue decodeValue(long encoded) {
    double number =
        encoded == Long.MAX_VALUE || encoded == Long.MIN_VALUE
            ? Math.copySign(Double.POSITIVE_INFINITY, (double) encoded)
            : field.decodeValue(encoded);
    return switch (field.type()) {
      case FLOAT -> convertLargeValue(new SortValue.OfFloat((float) number));
      case DOUBLE, SCALED_FLOAT -> convertLargeValue(new SortValue.OfDouble(number));
      default -> new SortValue.OfLong(encoded);
    };
  }

  private SortValue convertLargeValue(SortValue value) {
    return hasMixedTypes ? value.convertLargeToLong() : value;
  }

  private final class ColumnReader implements FieldReader {
    private final @Nullable NumericColumn column;

    ColumnReader(@Nullable NumericColumn column) {
      this.column = column;
    }

    @Override
    public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
      if (column == null) {
        Arrays.fill(keys, 0, count, missingValue ^ inversion);
        return;
      }
      column.gather(documents, count, keys);
      for (int i = 0; i < count; i++) {
        keys[i] =
            (keys[i] == NumericColumn.ABSENT ? selectValue(documents[i]) : keys[i]) ^ inversion;
      }
    }

    @Override
    public SortValue getValue(int document, float score) {
      return decodeValue(selectValue(document));
    }

    @Override
    public long encodeValue(SortValue value) {
      return toKey(toEncodedValue(value));
    }

    @Override
    public void addValues(int document, LongList values) {
      for (int i = 0; column != null && i < column.getValueCount(document); i++) {
        values.add(column.getValue(document, i));
      }
    }

    @Override
    public long toKey(long value) {
      return NumericSortColumn.this.toKey(value);
    }

    @Override
    public long getMissingKey() {
      return toKey(missingValue);
    }

    @Override
    public SortValue decodeKey(long key) {
      return decodeValue(toKey(key));
    }

    private long selectValue(int document) {
      int valueCount = column == null ? 0 : column.getValueCount(document);
      return column == null || valueCount == 0
          ? missingValue
          : column.getValue(document, usesMaximum ? valueCount - 1 : 0);
    }
  }
}
