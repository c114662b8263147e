package com.kavra.search.replication;

/**
 * The last entry of a log, committed or not. A greater position has all that a lesser one has
 * committed.
 */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The position of an empty log. */
  public static final LogPosition START = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term == other.term ? Long.compare(index, other.index) : Long.compare(term, other.term);
  }
}
