package com.kavra.search.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * Identifies one data directory's membership of the cluster. A node that loses its disk keeps its
 * name and address, but returns with a new id.
 */
public record NodeId(long value) implements Comparable<NodeId> {
  /** Returns a new random id. */
  public static NodeId generate(RandomGenerator random) {
    return new NodeId(random.nextLong());
  }

  /** Parses the output of {@link #toString}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static NodeId parse(String text) {
    return new NodeId(HexFormat.fromHexDigitsToLong(text));
  }

  @Override
  public int compareTo(NodeId other) {
    return Long.compareUnsigned(value, other.value);
  }

  @JsonValue
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value);
  }
}
