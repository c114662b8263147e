package com.kavra.search.model.mapping;

/** A type whose values are each encoded as one long in a column. */
public abstract sealed class ColumnHandler extends TypeHandler
    permits NumericHandler, GeoPointHandler {
  @Override
  boolean acceptsParameter(FieldParameter parameter) {
    return switch (parameter) {
      case DOC_VALUES, NULL_VALUE, IGNORE_MALFORMED -> true;
      default -> super.acceptsParameter(parameter);
    };
  }

  @Override
  final boolean hasColumn(FieldMapping field) {
    return true;
  }

  /** Returns whether every encoded value fits in an int. */
  public abstract boolean fitsInt();

  /** See {@link FieldMapping#encodeValue(String, boolean)}. */
  long encodeValue(FieldMapping field, String text, boolean coerces) {
    return encodeRounded(field, text);
  }

  /**
   * Encodes {@code text} at the precision of the type.
   *
   * @throws IllegalArgumentException if it is not a value of the type
   */
  abstract long encodeRounded(FieldMapping field, String text);

  /** Returns what {@code docvalue_fields} shows for {@code encoded}. */
  public abstract Object renderDocValue(FieldMapping field, long encoded, DateFormat dateFormat);

  /** Parses the {@code origin} of a decay function, or throws {@link IllegalArgumentException}. */
  public double parseDecayOrigin(FieldMapping field, String text, long nowMillis) {
    return Double.parseDouble(text);
  }

  /** Parses the {@code scale} or {@code offset} of a decay function on {@code fieldName}. */
  public double parseDecayDistance(String fieldName, String text) {
    return Double.parseDouble(text);
  }
}
