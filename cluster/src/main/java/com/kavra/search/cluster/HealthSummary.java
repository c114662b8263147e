package com.kavra.search.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.transport.MessageType;
import java.util.List;

/**
 * The cluster's health as of the controller's last poll.
 *
 * @param unavailableShards those that hold a partition and have no majority of active voters
 * @param divergentShards those whose replicas differ without a majority; absent before feature
 *     version 4
 * @param degradedNodes those that are warming up, slow or stopping
 * @param uncomparedShards those whose comparisons stay incomplete
 * @param placementProblems what lacks memory, disk space or zones
 * @param refusedJoiners the nodes that cannot take a copy that is planned on them
 */
public record HealthSummary(
    Health health,
    List<ShardId> unavailableShards,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<ShardId> divergentShards,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<NodeId> degradedNodes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<ShardId> uncomparedShards,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> placementProblems,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<NodeId> refusedJoiners) {
  /** Fails with a 503 unless the receiver is the controller and has polled every node. */
  public static final MessageType<Boolean, HealthSummary> REQUEST =
      MessageType.ofRecords("controller.health", Boolean.class, HealthSummary.class);
}
