package com.kavra.search.cluster.recovery;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LogEnd;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The messages from the node that runs a recovery to the others. */
public final class RecoveryMessages {
  static final MessageType<Boolean, Survey> SURVEY =
      MessageType.ofRecords("recovery.survey", Boolean.class, Survey.class);

  /** Answered once the receiver has stored the ids and the sender's map. */
  static final MessageType<MapChange.ExpelNodes, Boolean> EXPEL =
      MessageType.ofRecords("recovery.expel", MapChange.ExpelNodes.class, Boolean.class);

  /** Fails with a 503 until the receiver's replica is open, or with a 409 if it cannot open. */
  static final MessageType<GroupId, ReplicaPosition> GET_POSITION =
      MessageType.ofRecords("recovery.get_position", GroupId.class, ReplicaPosition.class);

  static final MessageType<ShardId, MissingImports> LIST_MISSING_IMPORTS =
      MessageType.ofRecords("recovery.list_missing_imports", ShardId.class, MissingImports.class);

  static final MessageType<ForceRequest, Boolean> FORCE_SOLE_VOTER =
      MessageType.ofRecords("recovery.force_sole_voter", ForceRequest.class, Boolean.class);

  /** Makes a peer of the survivor close its replica before the survivor is forced. */
  static final MessageType<CloseRequest, Boolean> CLOSE_REPLICA =
      MessageType.ofRecords("recovery.close_replica", CloseRequest.class, Boolean.class);

  /**
   * Starts a {@link DuplicateRemoval} unless it is running, and returns whether it has ended. A
   * restore sends it too.
   */
  public static final MessageType<DuplicateCheck, Boolean> REMOVE_DUPLICATES =
      MessageType.ofRecords("recovery.remove_duplicates", DuplicateCheck.class, Boolean.class);

  /** Makes the receiver remove every host of the metadata group from its own map. */
  static final MessageType<Boolean, Boolean> REMOVE_METADATA_HOSTS =
      MessageType.ofRecords("recovery.remove_metadata_hosts", Boolean.class, Boolean.class);

  /** Makes the receiver store the sender's map, of the given version, and delete its replica. */
  static final MessageType<Long, Boolean> DELETE_METADATA_REPLICA =
      MessageType.ofRecords("recovery.delete_metadata_replica", Long.class, Boolean.class);

  /** Makes the receiver found a new metadata group from its own map, of the given version. */
  static final MessageType<Long, Boolean> BOOTSTRAP_METADATA_GROUP =
      MessageType.ofRecords("recovery.found_metadata_group", Long.class, Boolean.class);

  /**
   * One node's state.
   *
   * @param unusableReplicas the groups whose log is damaged on the node, or whose checkpoint no
   *     peer can replace
   * @param damagedCheckpoints the groups whose checkpoint is damaged there
   * @param ledGroups the groups of several voters that it leads
   * @param caughtUpGroups the groups whose replica there has caught up since it was opened
   * @param blockedGroups the groups whose replica there lacks the files of its next entry, or waits
   *     for a voter with a newer log
   * @param suspendedGroups the shards that it leads, and that a recovery or deletion has suspended
   * @param soleVoterGroups the groups that have one voter according to the replica there
   * @param abstainingGroups the groups whose replica there withholds its vote until a silent voter
   *     answers
   */
  record Survey(
      long mapVersion,
      List<GroupId> unusableReplicas,
      List<GroupId> damagedCheckpoints,
      List<GroupId> ledGroups,
      List<GroupId> caughtUpGroups,
      List<GroupId> blockedGroups,
      List<GroupId> suspendedGroups,
      List<SoleVoterGroup> soleVoterGroups,
      List<RecoveryPlan.ClosedCopy> closedCopies,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<GroupId> abstainingGroups) {}

  /** {@code changeNumber} is that of the voter change that left one voter. */
  record SoleVoterGroup(GroupId groupId, long changeNumber) {}

  record ReplicaPosition(
      NodeId nodeId,
      LogPosition lastEntry,
      int preparedImportCount,
      long appliedIndex,
      boolean hasCaughtUp,
      boolean needsCheckpoint,
      List<PendingImport> pendingImports) {
    /**
     * Returns the index up to which this replica can supply a checkpoint to {@code survivor}. After
     * a restart without a leader, it has yet to apply the imports whose files it holds.
     */
    long computeSuppliedIndex(ReplicaPosition survivor) {
      List<LogPosition> survivorImports =
          survivor.pendingImports.stream().map(PendingImport::position).toList();
      return pendingImports.stream()
          .takeWhile(pending -> pending.hasFiles() && !needsCheckpoint)
          .map(PendingImport::position)
          .filter(survivorImports::contains)
          .mapToLong(LogPosition::index)
          .reduce(appliedIndex, Math::max);
    }
  }

  /**
   * {@code peers} are the other replicas that remain. They can supply a checkpoint up to {@code
   * lastIndexOfPeers}.
   */
  record ForceRequest(
      GroupId groupId,
      long changeNumber,
      List<byte[]> commands,
      List<NodeId> peers,
      long lastIndexOfPeers) {}

  record MissingImports(List<MissingImport> imports) {}

  record CloseRequest(GroupId groupId, long changeNumber, NodeId survivor) {}

  /** One shard's copy of a partition. */
  public record PartitionCopy(PartitionId partition, ShardLocation shard) {}

  /** The ids that any of {@code laterCopies} holds are to be removed from {@code copy}. */
  public record DuplicateCheck(
      PartitionCopy copy, List<PartitionCopy> laterCopies, List<ShardId> lostShards) {}

  private RecoveryMessages() {}

  /**
   * Only the text tells this from the 409 for a log that may be intact, because release 0.5.0 sends
   * no other error type.
   */
  static KavraException createLostLogException(GroupId groupId) {
    return ErrorType.VERSION_CONFLICT.createException(
        "the log of %s is lost; request the plan again", groupId);
  }

  /** Returns the end of the log of {@code voter}, or {@link LogEnd#LOST} if it will never open. */
  public static CompletableFuture<LogEnd> fetchLastPosition(
      Transport transport, NodeId voter, GroupId groupId, Duration timeout) {
    return transport
        .send(voter, GET_POSITION, groupId, timeout)
        .thenApply(position -> new LogEnd(position.lastEntry(), /* isProven= */ false))
        .exceptionallyCompose(
            failure ->
                createLostLogException(groupId)
                        .getMessage()
                        .equals(KavraException.from(failure).getMessage())
                    ? CompletableFuture.completedFuture(LogEnd.LOST)
                    : CompletableFuture.failedFuture(failure));
  }
}
