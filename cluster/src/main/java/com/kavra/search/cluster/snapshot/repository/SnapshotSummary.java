package com.kavra.search.cluster.snapshot.repository;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.kavra.search.model.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a listing shows of a snapshot.
 *
 * @param metadata the client's own JSON object, if it gave one
 */
public record SnapshotSummary(
    String name,
    String id,
    List<String> indexNames,
    int shardCount,
    long startEpochMillis,
    long endEpochMillis,
    @Nullable String metadata) {
  static final Codec<SnapshotSummary> CODEC = Codec.ofRecord(SnapshotSummary.class);

  static SnapshotSummary createDamaged(String id) {
    return new SnapshotSummary(id, id, List.of(), 0, 0, 0, null);
  }

  /** Returns whether the stored summary is unreadable, so that only the id is known. */
  @JsonIgnore
  public boolean isDamaged() {
    return name.equals(id);
  }
}
