package com.kavra.search.cluster.shard.protocol;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Iterables;
import com.kavra.search.cluster.shard.ownership.AssignedPartition;
import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.engine.UnindexedFieldState;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log record that is not a client write. Every command is idempotent, so a sender repeats it
 * after any failure, and a late duplicate changes nothing.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ShardCommand {
  Codec<ShardCommand> CODEC = Codec.ofRecord(ShardCommand.class);

  /** Returns the commands that this one combines, or else itself. */
  default List<? extends ShardCommand> listSteps() {
    return switch (this) {
      case SourceSteps combined -> combined.steps();
      case TargetSteps combined -> combined.steps();
      default -> List.of(this);
    };
  }

  /** Adopts {@code schema}, unless the shard has its epoch or a later one. */
  record ChangeSchema(IndexSchema schema) implements ShardCommand {}

  /**
   * Makes the shard refuse all later reads and writes.
   *
   * @param maxEpoch since feature version 5; unless it is 0, a shard with a later schema epoch
   *     ignores the command, because the deletion was reverted
   */
  record DeleteIndex(
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long maxEpoch)
      implements ShardCommand {
    public DeleteIndex() {
      this(0);
    }

    /** Returns the deletion of an index whose published schema is {@code schema}. */
    public static DeleteIndex forSchema(IndexSchema schema) {
      return new DeleteIndex(
          schema.featureVersion().isAtLeast(FeatureVersion.V5) ? schema.epoch() : 0);
    }
  }

  /**
   * Creates those of {@code partitions} that the log has never named, empty and unsealed.
   *
   * @param mapLineage how many recoveries of the map may have lost earlier partitions with these
   *     ids. Entries before version 3 lack it.
   */
  record CreatePartitions(
      List<PartitionId> partitions, @JsonSetter(nulls = Nulls.AS_EMPTY) long mapLineage)
      implements ShardCommand {
    public CreatePartitions(List<PartitionId> partitions) {
      this(partitions, 0);
    }
  }

  /** Seals the owned partitions of {@code groups}. Results in {@link CommandResult.Covered}. */
  record Seal(List<SealGroup> groups) implements ShardCommand {}

  /** Partitions to seal whose successors in the next generation are on one shard. */
  record SealGroup(List<PartitionId> partitions, ShardLocation nextGeneration) {}

  /**
   * Retires those partitions that are sealed and empty. Results in {@link CommandResult.Covered}.
   */
  record Retire(List<PartitionId> partitions) implements ShardCommand {}

  /** Registers a write session (I3). Results in {@link CommandResult.SessionOpened}. */
  record OpenSession() implements ShardCommand {}

  /**
   * Admits the writes of {@code attempt} of a job, and refuses those of earlier ones. Results in
   * {@link CommandResult.JobOpened}. Needs feature version 4.
   */
  record OpenJob(long jobId, long attempt) implements ShardCommand {}

  /** Ends the write sessions that no entry after {@code logIndex} has used. */
  record ExpireSessions(long logIndex) implements ShardCommand {}

  /**
   * Removes tombstones older than {@code limitMillis} from the partitions that are not moving. Only
   * entries of format versions 1 and 2 hold it.
   */
  record ExpireTombstones(long limitMillis) implements ShardCommand {}

  /**
   * Removes the tombstones below each of {@code limits} whose partition is not moving.
   *
   * @param retainedSinceMillis unless null, deletes with an external version from this time on keep
   *     their tombstones; needs feature version 6
   */
  record ExpireTombstonesBelow(
      List<SequenceNumberLimit> limits,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long retainedSinceMillis)
      implements ShardCommand {}

  /** An exclusive upper bound on the {@code _seq_no} values of a partition. */
  record SequenceNumberLimit(PartitionId partition, long sequenceNumber) {}

  /**
   * Fills a new shard from a checkpoint that a majority has staged as {@code export}. Only the
   * first such record takes effect.
   *
   * @param schema at least as new as that of the checkpoint
   * @param droppedPartitions those in the checkpoint that the snapshot takes from another shard
   */
  record Restore(
      ExportId export,
      IndexSchema schema,
      List<AssignedPartition> partitions,
      List<PartitionId> droppedPartitions)
      implements ShardCommand {}

  /**
   * Makes {@code partitions} the only ones of a shard that has lost the end of its log. Not
   * idempotent: it is appended once, with the forced change of voters.
   *
   * @param moves those in progress; the partition of one that this shard has seen keeps its phase
   */
  record ResetPartitions(List<AssignedPartition> partitions, List<MoveId> moves)
      implements ShardCommand {}

  /**
   * A step of a recovery from a lost majority. The recovery suspends a shard with {@link
   * DeleteIndex} until it has repaired it.
   */
  sealed interface RecoveryCommand extends ShardCommand {}

  /** Changes nothing. Results in {@link CommandResult.ShardContent}. */
  record DescribeShard() implements RecoveryCommand {}

  /** Changes nothing. Results in {@link CommandResult.FoundIds}. */
  record FindIds(PartitionId partition, List<String> ids) implements RecoveryCommand {}

  /** Removes documents and tombstones, if the shard is suspended. */
  record RemoveIds(PartitionId partition, List<String> ids) implements RecoveryCommand {}

  /**
   * Changes nothing. Results in the {@link CommandResult.Changes} of the outgoing {@code move} from
   * {@code firstSequenceNumber} on. Since feature version 5.
   */
  record ReadChanges(MoveId move, long firstSequenceNumber) implements RecoveryCommand {}

  /**
   * Stores each state whose {@code _seq_no} exceeds that of its id, if the shard is suspended and
   * importing {@code move}. The states come in parts, as with {@link ApplyChangePart}. Since
   * feature version 5.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record MergeChanges(MoveId move, byte[] encodedStates, int partIndex, int partCount, int checksum)
      implements RecoveryCommand {}

  /** Skips the {@code _seq_no}s that the target may have used, if {@code move} is fenced. */
  record SkipSequenceNumbers(MoveId move) implements RecoveryCommand {}

  /**
   * Hides a partition that {@code move} has activated without its files. It then accepts only the
   * documents that it lacks, and neither {@link Activate} nor {@link Abort}, until {@link
   * ResetPartitions} assigns it. Appended only with forced voters.
   */
  record HidePartition(MoveId move) implements RecoveryCommand {}

  /** Drops a partition that {@code move} has activated, because another shard owns it too. */
  record DisownPartition(MoveId move) implements RecoveryCommand {}

  /**
   * Ends the suspension, and skips the session ids and {@code _seq_no}s that the lost entries may
   * have used. Like {@link ResetPartitions}, it is appended only with forced voters.
   *
   * @param recoveryNumber positive, and different in each recovery of the shard
   * @param randomSkipCount further numbers to skip. A survivor that lacks a partition does not know
   *     how many earlier recoveries skipped there.
   */
  record ResumeShard(long recoveryNumber, @JsonSetter(nulls = Nulls.AS_EMPTY) int randomSkipCount)
      implements RecoveryCommand {}

  /** A step of a comparison of the replicas. Needs feature version 4. */
  sealed interface ComparisonCommand extends ShardCommand {}

  /** Makes the leader start a comparison. */
  record RequestComparison() implements ComparisonCommand {}

  /**
   * Makes each replica compute the digest of its content as of this entry. Not idempotent: the
   * leader appends it once for each random {@code comparisonId}.
   */
  record ComputeDigest(long comparisonId) implements ComparisonCommand {}

  /** Ends a comparison. A replica whose own digest is not the majority's is then quarantined. */
  record RecordComparison(ComparisonResult result) implements ComparisonCommand {}

  /**
   * Has the effect of its steps in turn, and no snapshot lies between them. Results in {@link
   * CommandResult.SourceStates}. Needs feature version 6.
   */
  record SourceSteps(@JsonIgnore List<SourceCommand> steps) implements ShardCommand {
    @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
    static SourceSteps decode(@JsonProperty("bytes") byte[] bytes) {
      return new SourceSteps(MoveStepCodec.SOURCE_STEPS.decode(bytes));
    }

    @JsonProperty("bytes")
    byte[] encode() {
      return MoveStepCodec.SOURCE_STEPS.encode(steps);
    }
  }

  /**
   * Like {@link SourceSteps}, with no {@link Import}. Results in {@link
   * CommandResult.TargetStates}.
   */
  record TargetSteps(@JsonIgnore List<TargetCommand> steps) implements ShardCommand {
    @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
    static TargetSteps decode(@JsonProperty("bytes") byte[] bytes) {
      return new TargetSteps(MoveStepCodec.TARGET_STEPS.decode(bytes));
    }

    @JsonProperty("bytes")
    byte[] encode() {
      return MoveStepCodec.TARGET_STEPS.encode(steps);
    }
  }

  /** A step of a move in the source's log. Results in {@link CommandResult.SourceState}. */
  sealed interface SourceCommand extends ShardCommand {
    MoveId move();
  }

  /** Starts to track the partition's changes. The source's leader then drives the move. */
  record BeginMove(MoveId move, ShardLocation target) implements SourceCommand {}

  /** Asks the source's leader to abort the move. Before {@link BeginMove}, it prevents the move. */
  record RequestAbort(MoveId move) implements SourceCommand {}

  /** Stops the reads and writes of the partition, unless an abort was requested. */
  record Fence(MoveId move) implements SourceCommand {}

  /** Removes the partition. Proposed only once {@link Activate} is quorum-applied. */
  record Drop(MoveId move) implements SourceCommand {}

  /** Takes the partition back. Proposed only once {@link Abort} is quorum-applied. */
  record Reclaim(MoveId move) implements SourceCommand {}

  /** A step of a move in the target's log. Results in {@link CommandResult.TargetState}. */
  sealed interface TargetCommand extends ShardCommand {
    MoveId move();
  }

  /**
   * Tells a new leader of the source how far the target has got.
   *
   * @param sourceTerm since feature version 5, and 0 before. Unless the move is imported already,
   *     the exports of earlier terms are superseded: their {@link Import} has no effect, so the
   *     replicas can delete them.
   */
  record InspectImport(
      MoveId move,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long sourceTerm)
      implements TargetCommand {
    public InspectImport(MoveId move) {
      this(move, 0);
    }

    /** Returns whether this record, applied before any import, supersedes {@code export}. */
    public boolean supersedesExport(ExportId export) {
      return export.move().equals(move) && export.term() < sourceTerm;
    }
  }

  /**
   * Attaches an export as a hidden partition. Only the first import of a move whose export is not
   * superseded takes effect.
   *
   * @param stagedReplicas the replicas that hold the export's files durably
   * @param schema the source's schema when it made the export
   * @param unindexedFieldState those of the export, from feature version 4 on. They decide which
   *     later writes are deferred, so they override those of a repeated export.
   * @param sharedMoves since feature version 6, every move of an export that has several, with that
   *     of {@code export} first. The record imports all of them or none.
   */
  record Import(
      ExportId export,
      List<NodeId> stagedReplicas,
      IndexSchema schema,
      @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("lateFields")
          @Nullable UnindexedFieldState unindexedFieldState,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<ExportedMove> sharedMoves)
      implements TargetCommand {
    /** Creates the import of one partition. */
    public Import(
        ExportId export,
        List<NodeId> stagedReplicas,
        IndexSchema schema,
        @Nullable UnindexedFieldState unindexedFieldState) {
      this(export, stagedReplicas, schema, unindexedFieldState, List.of());
    }

    /** Returns the export as that of each of its moves. */
    public List<ExportId> listExports() {
      return sharedMoves.isEmpty()
          ? List.of(export)
          : sharedMoves.stream()
              .map(it -> new ExportId(it.move(), export.term(), export.logIndex()))
              .toList();
    }

    @Override
    public MoveId move() {
      return export.move();
    }
  }

  /** One move of a shared export, with its partition's counter and late fields in that export. */
  record ExportedMove(
      MoveId move, long nextSequenceNumber, UnindexedFieldState unindexedFieldState) {}

  /** A step that carries changed documents. */
  sealed interface ChangeCommand extends TargetCommand {
    ChangeBatch changes();
  }

  /** Stores later changes in the hidden partition, if they directly follow what it holds. */
  record ApplyChanges(MoveId move, ChangeBatch changes) implements ChangeCommand {}

  /**
   * One part of an {@link ApplyChanges} that is too large for one entry. The last part applies the
   * changes, if all parts have arrived in order.
   *
   * @param changes has only this part of the encoded states
   * @param checksum the CRC-32C of all parts
   */
  record ApplyChangePart(
      MoveId move, ChangeBatch changes, int partIndex, int partCount, int checksum)
      implements ChangeCommand {}

  /**
   * Stores the last changes and takes ownership. Proposed only once {@link Fence} is
   * quorum-applied.
   *
   * @param nextGeneration the partition's seal, as in {@link PartitionState}
   * @param emptiedShards if the source owns no other partition, it and those for which it reported.
   *     Empty before feature version 4.
   * @param jobs the source's jobs, with the receipts of the partition
   */
  record Activate(
      MoveId move,
      ChangeBatch changes,
      @Nullable ShardLocation nextGeneration,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<EmptiedShard> emptiedShards,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<JobReceipts> jobs)
      implements ChangeCommand {
    public boolean hasReceipts() {
      return Iterables.any(jobs, job -> !job.receipts().isEmpty());
    }
  }

  /** Ensures that the move never activates, unless it already has. */
  record Abort(MoveId move) implements TargetCommand {}
}
