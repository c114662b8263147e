package com.kavra.search.model.cluster;

import com.kavra.search.model.codec.Codec;
import java.util.List;

/**
 * The changes that turn the map of {@code baseVersion} into the map of {@code version}. It is the
 * metadata group's log entry and the unit of distribution. An update from version 0 is a whole map.
 */
public record MapUpdate(long baseVersion, long version, List<MapChange> changes) {
  public static final Codec<MapUpdate> CODEC = Codec.ofRecord(MapUpdate.class);

  public MapUpdate {
    changes = List.copyOf(changes);
  }
}
