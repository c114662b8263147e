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

  /** Returns the name used in mappings. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
