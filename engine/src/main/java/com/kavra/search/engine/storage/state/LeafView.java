package com.kavra.search.engine.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.engine.CacheScope;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.IdHashIndex;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.TermIds;
import com.kavra.search.engine.buffer.BufferField;
import com.kavra.search.engine.column.DocumentBits;
import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.column.ElementStarts;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.column.MutableColumn;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.StoredColumnsFile;
import com.kavra.search.engine.column.UpdatedKeywords;
import com.kavra.search.engine.element.ElementTermsFile;
import com.kavra.search.engine.forward.StoredRows;
import com.kavra.search.engine.leaf.DocumentKey;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.ordinals.StoredOrdinals;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.cooccurrence.FieldCooccurrences;
import com.kavra.search.engine.segment.Segment;
import com.kavra.search.engine.source.SourceRecords;
import com.kavra.search.engine.vector.FieldVectors;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.NestedLevels;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * An {@link OpenLeaf} as of one undo log position. Created on the writer thread, or by the task
 * that builds the leaf. Immutable.
 */
public final class LeafView implements Leaf {
  private final OpenLeaf leaf;
  private final LeafContent content;
  private final LeafColumns columns;
  private final Mapping mapping;
  private final OmittedFields omittedFields;
  private final List<Integer> narrowedOrdinals;
  private final SourceLoader sourceLoader;
  private final long version;
  private final boolean isGrowing;
  private final boolean hasUpdatedKeywords;
  private final CacheScope cacheScope;
  private final int documentCount;
  private final int liveCount;
  private final Set<PartitionId> partitions;

  public LeafView(
      OpenLeaf leaf,
      Mapping mapping,
      OmittedFields omittedFields,
      SourceLoader sourceLoader,
      long version,
      boolean isGrowing) {
    this.leaf = leaf;
    this.content = leaf.getContent();
    this.columns = leaf.getColumns();
    this.mapping = mapping;
    this.omittedFields = omittedFields;
    this.narrowedOrdinals = List.of();
    this.sourceLoader = sourceLoader;
    this.version = version;
    this.isGrowing = isGrowing;
    this.hasUpdatedKeywords = columns.hasKeywords();
    this.cacheScope = leaf.getCacheScope(isGrowing);
    this.documentCount = content.getDocumentCount();
    this.liveCount = columns.getLiveCount();
    this.partitions = leaf.getPartitions();
  }

  private LeafView(LeafView view, OmittedFields omittedFields, List<Integer> narrowedOrdinals) {
    this.leaf = view.leaf;
    this.content = view.content;
    this.columns = view.columns;
    this.mapping = view.mapping;
    this.omittedFields = omittedFields;
    this.narrowedOrdinals = narrowedOrdinals;
    this.sourceLoader = view.sourceLoader;
    this.version = view.version;
    this.isGrowing = view.isGrowing;
    this.hasUpdatedKeywords = view.hasUpdatedKeywords;
    this.cacheScope =
        narrowedOrdinals.isEmpty()
            ? leaf.getCacheScope(isGrowing).getSeparateScope()
            : CloseableScope.createClosed();
    this.documentCount = view.documentCount;
    this.liveCount = view.liveCount;
    this.partitions = view.partitions;
  }

  /**
   * Returns a view that reads incomplete fields. A cache hit skips {@link #checkComplete}, so it
   * has its own scope.
   */
  LeafView ignoreOmittedFields() {
    return new LeafView(this, OmittedFields.NONE, narrowedOrdinals);
  }

  /** Returns a view that reads the widened columns of {@code fieldOrdinals} as longs, uncached. */
  LeafView narrowColumns(List<Integer> fieldOrdinals) {
    return fieldOrdinals.stream().allMatch(ordinal -> columns.getColumn(ordinal) == null)
        ? this
        : new LeafView(this, omittedFields, fieldOrdinals);
  }

  OmittedFields getOmittedFields() {
    return omittedFields;
  }

  public OpenLeaf getOpenLeaf() {
    return leaf;
  }

  /** Returns the live document with {@code key} in an accepted partition, or NOT_FOUND. */
  int findLiveDocument(DocumentKey key, Predicate<PartitionId> partitionFilter) {
    return content.findDocument(
        key,
        documentCount,
        document ->
            columns.getStatus(document, version) == DocumentStatus.LIVE
                && partitionFilter.test(getPartition(document)));
  }

  DocumentState getDocumentState(int document) {
    return new DocumentState(
        getId(document), getVersion(document), getSequenceNumber(document), getSource(document), 0);
  }

  @Override
  public @Nullable FieldTerms getTerms(String fieldName) {
    FieldMapping field = findCompleteField(fieldName);
    return field == null ? null : getStoredTerms(field);
  }

  @Override
  public @Nullable FieldTerms getStoredTerms(FieldMapping field) {
    return content.getTerms(field.ordinal(), documentCount);
  }

  @Override
  public @Nullable FieldTerms getIndexedTerms(String fieldName) {
    FieldMapping field = getLevels().findField(NestedLevels.ROOT, fieldName);
    return field == null ? null : getStoredTerms(field);
  }

  @Override
  public void checkComplete(FieldMapping field) {
    omittedFields.checkComplete(field);
  }

  @Override
  public NestedLevels getLevels() {
    return mapping.getLevels();
  }

