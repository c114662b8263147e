package com.kavra.search.model.mapping;

import java.util.Locale;

/** The type of a mapped field. */
public enum FieldType {
  TEXT,
  KEYWORD,
  LONG,
  INTEGER,
  SHORT,
  BYTE,
  DOUBLE,
  FLOAT,
  SCALED_FLOAT,
  BOOLEAN,
  DATE;

  /** Returns whether values are encoded as longs: numbers, booleans and dates. */
  public boolean isNumeric() {
    return this != TEXT && this != KEYWORD;
  }

  public boolean isIntegral() {
    return this == LONG || this == INTEGER || this == SHORT || this == BYTE;
  }

  /**
   * Returns whether a long or float field would store the number {@code text} without its fraction.
   */
  public boolean dropsFraction(String text) {
    return NumericEncoding.dropsFraction(this, text);
  }

  /** Returns the name used in mappings. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
