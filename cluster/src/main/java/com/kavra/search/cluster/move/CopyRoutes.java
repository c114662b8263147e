package com.kavra.search.cluster.move;

import com.kavra.search.cluster.move.StageMessage.Progress;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.files.AsyncSemaphore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when and from where each replica of a target downloads one export. The source serves
 * searches and writes over the same link, so it sends one export at a time, to the first of a chain
 * of replicas. Confined to the source's writer thread.
 */
final class CopyRoutes {
  private final NodeId source;
  private final long rotation;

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

  boolean mayDownload(NodeId replica) {
    return mayUpload || replica.equals(source);
  }

  /**
   * Returns the replica before {@code replica} in the chain, or null if it reads from the source.
   */
  @Nullable NodeId findRelay(NodeId replica, List<NodeId> replicas) {
    List<NodeId> chain = new ArrayList<>(replicas);
    chain.remove(source);
    // The order of the replicas may change with the target's leader.
    Collections.sort(chain);
    Collections.rotate(chain, (int) rotation);
    int position = chain.indexOf(replica);
    return position > 0 ? chain.get(position - 1) : null;
  }

  /**
   * Ends the upload if the answers of {@code replicas} show that it is complete or cannot proceed.
   */
  void recordProgress(List<NodeId> replicas, List<Progress> answers) {
    List<Progress> remoteAnswers =
        IntStream.range(0, replicas.size())
            .filter(i -> !replicas.get(i).equals(source))
            .mapToObj(answers::get)
            .toList();
    if (remoteAnswers.stream().anyMatch(Progress::isCopied)
        || remoteAnswers.stream()
            .noneMatch(answer -> answer.state() == StageMessage.State.RUNNING)) {
      endUpload();
    }
  }
}
