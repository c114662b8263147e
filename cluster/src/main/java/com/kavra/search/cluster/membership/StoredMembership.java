package com.kavra.search.cluster.membership;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.MapUpdate;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.GroupId;
import java.util.List;

/**
 * Who this node is and what it last knew.
 *
 * @param map a whole map, which lets the node restart while no controller runs
 * @param createdGroups the groups whose replica exists here, so that a missing one is noticed
 * @param closedGroups those whose replica a recovery has excluded
 */
record StoredMembership(
    NodeId nodeId,
    MapUpdate map,
    List<GroupId> createdGroups,
    // Stored format versions 1 and 2 lack it.
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<ClosedGroup> closedGroups) {
  static final Codec<StoredMembership> CODEC = Codec.ofRecord(StoredMembership.class);

  /** {@code survivor} is the node from whose replica the group continues. */
  record ClosedGroup(GroupId groupId, NodeId survivor) {}
}
