package com.kavra.search.replication.group.state;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.OneWayMessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between the replicas of a group, besides those of its log. */
public final class GroupMessages {
  /** The answer of a replica that is not open, or has not caught up since it was opened. */
  public static final long NO_INDEX = -1;

  /** Sent by a follower to its leader after each run of entries, and once a second. */
  public record ProgressReport(
      GroupId groupId,
      ElectionId election,
      long appliedIndex,
      long backlogBytes,
      boolean isBacklogStalled,
      long reachedMemoryLimitBytes,
      boolean isHardMemoryLimitReached,
      long freeHeapBytes,
      long maxHeapBytes) {}

  /**
   * Sent by a follower to the other followers with each {@link ProgressReport}. One that the
   * leader's entries do not reach then still knows what may be acknowledged.
   */
  public record AppliedPosition(GroupId groupId, LogPosition position) {}

  /**
   * Sent with each {@link ProgressReport} by a follower that has stored far more than it has
   * applied, and has the disk space to continue.
   */
  public record StoredIndex(GroupId groupId, long index) {}

  /**
   * Sent by a busy follower to its leader every few seconds: its writer's time for that much log.
   */
  public record WriterSpeed(GroupId groupId, long busyNanos, long appliedBytes) {}

  /**
   * {@code committedPosition} lets a peer without a leader apply its log up to {@code
   * minimumIndex}.
   */
  public record CheckpointRequest(
      GroupId groupId, long minimumIndex, @Nullable LogPosition committedPosition) {}

  /** A checkpoint that stays shared while the requester renews its lease. */
  public record CheckpointOffer(String fileSetName, long index) {}

  /**
   * {@code neededIndex} is the first log entry that a replica lacks after its copy of a checkpoint.
   */
  public record LogLeaseRequest(GroupId groupId, long neededIndex) {}

  /** One read barrier round between two nodes: the applied index of each listed group. */
  public static final MessageType<List<GroupId>, long[]> APPLIED_INDEXES =
      new MessageType<>(
          "group.applied_indexes",
          Lane.QUORUM,
          Codec.of(
              (writer, groupIds) -> writer.writeList(groupIds, GroupId.CODEC::write),
              reader -> reader.readList(GroupId.CODEC::read)),
          Codec.of(GroupMessages::writeIndexes, GroupMessages::readIndexes));

  /** Asks for {@link CheckpointInstaller#getBlockedIndex}, or else {@link #NO_INDEX}. */
  public static final MessageType<GroupId, Long> BLOCKED_INDEX =
      new MessageType<>(
          "group.blocked_index",
          GroupId.CODEC,
          Codec.of(BinaryWriter::writeSignedVarLong, BinaryReader::readSignedVarLong));

  public static final OneWayMessageType<ProgressReport> PROGRESS =
      new OneWayMessageType<>(
          "group.progress",
          Lane.QUORUM,
          Codec.of(
              (writer, report) -> {
                GroupId.CODEC.write(writer, report.groupId);
                report
                    .election
                    .write(writer)
                    .writeVarLong(report.appliedIndex)
                    .writeVarLong(report.backlogBytes)
                    .writeBoolean(report.isBacklogStalled)
                    .writeVarLong(report.reachedMemoryLimitBytes)
                    .writeBoolean(report.isHardMemoryLimitReached)
                    .writeVarLong(report.freeHeapBytes)
                    .writeVarLong(report.maxHeapBytes);
              },
              reader ->
                  new ProgressReport(
                      GroupId.CODEC.read(reader),
                      ElectionId.read(reader),
                      reader.readVarLong(),
                      reader.readVarLong(),
                      reader.readBoolean(),
                      reader.readVarLong(),
                      reader.readBoolean(),
                      reader.readVarLong(),
                      reader.readVarLong())));

  /** Since feature version 4. */
  public static final OneWayMessageType<AppliedPosition> APPLIED_POSITION =
      new OneWayMessageType<>(
          "group.applied_position",
          Codec.of(
              (writer, report) -> {
                GroupId.CODEC.write(writer, report.groupId);
                writer.writeVarLong(report.position.term()).writeVarLong(report.position.index());
              },
              reader ->
                  new AppliedPosition(
                      GroupId.CODEC.read(reader),
                      new LogPosition(reader.readVarLong(), reader.readVarLong()))));

  /** Since feature version 6. */
  public static final OneWayMessageType<StoredIndex> STORED_INDEX =
      new OneWayMessageType<>(
          "group.stored_index",
          Lane.QUORUM,
          Codec.of(
              (writer, report) -> {
                GroupId.CODEC.write(writer, report.groupId);
                writer.writeVarLong(report.index);
              },
              reader -> new StoredIndex(GroupId.CODEC.read(reader), reader.readVarLong())));

  /** Since feature version 6. */
  public static final OneWayMessageType<WriterSpeed> WRITER_SPEED =
      new OneWayMessageType<>("group.writer_speed", Codec.ofRecord(WriterSpeed.class));

  public static final MessageType<CheckpointRequest, CheckpointOffer> LEASE_CHECKPOINT =
      new MessageType<>(
          "group.lease_checkpoint",
          Codec.ofRecord(CheckpointRequest.class),
          Codec.ofRecord(CheckpointOffer.class));

  public static final MessageType<FileQuery, Boolean> HAS_FILES =
      MessageType.ofRecords("group.has_files", FileQuery.class, Boolean.class);

  public static final OneWayMessageType<GroupId> RENEW_CHECKPOINT_LEASE =
      new OneWayMessageType<>("group.renew_checkpoint_lease", GroupId.CODEC);

  /** Since feature version 6. */
  public static final OneWayMessageType<LogLeaseRequest> RENEW_LOG_LEASE =
      new OneWayMessageType<>("group.renew_log_lease", Codec.ofRecord(LogLeaseRequest.class));

  /** Tells a source that its leased checkpoint does not fit the sender's disk. */
  public static final OneWayMessageType<GroupId> END_CHECKPOINT_LEASE =
      new OneWayMessageType<>("group.end_checkpoint_lease", GroupId.CODEC);

  /** Tells a source that its leased checkpoint could not be read, or arrived damaged. */
  public static final OneWayMessageType<GroupId> VERIFY_CHECKPOINT =
      new OneWayMessageType<>("group.verify_checkpoint", GroupId.CODEC);

  /** Asks whether the receiver's replica stores the files that {@code command} needs. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  public record FileQuery(GroupId groupId, byte[] command) {}

  private GroupMessages() {}

  private static void writeIndexes(BinaryWriter writer, long[] indexes) {
    writer.writeVarInt(indexes.length);
    for (long index : indexes) {
      writer.writeSignedVarLong(index);
    }
  }

  private static long[] readIndexes(BinaryReader reader) {
    long[] indexes = new long[Math.min(reader.readVarInt(), reader.getRemainingBytes())];
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = reader.readSignedVarLong();
    }
    return indexes;
  }
}
