package com.kavra.search.cluster.search.get;

import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Finds the live documents with given ids in one view. */
final class LookupTask implements ResumableTask<List<DocumentState>> {

  private final ShardView view;
  private final Iterator<String> remainingIds;
  private final List<DocumentState> documents = new ArrayList<>();

  LookupTask(ShardView view, List<String> ids) {
    this.view = view;
    remainingIds = ids.iterator();
  }

  @Override
  public boolean run(TimeSlice slice) {
    while (remainingIds.hasNext()) {
      lookUpDocument(remainingIds.next());
      if (slice.isExpired()) {
        break;
      }
    }
    return !remainingIds.hasNext();
  }

  @Override
  public List<DocumentState> getResult() {
    return documents;
  }

  private void lookUpDocument(String id) {
    DocumentState document = view.snapshot().engine().getDocument(id, view.getPartitionFilter());
    byte[] source = document == null ? null : document.source();
    if (document == null || source == null) {
      return;
    }
    CurrentTask.reserveMemory(source.length);
    documents.add(document);
  }
}
