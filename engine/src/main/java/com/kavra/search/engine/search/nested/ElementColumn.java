package com.kavra.search.engine.search.nested;

import com.kavra.search.engine.column.ElementValues;
import com.kavra.search.engine.column.MutableColumn;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.UndoLog;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.scheduler.CurrentTask;

/**
 * The {@link ElementValues} of one field in one leaf, as a column by element. It has the values
 * from before any update in place, and each reader adds the updates of its snapshot. Thread-safe.
 */
final class ElementColumn extends ElementData {
  /**
   * A wide entry, its share of the bounds and of a range index, and the narrow entry that it
   * replaces.
   */
  private static final int ELEMENT_BYTES = 15;

  /** One of several values of an element, in arrays that grow by half. */
  private static final int OVERFLOW_VALUE_BYTES = 30;

  /** No value is ever overwritten, so the undo log stays at its first position. */
  private static final long VERSION = new UndoLog().getPosition();

  private final MutableColumn column;

  private ElementColumn(int elementCount) {
    CurrentTask.reserveMemory((long) elementCount * ELEMENT_BYTES);
    column = MutableColumn.createDense(new UndoLog(), elementCount);
  }

  /** Returns a reader of {@code field}, whose column by document is {@code stored}. */
  static NumericColumn loadColumn(
      LeafContext context,
      String level,
      FieldMapping field,
      NumericColumn stored,
      ElementJoin join) {
    int elementCount = join.getElementCount();
    NumericColumn column = stored.findStoredElements();
    if (column == null) {
      NumericColumn original = stored.excludeUpdates();
      column =
          loadData(
                  context,
                  level,
                  ElementColumn.class,
                  field,
                  () -> new ElementColumn(elementCount),
                  join.getParentCount(),
                  (data, document) ->
                      data.appendDocument(original.getValues(document), join.getStart(document)))
              .column
              .openReader(VERSION, elementCount);
    }
    return column.includeUpdates(
        stored, element -> element < elementCount ? join.getParent(element) : -1, join::getStart);
  }

  @Override
  public synchronized long getMemoryBytes() {
    return column.getMemoryBytes();
  }

  private void appendDocument(long[] words, int firstElement) {
    // Before any change, since a reservation may throw.
    ElementValues.visitElements(
        words.clone(),
        (_, _, valueCount) -> {
          if (valueCount > 1) {
            CurrentTask.reserveMemory((long) valueCount * OVERFLOW_VALUE_BYTES);
          }
        });
    ElementValues.visitElements(
        words,
        (element, values, valueCount) -> {
          if (valueCount == 1) {
            column.addFlatValue(firstElement + element, values[0]);
          } else {
            column.addOverflowValues(firstElement + element, values, valueCount);
          }
        });
  }
}
