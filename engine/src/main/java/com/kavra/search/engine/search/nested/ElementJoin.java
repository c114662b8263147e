package com.kavra.search.engine.search.nested;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.ElementStarts;
import com.kavra.search.scheduler.CurrentTask;

/**
 * Relates the elements of a level in one leaf to their <em>parents</em> in any enclosing level. The
 * elements of a parent have consecutive numbers. Immutable.
 */
public sealed interface ElementJoin {
  /** Returns the join of a leaf without documents. */
  static ElementJoin createEmpty() {
    return new Uniform(0, 0);
  }

  /**
   * Receives elements, and for each the index of its parent in a batch. It may overwrite both
   * arrays.
   */
  interface ElementConsumer {
    void accept(int[] elements, int[] batchIndexes, int count);
  }

  int getParentCount();

  /** Returns the first element of {@code parent}, which may be {@link #getParentCount}. */
  int getStart(int parent);

  int getParent(int element);

  default int getElementCount() {
    return getStart(getParentCount());
  }

  /** Sets {@code parents[i]} to the parent of {@code elements[i]}. The arrays may be one. */
  default void gatherParents(int[] elements, int count, int[] parents) {
    for (int i = 0; i < count; i++) {
      parents[i] = getParent(elements[i]);
    }
  }

  /** Passes the elements of a batch of parents to {@code consumer}, in order. */
  default void visitElements(int[] parents, int count, Scratch scratch, ElementConsumer consumer) {
    int[] elements = scratch.borrowInts();
    int[] batchIndexes = scratch.borrowInts();
    int size = 0;
    for (int i = 0; i < count; i++) {
      for (int element = getStart(parents[i]), end = getStart(parents[i] + 1);
          element < end;
          element++) {
        elements[size] = element;
        batchIndexes[size] = i;
        if (++size == Scratch.BATCH_SIZE) {
          consumer.accept(elements, batchIndexes, size);
          CurrentTask.pollPreemption();
          size = 0;
        }
      }
    }
    if (size > 0) {
      consumer.accept(elements, batchIndexes, size);
    }
    scratch.release(batchIndexes);
    scratch.release(elements);
  }

  /** From the innermost enclosing level. The arrays may have the entries of later snapshots too. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Direct(int[] starts, int[] parents, int getParentCount) implements ElementJoin {
    @Override
    public int getStart(int parent) {
      return starts[parent];
    }

    @Override
    public int getParent(int element) {
      return parents[element];
    }
  }

  /** From the documents of a segment whose files number the elements. */
  record Stored(ElementStarts starts) implements ElementJoin {
    @Override
    public int getParentCount() {
      return starts.getDocumentCount();
    }

    @Override
    public int getStart(int parent) {
      return starts.getStart(parent);
    }

    @Override
    public int getParent(int element) {
      return starts.getDocument(element);
    }
  }

  /** Through an intermediate level, whose elements are the parents of {@code inner}. */
  record Composed(ElementJoin outer, ElementJoin inner) implements ElementJoin {
    @Override
    public int getParentCount() {
      return outer.getParentCount();
    }

    @Override
    public int getStart(int parent) {
      return inner.getStart(outer.getStart(parent));
    }

    @Override
    public int getParent(int element) {
      return outer.getParent(inner.getParent(element));
    }
  }

  /**
   * Gives every parent {@code elementsPerParent} elements: none, or 1 to join a level to itself.
   */
  record Uniform(int getParentCount, int elementsPerParent) implements ElementJoin {
    @Override
    public int getStart(int parent) {
      return parent * elementsPerParent;
    }

    @Override
    public int getParent(int element) {
      return element;
    }
  }
}
