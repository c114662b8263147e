package com.kavra.search.engine.storage.state;

import com.google.common.collect.ImmutableSet;
import com.kavra.search.engine.DocumentAddress;
import com.kavra.search.engine.DocumentRevision;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.FieldStatistics;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.counts.CountView;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.DocumentKey;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.ReadBatch;
import com.kavra.search.engine.leaf.ReferenceCount;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.LongWidening;
import com.kavra.search.model.mapping.Mapping;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The engine's leaves as of one undo log position. It holds a reference to each of them. */
public final class LeafSnapshot implements EngineSnapshot {
  private final List<LeafView> views;
  private final List<Leaf> leaves;
  private final Mapping mapping;
  private final EngineContext context;
  private final long version;
  private final PublishedTotals fieldTotals;
  private final CountView liveCounts;
  private final long textChangeCount;
  private final long liveDocumentCount;
  private final ReferenceCount references;

  public LeafSnapshot(
      List<LeafView> views,
      Mapping mapping,
      EngineContext context,
      PublishedTotals fieldTotals,
      long textChangeCount) {
    this.views = views;
    this.leaves = Collections.unmodifiableList(views);
    this.mapping = mapping;
    this.context = context;
    this.version = context.undoLog().getPosition();
    this.fieldTotals = fieldTotals;
    this.liveCounts =
        new CountView(
            context.liveCounts(),
            context.liveCounts().publishVersion(),
            mapping.getLevels(),
            fieldTotals.getPartitions(),
            views.isEmpty()
                ? Set.of()
                : views.getFirst().getOmittedFields().idsByFieldOrdinal().keySet());
    this.textChangeCount = textChangeCount;
    long liveCount = 0;
    for (LeafView view : views) {
      view.getOpenLeaf().retain();
      liveCount += view.getLiveDocumentCount();
    }
    this.liveDocumentCount = liveCount;
    this.references = new ReferenceCount(() -> views.forEach(view -> view.getOpenLeaf().release()));
  }

  private LeafSnapshot(LeafSnapshot snapshot, List<LeafView> views) {
    this.views = views;
    this.leaves = Collections.unmodifiableList(views);
    this.mapping = snapshot.mapping;
    this.context = snapshot.context;
    this.version = snapshot.version;
    this.fieldTotals = snapshot.fieldTotals;
    this.liveCounts = snapshot.liveCounts;
    this.textChangeCount = snapshot.textChangeCount;
    this.liveDocumentCount = snapshot.liveDocumentCount;
    this.references = snapshot.references;
  }

  public List<LeafView> getViews() {
    return views;
  }

  public Mapping getMapping() {
    return mapping;
  }

  public long getVersion() {
    return version;
  }

  public ReferenceCount getReferences() {
    return references;
  }

  @Override
  public List<Leaf> getLeaves() {
    return leaves;
  }

  @Override
  public @Nullable DocumentAddress find(String id, Predicate<PartitionId> partitions) {
    DocumentKey key = DocumentKey.of(id);
    for (int leafIndex = views.size() - 1; leafIndex >= 0; leafIndex--) {
      int document = views.get(leafIndex).findLiveDocument(key, partitions);
      if (document != LeafContent.NOT_FOUND) {
        return new DocumentAddress(leafIndex, document);
      }
    }
    return null;
  }

  @Override
  public @Nullable DocumentState getDocument(String id, Predicate<PartitionId> partitions) {
    DocumentAddress address = find(id, partitions);
    return address == null
        ? null
        : views.get(address.leafIndex()).getDocumentState(address.document());
  }

  @Override
  public CompletableFuture<Void> loadHits(List<DocumentAddress> hits, boolean includesSources) {
    return loadInBackground(batch -> hits.forEach(hit -> addReads(batch, hit, includesSources)));
  }

  @Override
  public boolean isHitCached(DocumentAddress hit, boolean includesSource) {
    return context
        .sourceLoader()
        .findUncached(batch -> addReads(batch, hit, includesSource))
        .isEmpty();
  }

  @Override
  public boolean hasSourceReadBacklog() {
    return context.sourceLoader().hasBacklog();
  }

  private void addReads(ReadBatch batch, DocumentAddress hit, boolean includesSource) {
    views.get(hit.leafIndex()).getOpenLeaf().addReads(batch, hit.document(), includesSource);
  }

