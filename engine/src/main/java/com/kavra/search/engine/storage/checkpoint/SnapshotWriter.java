package com.kavra.search.engine.storage.checkpoint;

import com.kavra.search.engine.storage.state.LeafSnapshot;
import java.io.IOException;

/**
 * Stores a snapshot in two phases, because an open snapshot makes the engine keep every value that
 * is overwritten. Used once, on a background thread.
 */
public interface SnapshotWriter {
  /** Writes what later writes may change, while {@code snapshot} is open. */
  void writeColumns(LeafSnapshot snapshot) throws IOException;

  /** Writes the rest durably. {@code snapshot} is released, but its leaves are retained. */
  void writeContent(LeafSnapshot snapshot) throws IOException;

  /** Runs both phases. Takes over the caller's reference to {@code snapshot}. */
  default void writeSnapshot(LeafSnapshot snapshot) throws IOException {
    snapshot.getViews().forEach(view -> view.getOpenLeaf().retain());
    try {
      try {
        writeColumns(snapshot);
      } finally {
        snapshot.release();
      }
      writeContent(snapshot);
    } finally {
      snapshot.getViews().forEach(view -> view.getOpenLeaf().release());
    }
  }
}
