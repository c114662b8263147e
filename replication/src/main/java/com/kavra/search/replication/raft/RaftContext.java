package com.kavra.search.replication.raft;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupId;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What one member needs from its node. */
record RaftContext(
    GroupId groupId,
    Transport transport,
    SerialExecutor timerExecutor,
    Executor diskExecutor,
    RandomGenerator random,
    RaftSettings settings,
    SendWindows sendWindows,
    Supplier<FeatureVersion> featureVersion) {

  NodeId getLocalNode() {
    return transport.getLocalNodeId();
  }

  long getMonotonicNanos() {
    return timerExecutor.getMonotonicNanos();
  }

  long getElectionTimeoutNanos() {
    return settings.electionTimeout().toNanos();
  }

  /** All groups of a node use the same instants, so their timers share wake-ups and writes. */
  long getNanosUntilNextMultiple(Duration interval) {
    return interval.toNanos() - Math.floorMod(getMonotonicNanos(), interval.toNanos());
  }

  void sendMessage(NodeId node, RaftMessage message) {
    transport.sendOneWay(
        node,
        message.isControlMessage() ? RaftLogFactory.CONTROL_MESSAGE : RaftLogFactory.MESSAGE,
        new RaftLogFactory.Envelope(groupId, message));
  }
}
