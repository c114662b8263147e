package com.kavra.search.engine;

import java.util.List;

/** Lists the ids of one partition's documents and tombstones. Confined to the writer thread. */
public interface IdCursor extends AutoCloseable {
  /** Returns at most {@code maxCount} further ids, and none only at the end. */
  List<String> readIds(int maxCount);

  @Override
  void close();
}
