package com.kavra.search.replication;

import com.kavra.search.model.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its group.
 *
 * @param leader the leader as far as this replica knows; a hint
 * @param isLeader whether this replica leads, has applied every entry of earlier terms, and accepts
 *     appends
 * @param voters the voters as of the applied index; empty until the replica has learned them
 * @param votersIndex the log index of the record that set {@code voters}; orders reports
 * @param isChangingVoters whether a voter change is unfinished; a removed replica must be kept
 *     until a status with the new voters has this false
 * @param isRecovered whether the replica has caught up since it was opened, and so takes part in
 *     read barriers
 * @param failure why the replica has stopped permanently, such as a failed fsync; the owner closes
 *     it and may open it again
 */
public record GroupStatus(
    long term,
    @Nullable NodeId leader,
    boolean isLeader,
    List<NodeId> voters,
    long votersIndex,
    boolean isChangingVoters,
    boolean isRecovered,
    @Nullable Throwable failure) {}
