package com.kavra.search.engine.segment;

import com.kavra.search.engine.column.StoredColumnsFile;
import com.kavra.search.engine.leaf.ReferenceCount;
import com.kavra.search.engine.leaf.WorkingDirectory;
import java.io.IOException;
import java.lang.foreign.Arena;

/**
 * One mapping of a {@link StoredColumnsFile}. A segment of hard links takes over the columns of its
 * predecessor, which refer to the mapping, so it lasts until each such segment is deleted.
 */
record SharedColumnsFile(StoredColumnsFile file, ReferenceCount references) {
  /** Maps {@code fileName}, with one reference. */
  @SuppressWarnings("MustBeClosedChecker") // The reference count owns the arena.
  static SharedColumnsFile open(WorkingDirectory directory, String fileName) throws IOException {
    Arena arena = Arena.ofShared();
    try {
      return new SharedColumnsFile(
          StoredColumnsFile.open(
              directory.getDirectory(), fileName, arena, directory.getDamageRecorder()),
          new ReferenceCount(arena::close));
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
  }
}
