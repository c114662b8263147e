package com.kavra.search.engine.storage;

import static com.kavra.search.engine.column.VersionedArray.LATEST;

import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.source.SourceRecords;
import com.kavra.search.model.mapping.Mapping;

/** The live document or the tombstone of an id. The next write may make it dead. */
record CurrentDocument(OpenLeaf leaf, int document) {
  boolean isLive() {
    return leaf.getColumns().getStatus(document, LATEST) == DocumentStatus.LIVE;
  }

  boolean isDead() {
    return leaf.getColumns().getStatus(document, LATEST) == DocumentStatus.DEAD;
  }

  long getVersion() {
    return leaf.getColumns().getDocumentVersion(document, LATEST);
  }

  long getSequenceNumber() {
    return leaf.getColumns().getSequenceNumber(document, LATEST);
  }

  int getPartitionOrdinal() {
    return leaf.getContent().getPartitionOrdinal(document);
  }

  byte[] readSource(Mapping mapping) {
    return readSource(mapping, LATEST);
  }

  /** Returns the JSON as of undo log position {@code version}. Thread-safe. */
  byte[] readSource(Mapping mapping, long version) {
    return SourceRecords.decode(
        leaf.getContent().readSourceRecord(document),
        mapping,
        leaf.getColumns(),
        document,
        version);
  }
}
