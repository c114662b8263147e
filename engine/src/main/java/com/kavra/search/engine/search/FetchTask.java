package com.kavra.search.engine.search;

import com.kavra.search.engine.DocumentAddress;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.cache.CacheSession;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.fields.FieldRenderer;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.engine.search.nested.ElementLeaf;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the stored data of hits, and highlights it. It is suspended while the disk reads any. */
final class FetchTask implements ResumableTask<List<FetchedDocument>> {
  private static final int PREFETCH_COUNT = 32;
  private static final int FIELD_BATCH_SIZE = 128;

  private final CompiledSearch search;
  private final SearchCache cache;
  private final EngineSnapshot snapshot;
  private final List<Leaf> leaves;
  private final List<RankedHit> hits;
  private final List<FetchedDocument> documents;

  /** By leaf index, the contexts in which nested elements or fields were read. */
  private final Map<Integer, LeafContext> contexts = new HashMap<>();

  /** By the content number and leaf index of an address. */
  private final Map<Long, FieldRenderer.LeafRenderer> renderers = new HashMap<>();

  /** The reads for the next {@link #PREFETCH_COUNT} hits, while the task is suspended for them. */
  private @Nullable CompletableFuture<Void> pendingLoad;

  FetchTask(
      CompiledSearch search, SearchCache cache, EngineSnapshot snapshot, List<RankedHit> hits) {
    this.cache = cache;
    this.search = search;
    this.snapshot = snapshot;
    this.leaves = snapshot.getLeaves();
    this.hits = hits;
    this.documents = new ArrayList<>(hits.size());
  }

  static boolean isHitCached(CompiledSearch search, EngineSnapshot snapshot, long address) {
    HitContent content = search.getContent(address);
    return !content.level().isEmpty()
        || snapshot.isHitCached(toDocumentAddress(address), content.readsSource());
  }

  @Override
  public boolean run(TimeSlice slice) {
    int documentsPerStep = search.getRequest().highlight() == null ? 16 : 1;
    while (documents.size() < hits.size()) {
      if (documents.size() % PREFETCH_COUNT == 0 && !tryLoadHits(slice)) {
        return false;
      }
      if (documents.size() % FIELD_BATCH_SIZE == 0
          && search.getContent(hits.get(documents.size()).address()).fields() != null) {
        loadFields(
            hits.subList(
                documents.size(), Math.min(hits.size(), documents.size() + FIELD_BATCH_SIZE)));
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

  /** Loads the next hits into memory and the cache. Returns false if it suspends the task. */
  private boolean tryLoadHits(TimeSlice slice) {
    List<DocumentAddress> addresses = listAddresses(documents.size());
    HitContent content = search.getContent(hits.get(documents.size()).address());
    // A nested hit or an inner hit is located in its document's source.
    boolean readsSources =
        content.readsSource()
            || !content.level().isEmpty()
            || (content.fields() != null && content.fields().readsSource())
            || search.hasHitDetails();
    CompletableFuture<Void> load =
        pendingLoad != null ? pendingLoad : snapshot.loadHits(addresses, readsSources);
    pendingLoad = slice.tryAwait(load) ? null : load;
    if (pendingLoad == null && readsSources) {
      snapshot.prefetchSources(addresses);
    }
    return pendingLoad == null;
  }

  private List<DocumentAddress> listAddresses(int firstIndex) {
    List<DocumentAddress> addresses = new ArrayList<>(PREFETCH_COUNT);
    for (int i = firstIndex; i < Math.min(hits.size(), firstIndex + PREFETCH_COUNT); i++) {
      long address = hits.get(i).address();
      DocumentAddress hit = toDocumentAddress(address);
      String level = search.getContent(address).level();
      addresses.add(level.isEmpty() ? hit : findRootDocument(hit, level));
    }
    return addresses;
  }

  private DocumentAddress findRootDocument(DocumentAddress element, String level) {
    ElementJoin join =
        ElementLeaf.joinFrom(NestedLevels.ROOT, openLevel(element.leafIndex(), level));
    return new DocumentAddress(element.leafIndex(), join.getParent(element.document()));
  }

  private static DocumentAddress toDocumentAddress(long address) {
    return new DocumentAddress(TopHits.getLeafIndex(address), TopHits.getDocument(address));
  }

  private FetchedDocument fetchDocument(long address) {
    HitContent content = search.getContent(address);
    int leafIndex = TopHits.getLeafIndex(address);
    Leaf leaf =
        content.level().isEmpty() ? leaves.get(leafIndex) : openLevel(leafIndex, content.level());
    return content.fetchDocument(leaf, TopHits.getDocument(address), findRenderer(address));
  }

  private void loadFields(List<RankedHit> batch) {
    long[] addresses = batch.stream().mapToLong(RankedHit::address).sorted().toArray();
    for (int start = 0, end = 0; start < addresses.length; start = end) {
      while (end < addresses.length
          && addresses[end] >>> Integer.SIZE == addresses[start] >>> Integer.SIZE) {
        end++;
      }
      FieldRenderer.LeafRenderer renderer = findRenderer(addresses[start]);
      if (renderer != null) {
        renderer.loadBatch(
            Arrays.stream(addresses, start, end).mapToInt(TopHits::getDocument).toArray());
      }
    }
  }

  private FieldRenderer.@Nullable LeafRenderer findRenderer(long address) {
    HitContent content = search.getContent(address);
    FieldRenderer fields = content.fields();
    return fields == null
        ? null
        : renderers.computeIfAbsent(
            address >>> Integer.SIZE,
            _ -> fields.openLeaf(openContext(TopHits.getLeafIndex(address), content.level())));
  }

  private Leaf openLevel(int leafIndex, String level) {
    return openContext(leafIndex, level).getLeaf();
  }

  private LeafContext openContext(int leafIndex, String level) {
    LeafContext context =
        contexts.computeIfAbsent(
            leafIndex, _ -> new CacheSession(cache, snapshot).openLeaf(leafIndex));
    context.resumeLoading(TimeSlice.PREEMPTIBLE, Scratch.acquireForThread());
    return ElementLeaf.openLevel(context, level);
  }
}
