package com.kavra.search.model.mapping;

/** An inclusive range of encoded field values. */
public record EncodedRange(long min, long max) {
  public static final EncodedRange EMPTY = new EncodedRange(0, -1);

  public boolean isEmpty() {
    return min > max;
  }

  public boolean contains(long encoded) {
    return encoded >= min && encoded <= max;
  }
}
