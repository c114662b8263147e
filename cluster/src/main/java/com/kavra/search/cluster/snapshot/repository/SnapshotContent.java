package com.kavra.search.cluster.snapshot.repository;

import com.google.common.collect.Comparators;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Codec;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The indices of a snapshot, and the files that hold them. */
public record SnapshotContent(List<StoredIndex> indices) {
  static final Codec<SnapshotContent> CODEC = Codec.ofRecord(SnapshotContent.class);

  /**
   * Each partition of the index is among the {@code partitions} of exactly one of {@code shards}.
   */
  public record StoredIndex(IndexMetadata definition, List<StoredShard> shards) {}

  /**
   * A checkpoint of one shard.
   *
   * @param droppedPartitions those that the checkpoint also holds, and that a restore must not use
   */
  public record StoredShard(
      List<PartitionId> partitions, List<PartitionId> droppedPartitions, List<StoredFile> files) {}

  public Optional<StoredIndex> findIndex(String name) {
    return indices.stream().filter(index -> index.definition().name().equals(name)).findFirst();
  }

  public Stream<StoredFile> streamFiles() {
    return indices.stream()
        .flatMap(index -> index.shards().stream())
        .flatMap(shard -> shard.files().stream());
  }

  /** Returns the version that a release needs to read every index. */
  FeatureVersion computeFeatureVersion() {
    return indices.stream()
        .map(index -> index.definition().schema().featureVersion())
        .reduce(FeatureVersion.IMPLICIT, Comparators::max);
  }
}
