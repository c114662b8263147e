package com.kavra.search.cluster.membership;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.MapUpdate;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.GroupId;
import com.kavra.search.transport.MessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between a member and the controller. */
public final class MembershipMessages {
  /** From the controller to each node, every second and after each map change. */
  public static final MessageType<Poll, NodeReport> POLL =
      new MessageType<>(
          "membership.poll", Codec.ofRecord(Poll.class), Codec.ofRecord(NodeReport.class));

  /**
   * From a starting node to any member, which passes it on to the controller. Returns the whole
   * map.
   */
  public static final MessageType<JoinRequest, MapUpdate> JOIN =
      new MessageType<>("membership.join", Codec.ofRecord(JoinRequest.class), MapUpdate.CODEC);

  /** From the controller. Answered once the receiver has fetched its map and stored it. */
  public static final MessageType<Boolean, Boolean> STORE_MAP =
      MessageType.ofRecords("membership.store_map", Boolean.class, Boolean.class);

  private MembershipMessages() {}

  /** Carries the updates that the node is believed to lack. */
  public record Poll(List<MapUpdate> updates) {}

  /**
   * The answer to a poll.
   *
   * @param mapVersion the node's version after the poll's updates
   * @param unusableReplicas the groups whose replica must be deleted and copied again
   * @param maxReplicaCount unlimited and unused; a controller of release 0.5.0 needs it to decode
   *     the report
   * @param hasFailingDisk whether writes to its data directory fail or hang
   * @param lacksDiskReserve true from when it loses the disk reserve until twice that is free
   * @param spareDiskBytes its free disk space less 1.25 times the reserve; may be negative
   * @param reachesController false if its own requests to the sender of the poll fail
   * @param columnMemory null from a node of release 0.5.0 that has no map yet
   * @param resources null likewise
   */
  public record NodeReport(
      long mapVersion,
      List<ReplicaReport> replicas,
      List<GroupId> unusableReplicas,
      int maxReplicaCount,
      boolean hasFailingDisk,
      boolean lacksDiskReserve,
      long spareDiskBytes,
      boolean reachesController,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ColumnMemory columnMemory,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ResourceReport resources) {}

  /**
   * Asks to add or update {@code node}.
   *
   * @param clusterId that of the node's stored map, or 0 if it has none
   * @param formerIds the ids that the node's data directory has had before
   */
  public record JoinRequest(NodeInfo node, long clusterId, List<NodeId> formerIds) {}
}