  @Override
  public @Nullable FieldLengths getFieldLengths(String fieldName) {
    FieldMapping field = getLevels().findField(NestedLevels.ROOT, fieldName);
    return field == null ? null : content.getFieldLengths(field.ordinal());
  }

  @Override
  public @Nullable FieldCooccurrences findCooccurrences(String fieldName) {
    FieldMapping field = getLevels().findField(NestedLevels.ROOT, fieldName);
    return field == null ? null : content.findCooccurrences(field.ordinal());
  }

  @Override
  public @Nullable StoredRows findForwardIndex(String fieldName) {
    FieldMapping field = getLevels().findField(NestedLevels.ROOT, fieldName);
    return field == null ? null : content.findForwardIndex(field.ordinal());
  }

  @Override
  public @Nullable UpdatedKeywords findUpdatedKeywords(String fieldName) {
    FieldMapping field = hasUpdatedKeywords ? findCompleteField(fieldName) : null;
    MutableColumn column = field == null ? null : columns.getColumn(field.ordinal());
    return column != null && column.hasKeywords()
        ? column.openKeywords(version, content.getLiveDocumentLimit(documentCount))
        : null;
  }

  @Override
  public boolean hasUpdatedKeywords() {
    return hasUpdatedKeywords;
  }

  @Override
  public @Nullable TermIds findTermIds(String fieldName) {
    FieldMapping field = findCompleteField(fieldName);
    return field != null
            && findUpdatedKeywords(fieldName) == null
            && content.getFieldLengths(field.ordinal()) instanceof BufferField buffered
        ? buffered.findTermIds()
        : null;
  }

  @Override
  public @Nullable StoredOrdinals findStoredOrdinals(String fieldName) {
    FieldMapping field = findCompleteField(fieldName);
    return field == null ? null : content.findStoredOrdinals(field.ordinal());
  }

  @Override
  public CacheScope getCacheScope() {
    return cacheScope;
  }

  @Override
  public boolean isGrowing() {
    return isGrowing;
  }

  @Override
  public int getMaxDocument() {
    return documentCount;
  }

  @Override
  public int getLiveDocumentCount() {
    return liveCount;
  }

  @Override
  public DocumentBits getLiveDocuments() {
    return columns.getLiveDocuments().openReader(version, documentCount);
  }

  @Override
  public @Nullable NumericColumn getColumn(String fieldName) {
    FieldMapping field = findCompleteField(fieldName);
    return field == null ? null : getStoredColumn(field);
  }

  @Override
  public @Nullable NumericColumn getStoredColumn(FieldMapping field) {
    MutableColumn column = columns.getColumn(field.ordinal());
    if (column == null || column.hasKeywords()) {
      return null;
    }
    NumericColumn reader = column.openReader(version, content.getLiveDocumentLimit(documentCount));
    return !narrowedOrdinals.isEmpty() && narrowedOrdinals.contains(field.ordinal())
        ? reader.narrowValues(getLevels().isInNestedLevel(field))
        : reader;
  }

  @Override
  public @Nullable StoredOrdinals findElementOrdinals(FieldMapping field) {
    return content.findStoredOrdinals(field.ordinal());
  }

  @Override
  public @Nullable ElementStarts findElementStarts(FieldMapping countField) {
    StoredColumnsFile file = content instanceof Segment segment ? segment.findColumnsFile() : null;
    return file == null ? null : file.findLevel(countField.ordinal());
  }

  @Override
  public @Nullable TermPostings findElementPostings(FieldMapping field, String term) {
    ElementTermsFile file =
        content instanceof Segment segment ? segment.findElementTermsFile() : null;
    return file == null ? null : file.findPostings(field.ordinal(), new BytesRef(term));
  }

  @Override
  public @Nullable FieldVectors findVectors(FieldMapping field) {
    checkComplete(field);
    return content.getVectors().get(field.ordinal());
  }

  @Override
  public long getTieKey(int document) {
    return content.getIdHash(document);
  }

  @Override
  public long touchTieKey(int document) {
    return content.touchIdHash(document);
  }

  @Override
  public @Nullable IdHashIndex findIdHashIndex() {
    return content instanceof IdHashIndex index ? index : null;
  }

  @Override
  public int getPartitionOrdinal(int document) {
    return content.getPartitionOrdinal(document);
  }

  @Override
  public Set<PartitionId> getPartitions() {
    return partitions;
  }

  @Override
  public void loadIds(int[] documents, int count) {
    sourceLoader
        .findUncached(
            batch ->
                Arrays.stream(documents, 0, count)
                    .forEach(document -> content.addIdTo(batch, document)))
        .readRanges();
  }

  @Override
  public String getId(int document) {
    return new String(content.getId(document), UTF_8);
  }

  @Override
  public long getVersion(int document) {
    return columns.getDocumentVersion(document, version);
  }

  @Override
  public long getSequenceNumber(int document) {
    return columns.getSequenceNumber(document, version);
  }

  @Override
  public byte[] getSource(int document) {
    return SourceRecords.decode(
        content.readSourceRecord(document), mapping, columns, document, version);
  }

  @Override
  public byte[] getSourceWithoutVectors(int document) {
    return new CurrentDocument(leaf, document).readSourceWithoutVectors(mapping, version);
  }

  private @Nullable FieldMapping findCompleteField(String fieldName) {
    FieldMapping field = getLevels().findField(NestedLevels.ROOT, fieldName);
    if (field != null) {
      checkComplete(field);
    }
    return field;
  }
}
