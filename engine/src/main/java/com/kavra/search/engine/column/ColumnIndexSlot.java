package com.kavra.search.engine.column;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds one kind of {@link ColumnIndex} of a column. The first search that asks for it starts the
 * build. A stale index serves until searches have built its replacement; if they do not, the writer
 * discards both. Thread-safe.
 */
final class ColumnIndexSlot<T extends ColumnIndex> {
  private record State<T>(@Nullable T current, @Nullable T next) {}

  private final IntFunction<T> factory;
  private final AtomicReference<State<T>> state = new AtomicReference<>(new State<>(null, null));

  /** Creates a slot whose {@code factory} creates an unbuilt index, given the document count. */
  ColumnIndexSlot(IntFunction<T> factory) {
    this.factory = factory;
  }

  /**
   * Returns an index for a snapshot of {@code version}, or null if there is none yet.
   *
   * @param buildBudget how many documents the call may visit in order to build one
   */
  @Nullable T findIndex(long version, int documentCount, int buildBudget) {
    State<T> observed = requireNonNull(state.get());
    T current = observed.current;
    T next = observed.next;
    if (next != null) {
      next.continueBuild(buildBudget);
      if (next.isUsable(version)) {
        state.compareAndSet(observed, new State<>(next, null));
        return next;
      }
    } else if (current == null || current.isStale()) {
      state.compareAndSet(observed, new State<>(current, factory.apply(documentCount)));
    }
    return current != null && current.isUsable(version) ? current : null;
  }

  /** Like {@link #findIndex}, but it neither starts nor continues a build. */
  @Nullable T findBuiltIndex(long version) {
    T current = requireNonNull(state.get()).current;
    return current != null && current.isUsable(version) ? current : null;
  }

  /** Returns whether searches have asked for the index. */
  boolean isInUse() {
    State<T> observed = requireNonNull(state.get());
    return observed.current != null || observed.next != null;
  }

  /** Builds the index at once, for a column that no snapshot reads yet. */
  void buildIndex(int documentCount) {
    T index = factory.apply(documentCount);
    while (!index.isBuilt()) {
      index.continueBuild(documentCount);
    }
    state.set(new State<>(index, null));
  }

  /** Records an update whose value is stored, with a full fence after it. Writer thread only. */
  void recordUpdate(int document, long value) {
    State<T> observed = requireNonNull(state.get());
    if ((observed.current != null && !observed.current.recordUpdate(document, value))
        || (observed.next != null && !observed.next.recordUpdate(document, value))) {
      discardIndex();
    }
  }

  /** Frees the index, which a later search builds again. Writer thread only. */
  void discardIndex() {
    state.set(new State<>(null, null));
  }

  long getMemoryBytes() {
    State<T> observed = requireNonNull(state.get());
    return (observed.current == null ? 0 : observed.current.getMemoryBytes())
        + (observed.next == null ? 0 : observed.next.getMemoryBytes());
  }
}
