package com.kavra.search.engine.storage.state;

import static com.kavra.search.engine.column.VersionedArray.LATEST;

import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.column.MutableColumn;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.source.LiteralFormats;
import com.kavra.search.engine.source.SourceRecords;
import com.kavra.search.engine.source.StoredSource;
import com.kavra.search.engine.vector.FieldVectors;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import org.jspecify.annotations.Nullable;

/** The live document or the tombstone of an id. The next write may make it dead. */
public record CurrentDocument(OpenLeaf leaf, int document) {
  public boolean isLive() {
    return leaf.getColumns().getStatus(document, LATEST) == DocumentStatus.LIVE;
  }

  public boolean isDead() {
    return leaf.getColumns().getStatus(document, LATEST) == DocumentStatus.DEAD;
  }

  public long getVersion() {
    return leaf.getColumns().getDocumentVersion(document, LATEST);
  }

  public long getSequenceNumber() {
    return leaf.getColumns().getSequenceNumber(document, LATEST);
  }

  public int getPartitionOrdinal() {
    return leaf.getContent().getPartitionOrdinal(document);
  }

  /** Returns whether the leaf's postings or columns have {@code field} for this document. */
  public boolean hasField(FieldMapping field) {
    if (field.hasColumn()) {
      MutableColumn column = leaf.getColumns().getColumn(field.ordinal());
      return column != null && column.openReader(LATEST, document + 1).hasValue(document);
    }
    if (field.hasVectors()) {
      FieldVectors vectors = leaf.getContent().getVectors().get(field.ordinal());
      return vectors != null && vectors.hasRow(document);
    }
    FieldLengths lengths = leaf.getContent().getFieldLengths(field.ordinal());
    return lengths != null && lengths.get(document) != FieldLengths.MISSING;
  }

  /**
   * Returns the JSON text of {@code field} if it was updated in place, without reading the source.
   */
  public @Nullable String findUpdatedLiteral(FieldMapping field) {
    MutableColumn column = leaf.getColumns().getColumn(field.ordinal());
    int format =
        column == null ? MutableColumn.UNCHANGED : column.getLiteralFormat(document, LATEST);
    return column == null || !LiteralFormats.isRendered(field, format)
        ? null
        : LiteralFormats.render(field, column.getFlatValue(document, LATEST), format);
  }

  public int getSourceRecordLength() {
    return leaf.getContent().getSourceRecordLength(document);
  }

  public byte[] readSource(Mapping mapping) {
    return readSource(mapping, LATEST);
  }

  /** Returns the JSON as of undo log position {@code version}. Thread-safe. */
  public byte[] readSource(Mapping mapping, long version) {
    return openSource(mapping, version).getJson();
  }

  /** Like {@link #readSource(Mapping, long)}, but the array of any vector may be empty. */
  public byte[] readSourceWithoutVectors(Mapping mapping, long version) {
    // Edits refer to offsets in the whole source.
    return leaf.getColumns().findSourceEdits(document, version) == null
        ? SourceRecords.decode(
            leaf.getContent().readSourceHead(document),
            mapping,
            leaf.getColumns(),
            document,
            version)
        : readSource(mapping, version);
  }

  /** Like {@link #readSource(Mapping, long)}, for a caller that may edit the source. */
  public StoredSource openSource(Mapping mapping, long version) {
    return SourceRecords.open(
        leaf.getContent().readSourceRecord(document),
        mapping,
        leaf.getColumns(),
        document,
        version);
  }
}
