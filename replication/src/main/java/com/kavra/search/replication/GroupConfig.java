package com.kavra.search.replication;

import com.kavra.search.model.NodeId;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node needs to open its replica of a group.
 *
 * @param directory owned by the group, for its log and for checkpoint downloads; the owner of the
 *     replica deletes it after {@link ReplicatedGroup#close}
 * @param foundingVoters for a founding member, the group's first voters: the same list on each of
 *     them, also after a restart, with the preferred leader first. Empty for a replica that joins
 *     through {@link ReplicatedGroup#changeVoters}. A node that has deleted its replica must never
 *     open the group as a founder again.
 * @param checkpointState the bytes last passed to {@link StateMachine#writeCheckpoint}, read from
 *     the checkpoint that the state machine recovered; null if it starts empty
 */
public record GroupConfig(
    GroupId groupId,
    Path directory,
    List<NodeId> foundingVoters,
    byte @Nullable [] checkpointState) {}
