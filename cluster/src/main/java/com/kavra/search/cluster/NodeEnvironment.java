package com.kavra.search.cluster;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.FencedTransport;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything through which the control plane touches the outside world, so that the simulation can
 * replace it.
 *
 * @param executor the control executor, which owns all control-plane state of the node
 * @param fileExecutor runs short blocking file operations
 * @param random used only on {@code executor}
 */
public record NodeEnvironment(
    FencedTransport transport,
    SerialExecutor executor,
    Executor fileExecutor,
    RandomGenerator random) {
  public NodeId getLocalNodeId() {
    return transport.getLocalNodeId();
  }

  /**
   * Sends {@code request} to each of {@code nodes}, and completes on the control executor with the
   * answers that came.
   */
  public <Q, R> CompletableFuture<Map<NodeId, R>> askNodes(
      Collection<NodeInfo> nodes, MessageType<Q, R> type, Q request, Duration timeout) {
    Map<NodeId, R> answers = new TreeMap<>();
    return CompletableFuture.allOf(
            nodes.stream()
                .map(
                    node ->
                        transport
                            .send(node.id(), type, request, timeout)
                            .thenAcceptAsync(answer -> answers.put(node.id(), answer), executor))
                .toArray(CompletableFuture[]::new))
        .handleAsync((_, _) -> answers, executor);
  }

  /**
   * Completes on the control executor. An error names the node, and is a 503 if the node did not
   * answer.
   */
  public <Q, R> CompletableFuture<R> askNode(
      ClusterMap map, NodeId nodeId, MessageType<Q, R> type, Q request, Duration timeout) {
    return transport
        .send(nodeId, type, request, timeout)
        .handleAsync(
            (response, failure) -> {
              if (failure == null) {
                return response;
              }
              Throwable cause = KavraException.unwrap(failure);
              throw new KavraException(
                  cause instanceof KavraException error ? error.getType() : ErrorType.UNAVAILABLE,
                  "node [%s]: %s".formatted(map.getNodeName(nodeId), cause.getMessage()),
                  cause);
            },
            executor);
  }
}
