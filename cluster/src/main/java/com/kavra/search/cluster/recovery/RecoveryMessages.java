package com.kavra.search.cluster.recovery;

import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.transport.MessageType;
import java.util.List;

/** The messages from the node that runs a recovery to the others. */
final class RecoveryMessages {
  static final MessageType<Boolean, Survey> SURVEY =
      MessageType.ofRecords("recovery.survey", Boolean.class, Survey.class);

  /** Answered once the receiver has stored the ids and has the sender's map. */
  static final MessageType<MapChange.ExpelNodes, Boolean> EXPEL =
      MessageType.ofRecords("recovery.expel", MapChange.ExpelNodes.class, Boolean.class);

  /** Fails with a 503 until the receiver's replica is open. */
  static final MessageType<GroupId, LogPosition> GET_POSITION =
      MessageType.ofRecords("recovery.get_position", GroupId.class, LogPosition.class);

  static final MessageType<ForceRequest, Boolean> FORCE_SOLE_VOTER =
      MessageType.ofRecords("recovery.force_sole_voter", ForceRequest.class, Boolean.class);

  /** Makes the receiver found a new metadata group from its own map. */
  static final MessageType<Boolean, Boolean> BOOTSTRAP_METADATA_GROUP =
      MessageType.ofRecords("recovery.found_metadata_group", Boolean.class, Boolean.class);

  /** {@code unusableReplicas} are the groups whose log is damaged on the node. */
  record Survey(long mapVersion, List<GroupId> unusableReplicas) {}

  record ForceRequest(GroupId groupId, long changeNumber, List<byte[]> commands) {}

  private RecoveryMessages() {}
}
