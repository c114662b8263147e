package com.kavra.search.engine.storage;

import static com.google.common.base.Preconditions.checkState;

import com.kavra.search.engine.ContentDigest;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.LeafSnapshot;
import com.kavra.search.engine.storage.state.LeafView;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Adds the documents and tombstones of a snapshot, whose reference it owns, to a digest. Each step
 * is a separate task of the background executor, so that checkpoints and exports do not wait for
 * the whole scan. It is paced like a merge.
 */
final class DigestTask {
  private static final int DOCUMENTS_PER_STEP = 512;

  /** Keeps the undo log of the snapshot below the size at which writes would be refused. */
  private static final int BUFFER_LIMIT_TO_UNDO_LIMIT_RATIO = 8;

  private final EngineContext context;
  private final LeafSnapshot snapshot;
  private final ContentDigest.Builder digest;
  private final Runnable pacer;
  private final CompletableFuture<ContentDigest> result = new CompletableFuture<>();
  private int leafIndex;
  private int document;

  DigestTask(EngineContext context, LeafSnapshot snapshot, ContentDigest.Builder digest) {
    this.context = context;
    this.snapshot = snapshot;
    this.digest = digest;
    pacer = context.mergePacers().get();
  }

  CompletableFuture<ContentDigest> startScan() {
    context.backgroundExecutor().execute(this::runStep);
    return result;
  }

  private void runStep() {
    try {
      if (leafIndex == snapshot.getViews().size()) {
        result.complete(digest.build());
      } else {
        context.checkNotClosed();
        checkUndoLimit();

        addNextDocuments(snapshot.getViews().get(leafIndex));
      }
    } catch (RuntimeException | Error e) {
      result.completeExceptionally(e);
    }
    if (result.isDone()) {
      snapshot.release();
    } else {
      context.backgroundExecutor().execute(this::runStep);
    }
  }

  private void checkUndoLimit() {
    long limitBytes = context.settings().bufferLimitBytes() / BUFFER_LIMIT_TO_UNDO_LIMIT_RATIO;
    checkState(
        snapshot.getUndoBytes() <= limitBytes,
        "the values that were overwritten during the scan exceed %s bytes; raise indexing.buffer_limit_mb",
        limitBytes);
  }

  private void addNextDocuments(LeafView leaf) {
    int endDocument = Math.min(leaf.getMaxDocument(), document + DOCUMENTS_PER_STEP);
    context
        .sourceLoader()
        .findUncached(
            batch ->
                IntStream.range(document, endDocument)
                    .forEach(next -> leaf.getOpenLeaf().getContent().addSourceTo(batch, next)))
        .readRanges();
    for (; document < endDocument; document++) {
      DocumentStatus status =
          leaf.getOpenLeaf().getColumns().getStatus(document, snapshot.getVersion());
      if (status != DocumentStatus.DEAD) {
        pacer.run();
        digest.addDocument(
            leaf.getPartitionOrdinal(document),
            new DocumentState(
                leaf.getId(document),
                leaf.getVersion(document),
                leaf.getSequenceNumber(document),
                status == DocumentStatus.LIVE ? leaf.getSource(document) : null,
                /* deletedAtMillis= */ 0));
      }
    }
    if (document == leaf.getMaxDocument()) {
      leafIndex++;
      document = 0;
    }
  }
}
