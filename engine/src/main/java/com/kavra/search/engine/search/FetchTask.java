package com.kavra.search.engine.search;

import com.kavra.search.engine.DocumentAddress;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.highlight.Highlighter;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Reads the stored data of hits, and highlights it. */
final class FetchTask implements ResumableTask<List<FetchedDocument>> {
  private static final int PREFETCH_COUNT = 32;

  private final CompiledSearch search;
  private final EngineSnapshot snapshot;
  private final List<Leaf> leaves;
  private final List<RankedHit> hits;
  private final List<FetchedDocument> documents;

  FetchTask(CompiledSearch search, EngineSnapshot snapshot, List<RankedHit> hits) {
    this.search = search;
    this.snapshot = snapshot;
    this.leaves = snapshot.getLeaves();
    this.hits = hits;
    this.documents = new ArrayList<>(hits.size());
  }

  @Override
  public boolean run(TimeSlice slice) {
    int documentsPerStep = search.getRequest().highlight() == null ? 16 : 1;
    while (documents.size() < hits.size()) {
      if (documents.size() % PREFETCH_COUNT == 0 && search.getRequest().source().fetch()) {
        prefetchSources(documents.size());
      }
      FetchedDocument document = fetchDocument(hits.get(documents.size()).address());
      CurrentTask.reserveMemory(document.estimateMemoryBytes());
      CurrentTask.pollPreemption();
      documents.add(document);
      if (documents.size() % documentsPerStep == 0 && slice.isExpired()) {
        break;
      }
    }
    return documents.size() == hits.size();
  }

  @Override
  public List<FetchedDocument> getResult() {
    return documents;
  }

  private void prefetchSources(int firstIndex) {
    List<DocumentAddress> addresses = new ArrayList<>(PREFETCH_COUNT);
    for (int i = firstIndex; i < Math.min(hits.size(), firstIndex + PREFETCH_COUNT); i++) {
      long address = hits.get(i).address();
      addresses.add(
          new DocumentAddress(TopHits.getLeafIndex(address), TopHits.getDocument(address)));
    }
    snapshot.prefetchSources(addresses);
  }

  private FetchedDocument fetchDocument(long address) {
    HitContent content = search.getContent(address);
    SearchRequest request = content.options();
    Highlighter highlighter = content.highlighter();
    Leaf leaf = leaves.get(TopHits.getLeafIndex(address));
    int document = TopHits.getDocument(address);
    byte[] source =
        request.source().fetch() || highlighter != null ? leaf.getSource(document) : null;

    return new FetchedDocument(
        leaf.getId(document),
        request.version() ? leaf.getVersion(document) : 0,
        request.seqNoPrimaryTerm() ? leaf.getSequenceNumber(document) : 0,
        source != null && request.source().fetch()
            ? request.source().apply(source, CurrentTask::pollPreemption)
            : null,
        source != null && highlighter != null ? highlighter.highlight(source) : Map.of());
  }
}
