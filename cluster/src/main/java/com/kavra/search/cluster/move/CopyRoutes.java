package com.kavra.search.cluster.move;

import com.kavra.search.cluster.move.StageMessage.Progress;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.files.AsyncSemaphore;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides from which node each replica of a target downloads one export. The source serves searches
 * and writes over the same link, so it sends one export at a time, and to one replica only. The
 * others download from that replica. Confined to the source's writer thread.
 */
final class CopyRoutes {
  private final NodeId source;
  private final long rotation;
  private final SequencedSet<NodeId> readyReplicas = new LinkedHashSet<>();

  /** Replicas that have failed once, perhaps because of their peer. They use the source. */
  private final Set<NodeId> failedReplicas = new HashSet<>();

  private final CompletableFuture<Void> uploadEnd = new CompletableFuture<>();
  private boolean mayUpload;

  /** Creates the routes. {@code rotation} chooses the replica that downloads first. */
  CopyRoutes(NodeId source, long rotation) {
    this.source = source;
    this.rotation = rotation;
  }

  /** Queues the export behind the other {@code uploads} of the source. */
  void requestUpload(AsyncSemaphore uploads) {
    var _ =
        uploads.runWithPermit(
            () -> {
              mayUpload = true;
              return uploadEnd;
            });
  }

  /** Lets the next export be sent. */
  void endUpload() {
    uploadEnd.complete(null);
  }

  /** Returns the node from which {@code replica} should download, or null if it should wait. */
  @Nullable NodeId findOrigin(NodeId replica, List<NodeId> replicas) {
    if (replica.equals(source) || failedReplicas.contains(replica)) {
      return source;
    }
    if (!readyReplicas.isEmpty()) {
      return readyReplicas.getFirst();
    }
    List<NodeId> candidates = listCandidates(replicas);
    return mayUpload && replica.equals(candidates.get(Math.floorMod(rotation, candidates.size())))
        ? source
        : null;
  }

  /** Records the answer of one of {@code replicas}. */
  void recordProgress(NodeId replica, Progress progress, List<NodeId> replicas) {
    readyReplicas.remove(replica);
    boolean isRemote = !replica.equals(source);
    switch (progress.state()) {
      case FAILING, DAMAGED -> failedReplicas.add(replica);
      case READY -> {
        if (isRemote) {
          readyReplicas.add(replica);
        }
      }
      case RUNNING -> {}
    }
    boolean isCopied = progress.totalBytes() > 0 && progress.copiedBytes() == progress.totalBytes();
    if ((isRemote && isCopied) || !readyReplicas.isEmpty() || listCandidates(replicas).isEmpty()) {
      endUpload();
    }
  }

  /** Returns the replicas that could be the first to download. */
  private List<NodeId> listCandidates(List<NodeId> replicas) {
    return replicas.stream()
        .filter(replica -> !replica.equals(source) && !failedReplicas.contains(replica))
        .toList();
  }
}
