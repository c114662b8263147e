package com.kavra.search.engine.storage.state;

import com.google.common.collect.ImmutableSet;
import com.kavra.search.engine.DocumentAddress;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.FieldStatistics;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.column.UndoLog;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.DocumentKey;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.ReferenceCount;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The engine's leaves as of one undo log position. It holds a reference to each of them. */
public final class LeafSnapshot implements EngineSnapshot {
  private final List<LeafView> views;
  private final List<Leaf> leaves;
  private final Mapping mapping;
  private final UndoLog undoLog;
  private final LongAdder searchCounter;
  private final long version;
  private final FieldTotals fieldTotals;
  private final long textChangeCount;
  private final long liveDocumentCount;
  private final ReferenceCount references;

  public LeafSnapshot(
      List<LeafView> views,
      Mapping mapping,
      UndoLog undoLog,
      LongAdder searchCounter,
      FieldTotals fieldTotals,
      long textChangeCount) {
    this.views = views;
    this.leaves = Collections.unmodifiableList(views);
    this.mapping = mapping;
    this.undoLog = undoLog;
    this.searchCounter = searchCounter;
    this.version = undoLog.getPosition();
    this.fieldTotals = fieldTotals;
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
    this.undoLog = snapshot.undoLog;
    this.searchCounter = snapshot.searchCounter;
    this.version = snapshot.version;
    this.fieldTotals = snapshot.fieldTotals;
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
    searchCounter.increment();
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
    return field == null ? new FieldStatistics(0, 0) : fieldTotals.get(field.ordinal());
  }

  @Override
  public long getUndoBytes() {
    return undoLog.getBytesSince(version);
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
  public boolean tryRetain() {
    return references.tryRetain();
  }

  @Override
  public void release() {
    references.release();
  }
}
