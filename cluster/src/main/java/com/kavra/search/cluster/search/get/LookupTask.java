package com.kavra.search.cluster.search.get;

import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.io.ArraySizes;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the live documents with given ids in one view. */
final class LookupTask implements ResumableTask<List<DocumentState>> {

  /** The ids whose sources the disk reads together. */
  private static final int BATCH_SIZE = 64;

  private final ShardView view;
  private final List<String> ids;
  private final List<DocumentState> documents = new ArrayList<>();

  private int nextIndex;

  /** The reads for the next batch, while the task is suspended for them. */
  private @Nullable CompletableFuture<Void> pendingLoad;

  LookupTask(ShardView view, List<String> ids) {
    this.view = view;
    this.ids = ids;
  }

  @Override
  public boolean run(TimeSlice slice) {
    while (nextIndex < ids.size()) {
      if (nextIndex % BATCH_SIZE == 0 && !tryLoadBatch(slice)) {
        return false;
      }
      lookUpDocument(ids.get(nextIndex++));
      if (slice.isExpired()) {
        break;
      }
    }
    return nextIndex == ids.size();
  }

  @Override
  public List<DocumentState> getResult() {
    return documents;
  }

  private boolean tryLoadBatch(TimeSlice slice) {
    List<String> batch = ids.subList(nextIndex, Math.min(ids.size(), nextIndex + BATCH_SIZE));
    CompletableFuture<Void> load =
        pendingLoad != null
            ? pendingLoad
            : view.snapshot().engine().loadDocuments(batch, _ -> true);
    pendingLoad = slice.tryAwait(load) ? null : load;
    return pendingLoad == null;
  }

  private void lookUpDocument(String id) {
    DocumentState document = view.snapshot().engine().getDocument(id, view.getPartitionFilter());
    byte[] source = document == null ? null : document.source();
    if (document == null || source == null) {
      return;
    }
    CurrentTask.reserveMemory(ArraySizes.estimateHeapBytes(source.length));
    documents.add(document);
  }
}
