package com.kavra.search.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** Identifies an index for its whole life. An index re-created under one name has a new id. */
public record IndexId(long value) implements Comparable<IndexId> {
  /** Returns a new random id. */
  public static IndexId generate(RandomGenerator random) {
    return new IndexId(random.nextLong());
  }

  /** Parses the output of {@link #toString}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static IndexId parse(String text) {
    return new IndexId(HexFormat.fromHexDigitsToLong(text));
  }

  @Override
  public int compareTo(IndexId other) {
    return Long.compareUnsigned(value, other.value);
  }

  @JsonValue
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value);
  }
}
