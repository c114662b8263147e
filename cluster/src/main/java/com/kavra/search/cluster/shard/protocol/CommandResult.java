package com.kavra.search.cluster.shard.protocol;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.kavra.search.cluster.shard.ownership.MovePhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What applying a {@link ShardCommand} produced. A sender sees it once it is quorum-applied. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface CommandResult extends EntryResult {
  /** The result of a command that has nothing to report. */
  record Done() implements CommandResult {}

  /** The named partitions that are now sealed, or retired, whether by this command or before. */
  record Covered(List<PartitionId> partitions) implements CommandResult {}

  /** The voters that a voter change has ended with. */
  record Voters(List<NodeId> voters) implements CommandResult {}

  record SessionOpened(long sessionId) implements CommandResult {}

  record JobOpened(JobReceipts job) implements CommandResult {}

  /**
   * Every partition that a shard's log has named, and the shard's schema.
   *
   * @param hasWriteSession if true, the index has been open
   * @param isServing whether the shard is neither deleted nor suspended; false before feature
   *     version 5
   */
  record ShardContent(
      IndexSchema schema,
      List<PartitionContent> partitions,
      boolean hasWriteSession,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean isServing)
      implements CommandResult {}

  /**
   * One shard's copy of a partition.
   *
   * @param isComplete false if a recovery had to import the partition without its files
   */
  record PartitionContent(
      PartitionId id, PartitionState state, long nextSequenceNumber, boolean isComplete) {}

  /**
   * Those of some ids for which a partition has a document or tombstone.
   *
   * @param successor the shard that may have taken over the partition
   */
  record FoundIds(List<String> ids, @Nullable ShardLocation successor) implements CommandResult {}

  /**
   * One batch of the documents that have changed during a move.
   *
   * @param encodedStates as in {@link ChangeBatch}; empty if no change remains
   * @param endSequenceNumber exclusive
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Changes(byte[] encodedStates, long endSequenceNumber) implements CommandResult {}

  /** Where a move stands in the source's log. */
  record SourceState(MovePhase phase) implements CommandResult {}

  /**
   * Where a move stands in the target's log.
   *
   * @param nextSequenceNumber while importing, the target holds every change below this
   */
  record TargetState(ImportPhase phase, long nextSequenceNumber, long oldestSchemaEpoch)
      implements CommandResult {}

  record SourceStates(@JsonIgnore List<SourceState> states) implements CommandResult {
    @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
    static SourceStates decode(@JsonProperty("bytes") byte[] bytes) {
      return new SourceStates(MoveStepCodec.SOURCE_STATES.decode(bytes));
    }

    @JsonProperty("bytes")
    byte[] encode() {
      return MoveStepCodec.SOURCE_STATES.encode(states);
    }
  }

  record TargetStates(@JsonIgnore List<TargetState> states) implements CommandResult {
    @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
    static TargetStates decode(@JsonProperty("bytes") byte[] bytes) {
      return new TargetStates(MoveStepCodec.TARGET_STATES.decode(bytes));
    }

    @JsonProperty("bytes")
    byte[] encode() {
      return MoveStepCodec.TARGET_STATES.encode(states);
    }
  }

  /** The states of a move on its target. The last two are final. */
  enum ImportPhase {
    NOT_STARTED,
    IMPORTING,
    /** Activated, but see {@link PartitionState#lacksImportedDocuments}. */
    INCOMPLETE,
    ACTIVATED,
    ABORTED
  }
}
