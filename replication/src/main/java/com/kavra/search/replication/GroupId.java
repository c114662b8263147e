package com.kavra.search.replication;

/**
 * Identifies a replicated group in the cluster, such as {@code metadata} or {@code shard-7}. Never
 * reused for another group.
 */
public record GroupId(String name) implements Comparable<GroupId> {
  @Override
  public int compareTo(GroupId other) {
    return name.compareTo(other.name);
  }

  @Override
  public String toString() {
    return name;
  }
}
