package com.kavra.search.cluster;

import com.kavra.search.model.ShardId;
import com.kavra.search.transport.MessageType;
import java.util.List;

/**
 * The cluster's health as of the controller's last poll.
 *
 * @param unavailableShards those that hold a partition and have no majority of active voters
 */
public record HealthSummary(Health health, List<ShardId> unavailableShards) {
  /** Fails with a 503 unless the receiver is the controller and has polled every node. */
  public static final MessageType<Boolean, HealthSummary> REQUEST =
      MessageType.ofRecords("controller.health", Boolean.class, HealthSummary.class);
}
