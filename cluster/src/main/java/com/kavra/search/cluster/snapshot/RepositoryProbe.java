package com.kavra.search.cluster.snapshot;

import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.snapshot.SnapshotMessages.Probe;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.RepositoryInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Checks by a temporary blob that other nodes see the same repository as this one. Confined to the
 * control executor.
 */
record RepositoryProbe(SnapshotContext context, RepositoryInfo info) {
  /** Returns the reachable nodes, or fails unless each sees the repository. */
  CompletableFuture<List<NodeInfo>> checkEveryNode() {
    Function<Probe, CompletableFuture<List<NodeInfo>>> check =
        probe ->
            Futures.collectAll(
                listReachableNodes().stream().map(node -> checkNode(node, probe)).toList());
    return info.isReadOnly()
        ? check.apply(new Probe(info, null))
        : checkWithProbe(context.generateId(), check);
  }

  /**
   * Fails if some other node lacks the probe and none sees it, as when this node writes to the
   * local directory below a missing mount.
   */
  CompletableFuture<Void> checkAnyOtherNode(String token) {
    return checkWithProbe(
        token,
        probe -> {
          CompletableFuture<Void> result = new CompletableFuture<>();
          List<CompletableFuture<Boolean>> absences =
              listReachableNodes().stream()
                  .filter(node -> !node.id().equals(context.environment().getLocalNodeId()))
                  .map(node -> checkNode(node, probe).thenRun(() -> result.complete(null)))
                  .map(check -> check.handle((_, failure) -> failure != null && isAbsent(failure)))
                  .toList();
          Futures.collectAll(absences)
              .thenAccept(
                  answers -> {
                    if (answers.contains(true)) {
                      result.completeExceptionally(
                          ErrorType.SNAPSHOT_FAILED.createException(
                              "no other node sees the files that the controller writes to location [%s]",
                              info.getLocation()));
                    }
                    result.complete(null);
                  });
          return result;
        });
  }

  private static boolean isAbsent(Throwable failure) {
    return KavraException.from(failure).getType() == ErrorType.SNAPSHOT_FAILED;
  }

  private <T> CompletableFuture<T> checkWithProbe(
      String token, Function<Probe, CompletableFuture<T>> checker) {
    return context
        .runOnRepository(info, repository -> repository.writeProbe(token))
        .thenCompose(
            _ -> {
              CompletableFuture<T> check = checker.apply(new Probe(info, token));
              return check
                  .handle(
                      (_, _) ->
                          context.runOnRepository(
                              info, repository -> repository.deleteProbe(token)))
                  .thenCompose(deletion -> deletion)
                  .thenCompose(_ -> check);
            });
  }

  private CompletableFuture<NodeInfo> checkNode(NodeInfo node, Probe probe) {
    return context.sendRequest(node.id(), SnapshotMessages.CHECK_PROBE, probe).thenApply(_ -> node);
  }

  private List<NodeInfo> listReachableNodes() {
    return context.getMap().getNodes().stream().filter(NodeInfo::reachable).toList();
  }
}
