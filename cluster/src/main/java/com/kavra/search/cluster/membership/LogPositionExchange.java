package com.kavra.search.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.metadata.LocalClusterMap;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LogEnd;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.TransportException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a voter that cannot prove its disk current where the logs of its peers end (I11). A log
 * that is lost for good counts as empty and unproven, because waiting for it would save no entry.
 * It does not count if this disk is known to be rolled back: the two may have been a majority, or
 * have left the group, so only a recovery may continue without their entries. Confined to the
 * control executor.
 */
final class LogPositionExchange {
  /** Fails with a 503 if the receiver's log has yet to open. */
  private static final MessageType<GroupId, LogEnd> GET_LAST_POSITION =
      MessageType.ofRecords("membership.get_last_position", GroupId.class, LogEnd.class);

  private static final MessageType<Boolean, NodeId> GET_NODE_ID =
      MessageType.ofRecords("membership.get_node_id", Boolean.class, NodeId.class);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration ADDRESS_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final NodeEnvironment environment;
  private final LocalClusterMap localMap;
  private final ReplicaHost host;
  private final ReplicaReconciler reconciler;
  private final EpochRecord epochRecord;
  private final Set<NodeId> recentlyCheckedNodes = new HashSet<>();

  /** The nodes whose address has answered with another id. */
  private final Set<NodeId> replacedNodes = new HashSet<>();

  LogPositionExchange(
      NodeEnvironment environment,
      LocalClusterMap localMap,
      ReplicaHost host,
      ReplicaReconciler reconciler,
      EpochRecord epochRecord) {
    this.epochRecord = epochRecord;
    this.environment = environment;
    this.localMap = localMap;
    this.host = host;
    this.reconciler = reconciler;
  }

  void start() {
    SerialExecutor executor = environment.executor();
    environment
        .transport()
        .register(
            GET_LAST_POSITION,
            (_, groupId) ->
                CompletableFuture.supplyAsync(() -> getLastPosition(groupId), executor));
    environment
        .transport()
        .register(GET_NODE_ID, (_, _) -> completedFuture(environment.getLocalNodeId()));

    host.setPositionSource(
        (voter, groupId) ->
            environment
                .transport()
                .send(voter, GET_LAST_POSITION, groupId, REQUEST_TIMEOUT)
                .exceptionallyComposeAsync(failure -> handleFailure(voter, failure), executor)
                .thenApply(end -> checkAnswer(groupId, end)));
  }

  private LogEnd checkAnswer(GroupId groupId, LogEnd end) {
    if (end.equals(LogEnd.LOST) && epochRecord.showsRollback()) {
      throw ErrorType.UNAVAILABLE.createException(
          "a log of %s is lost, and the disk of this node was rolled back", groupId);
    }
    return end;
  }

  private LogEnd getLastPosition(GroupId groupId) {
    LogEnd end = host.findLogEnd(groupId);
    if (end != null) {
      return end;
    }
    if (reconciler.mayOpenReplica(groupId)) {
      throw ErrorType.UNAVAILABLE.createException("the log of %s is not open", groupId);
    }
    return LogEnd.LOST;
  }

  private CompletableFuture<LogEnd> handleFailure(NodeId voter, Throwable failure) {
    NodeInfo node = localMap.getMap().findNode(voter);
    if (environment.transport().isExpelled(voter)) {
      // The group must stay lost until a recovery has skipped the numbers of that voter's entries.
      return failedFuture(failure);
    }
    if (replacedNodes.contains(voter) || (node != null && node.state() == NodeState.SUPERSEDED)) {
      return completedFuture(LogEnd.LOST);
    }
    if (node != null
        && KavraException.unwrap(failure) instanceof TransportException
        && recentlyCheckedNodes.add(voter)) {
      checkAddress(node);
    }
    return failedFuture(failure);
  }

  /** The map cannot mark a node superseded while the metadata group waits for that node. */
  private void checkAddress(NodeInfo node) {
    var _ =
        environment
            .transport()
            .sendToAddress(node.getTransportAddress(), GET_NODE_ID, true, REQUEST_TIMEOUT)
            .whenCompleteAsync(
                (nodeId, _) -> {
                  if (nodeId != null && !nodeId.equals(node.id())) {
                    replacedNodes.add(node.id());
                  }
                  environment
                      .executor()
                      .schedule(
                          ADDRESS_CHECK_INTERVAL, () -> recentlyCheckedNodes.remove(node.id()));
                },
                environment.executor());
  }
}
