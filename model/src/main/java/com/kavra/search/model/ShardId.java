package com.kavra.search.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** Identifies a shard among the shards of all indices. An id is never reused. */
public record ShardId(int value) implements Comparable<ShardId> {
  /** Parses the output of {@link #toString}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static ShardId parse(String text) {
    return new ShardId(Integer.parseInt(text));
  }

  @Override
  public int compareTo(ShardId other) {
    return Integer.compare(value, other.value);
  }

  @JsonValue
  @Override
  public String toString() {
    return Integer.toString(value);
  }
}
