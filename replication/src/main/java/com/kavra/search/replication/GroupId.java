package com.kavra.search.replication;

import com.kavra.search.model.codec.Codec;

/**
 * Identifies a replicated group in the cluster, such as {@code metadata} or {@code shard-7}. Never
 * reused for another group.
 */
public record GroupId(String name) implements Comparable<GroupId> {
  public static final Codec<GroupId> CODEC =
      Codec.of(
          (writer, id) -> writer.writeString(id.name), reader -> new GroupId(reader.readString()));

  @Override
  public int compareTo(GroupId other) {
    return name.compareTo(other.name);
  }

  @Override
  public String toString() {
    return name;
  }
}