  @Override
  public CompletableFuture<Void> loadDocuments(List<String> ids, IntPredicate includesSource) {
    return loadInBackground(
        batch -> {
          long[] idHashes = ids.stream().mapToLong(id -> DocumentKey.of(id).hash()).toArray();
          views.forEach(
              view -> view.getOpenLeaf().addReads(batch, idHashes, version, includesSource));
        });
  }

  private CompletableFuture<Void> loadInBackground(Consumer<ReadBatch> filler) {
    ReadBatch batch = context.sourceLoader().findUncached(filler);
    // The caller may be cancelled, and release its reference, before the reads end.
    return !batch.isEmpty() && tryRetain()
        ? context.sourceLoader().readInBackground(batch).whenComplete((_, _) -> release())
        : CompletableFuture.allOf();
  }

  @Override
  public void prefetchSources(List<DocumentAddress> hits) {
    long sum = 0;
    for (DocumentAddress hit : hits) {
      sum += views.get(hit.leafIndex()).getOpenLeaf().getContent().touchDocument(hit.document());
    }
    for (DocumentAddress hit : hits) {
      OpenLeaf leaf = views.get(hit.leafIndex()).getOpenLeaf();
      sum += leaf.getContent().touchSourceRecord(hit.document());
      sum += leaf.getColumns().touchLiteralFormats(hit.document());
    }
    for (DocumentAddress hit : hits) {
      sum +=
          views.get(hit.leafIndex()).getOpenLeaf().getColumns().touchUpdatedValues(hit.document());
    }
    Prefetch.consume(sum);
  }

  @Override
  public void recordSearch() {
    context.searchCounter().increment();
  }

  @Override
  public DocumentRevision.Scan startRevisionScan() {
    return new RevisionScan(this);
  }

  @Override
  public long getLiveDocumentCount() {
    return liveDocumentCount;
  }

  @Override
  public long getTextChangeCount() {
    return textChangeCount;
  }

  @Override
  public FieldStatistics getFieldStatistics(String fieldName) {
    FieldMapping field = mapping.findField(fieldName);
    return field == null
        ? new FieldStatistics(0, 0)
        : fieldTotals.getShardTotals().get(field.ordinal());
  }

  @Override
  public FieldStatistics findFieldStatistics(String fieldName, Predicate<PartitionId> partitions) {
    FieldMapping field = mapping.findField(fieldName);
    return field == null
        ? new FieldStatistics(0, 0)
        : fieldTotals.sumPartitions(field.ordinal(), partitions);
  }

  @Override
  public CountView findLiveCounts() {
    return liveCounts;
  }

  @Override
  public long getUndoBytes() {
    return context.undoLog().getBytesSince(version);
  }

  @Override
  public List<RemovedLeaf> listRemovedLeaves() {
    return views.stream().flatMap(view -> view.getOpenLeaf().streamRemovals()).toList();
  }

  @Override
  public long getFrozenChunkBytes() {
    return views.stream()
        .filter(view -> view.getOpenLeaf().isBuffered() && !view.isGrowing())
        .mapToLong(view -> view.getOpenLeaf().getContent().getMemoryBytes())
        .sum();
  }

  @Override
  public long getFlushedChunkLimitBytes() {
    return Math.max(getRetentionLimitBytes(), context.memory().getFlushedChunkLimitBytes());
  }

  /** Undo logs count as backlog, and chunks are frozen earlier from a quarter of its limit on. */
  @Override
  public long getRetentionLimitBytes() {
    return context.memory().getBufferLimitBytes() / 5;
  }

  @Override
  public long readFreeDiskBytes() {
    return context.workingDirectory().readFreeBytes();
  }

  @Override
  public boolean isEngineClosed() {
    return context.closed().get();
  }

  @Override
  public Set<String> getIncompleteDocumentIds() {
    return views.isEmpty()
        ? Set.of()
        : ImmutableSet.copyOf(views.getFirst().getOmittedFields().idsByFieldOrdinal().values());
  }

  @Override
  public EngineSnapshot ignoreOmittedFields() {
    return new LeafSnapshot(this, views.stream().map(LeafView::ignoreOmittedFields).toList());
  }

  @Override
  public EngineSnapshot withColumnsOf(Mapping previousMapping) {
    List<Integer> ordinals = new ArrayList<>(LongWidening.listWidenedOrdinals(mapping));
    ordinals.removeAll(LongWidening.listWidenedOrdinals(previousMapping));
    return new LeafSnapshot(
        this, views.stream().map(view -> view.narrowColumns(ordinals)).toList());
  }

  @Override
  public boolean tryRetain() {
    return references.tryRetain();
  }

  @Override
  public void release() {
    references.release();
  }
}
