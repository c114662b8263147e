package com.kavra.search.engine.storage.state;

import com.kavra.search.engine.DocumentRevision;
import com.kavra.search.engine.column.DocumentStatus;

/** Reads the status and {@code _seq_no} of each document number of a snapshot. */
final class RevisionScan implements DocumentRevision.Scan {
  private static final int DOCUMENTS_PER_STEP = 2048;

  private final LeafSnapshot snapshot;
  private int leafIndex;
  private int document;

  RevisionScan(LeafSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  @Override
  public boolean advanceScan(DocumentRevision.Collector collector) {
    if (leafIndex == snapshot.getViews().size()) {
      return false;
    }
    LeafView leaf = snapshot.getViews().get(leafIndex);
    int endDocument = Math.min(leaf.getMaxDocument(), document + DOCUMENTS_PER_STEP);
    for (; document < endDocument; document++) {
      DocumentStatus status =
          leaf.getOpenLeaf().getColumns().getStatus(document, snapshot.getVersion());
      if (status != DocumentStatus.DEAD
          && collector.selectRevision(
              leaf.getPartitionOrdinal(document), leaf.getSequenceNumber(document))) {
        collector.collectRevision(
            new DocumentRevision(
                leaf.getPartition(document),
                leaf.getId(document),
                leaf.getVersion(document),
                leaf.getSequenceNumber(document),
                status == DocumentStatus.TOMBSTONE));
      }
    }
    if (document == leaf.getMaxDocument()) {
      leafIndex++;
      document = 0;
    }
    return true;
  }
}
