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
  DATE,
  GEO_POINT;

  /** How a leaf stores the values of a type. */
  public enum StorageKind {
    /** In postings. */
    TERMS,
    /** In a column, as longs in the order of the values. */
    NUMBERS,
    /** In a column, as longs that have no order. */
    POINTS
  }

  public StorageKind getStorageKind() {
    return switch (this) {
      case TEXT, KEYWORD -> StorageKind.TERMS;
      case LONG, INTEGER, SHORT, BYTE, DOUBLE, FLOAT, SCALED_FLOAT, BOOLEAN, DATE ->
          StorageKind.NUMBERS;
      case GEO_POINT -> StorageKind.POINTS;
    };
  }

  public boolean hasTerms() {
    return getStorageKind() == StorageKind.TERMS;
  }

  public boolean hasColumn() {
    return !hasTerms();
  }

  /** Returns whether values are numbers, booleans or dates. */
  public boolean isNumeric() {
    return getStorageKind() == StorageKind.NUMBERS;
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
