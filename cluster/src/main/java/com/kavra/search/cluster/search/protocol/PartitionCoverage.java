package com.kavra.search.cluster.search.protocol;

import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which partitions of a {@link ShardTarget} a reply covers. It lists the exceptions: a requested
 * partition that has no report was read and needs no follow-up.
 *
 * @param failure why the replica read none of the partitions, or null
 */
public record PartitionCoverage(@Nullable String failure, List<Report> reports) {
  /** Every requested partition was read. */
  public static final PartitionCoverage COMPLETE = new PartitionCoverage(null, List.of());

  private static final Codec<Report> REPORT_CODEC = Codec.ofRecord(Report.class);

  static final Codec<PartitionCoverage> CODEC =
      Codec.of(
          (writer, cover) ->
              writer
                  .writeNullable(cover.failure, BinaryWriter::writeString)
                  .writeList(cover.reports, REPORT_CODEC::write),
          reader ->
              new PartitionCoverage(
                  reader.readNullable(input -> input.readString()),
                  reader.readList(REPORT_CODEC::read)));

  /**
   * The state, in the snapshot that was read, of a partition that needs a follow-up.
   *
   * @param covered true if the partition was read but is sealed, and the coordinator does not know
   *     the next generation; false if the partition must be read elsewhere
   */
  public record Report(PartitionId partition, boolean covered, PartitionState state) {}

  public static PartitionCoverage createFailed(String failure) {
    return new PartitionCoverage(failure, List.of());
  }

  /** Returns those of the {@code requested} partitions that need not be read elsewhere. */
  public PartitionSet selectCovered(PartitionSet requested) {
    if (reports.isEmpty()) {
      return requested;
    }
    Set<PartitionId> covered = new HashSet<>(requested.toList());
    reports.stream()
        .filter(report -> !report.covered())
        .map(Report::partition)
        .forEach(covered::remove);
    return PartitionSet.copyOf(covered);
  }

  public boolean isComplete() {
    return failure == null && reports.isEmpty();
  }
}
