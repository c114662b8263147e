package com.kavra.search.engine.storage;

import com.kavra.search.engine.IdCursor;
import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.storage.state.LeafSnapshot;
import com.kavra.search.engine.storage.state.LeafView;
import com.kavra.search.model.PartitionId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Reads the ids of a partition from a snapshot, whose reference it owns. */
final class LeafIdCursor implements IdCursor {
  private final LeafSnapshot snapshot;
  private final PartitionId partition;
  private final Predicate<DocumentStatus> isListed;
  private int leafIndex;
  private int document;

  LeafIdCursor(LeafSnapshot snapshot, PartitionId partition, Predicate<DocumentStatus> isListed) {
    this.isListed = isListed;
    this.snapshot = snapshot;
    this.partition = partition;
  }

  @Override
  public List<String> readIds(int maxCount) {
    List<String> ids = new ArrayList<>();
    int partitionOrdinal = partition.toOrdinal();
    while (ids.size() < maxCount && leafIndex < snapshot.getViews().size()) {
      LeafView leaf = snapshot.getViews().get(leafIndex);
      if (document == leaf.getMaxDocument()
          || (document == 0 && !leaf.getPartitions().contains(partition))) {
        leafIndex++;
        document = 0;
        continue;
      }
      if (leaf.getPartitionOrdinal(document) == partitionOrdinal
          && isListed.test(
              leaf.getOpenLeaf().getColumns().getStatus(document, snapshot.getVersion()))) {
        ids.add(leaf.getId(document));
      }
      document++;
    }
    return ids;
  }

  @Override
  public void close() {
    snapshot.release();
  }
}
