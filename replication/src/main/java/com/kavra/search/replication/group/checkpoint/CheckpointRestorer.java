package com.kavra.search.replication.group.checkpoint;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.StateMachine;
import com.kavra.search.replication.files.InsufficientSpaceException;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.group.state.GroupMessages;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the damaged checkpoint of a closed replica with a peer's. The log and the vote stay, so
 * the replica remains a voter, and no leader or majority is needed.
 *
 * <p>Used once, and confined to the group's executor.
 */
public final class CheckpointRestorer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointRestorer.class);

  private final GroupContext context;
  private final StateMachine<?> stateMachine;
  private final GroupMessages.CheckpointRequest request;
  private final CheckpointDownloader downloader;

  /** The answers of the peers that have not applied the minimum index. */
  private final SortedSet<String> refusals = new TreeSet<>();

  /** {@code request} describes the checkpoints from which the local log can continue. */
  public CheckpointRestorer(
      GroupContext context, StateMachine<?> stateMachine, GroupMessages.CheckpointRequest request) {
    this.context = context;
    this.stateMachine = stateMachine;
    this.request = request;
    this.downloader = new CheckpointDownloader(context);
  }

  /**
   * Tries {@code peers} in order, and returns the group state of the first intact checkpoint. Fails
   * with a 409 if a peer is too far behind, and otherwise with a 503.
   */
  public CompletableFuture<byte[]> restoreFromPeers(List<NodeId> peers) {
    if (peers.isEmpty() && !refusals.isEmpty()) {
      throw ErrorType.VERSION_CONFLICT.createException(
          "the checkpoint of %s is damaged, and no peer supplied an intact one: %s",
          context.groupId(), refusals);
    }
    if (peers.isEmpty()) {
      throw ErrorType.UNAVAILABLE.createException(
          "the checkpoint of %s is damaged, and no peer supplied an intact one", context.groupId());
    }
    NodeId peer = peers.getFirst();
    LOGGER.info("Restoring the checkpoint of {} from node {}", context.groupId(), peer);
    return downloader
        .downloadCheckpoint(peer, request.minimumIndex(), request.committedPosition())
        .thenCompose(checkpoint -> stateMachine.installCheckpoint(checkpoint.directory()))
        .whenCompleteAsync((_, _) -> downloader.finishInstall(), context.executor())
        .thenCompose(groupState -> downloader.close().thenApply(_ -> groupState))
        .exceptionallyComposeAsync(
            failure -> {
              Throwable cause = KavraException.unwrap(failure);
              if (cause instanceof InsufficientSpaceException spaceFailure) {
                // The owner replaces the replica, which frees its damaged files first.
                throw spaceFailure;
              }
              LOGGER.info(
                  "Cannot restore {} from node {}: {}", context.groupId(), peer, cause.toString());
              downloader.reportFailure(peer, cause);
              if (cause instanceof KavraException error
                  && error.getType() == ErrorType.VERSION_CONFLICT) {
                refusals.add("node " + peer + ": " + error.getMessage());
              }
              return restoreFromPeers(peers.subList(1, peers.size()));
            },
            context.executor());
  }
}
