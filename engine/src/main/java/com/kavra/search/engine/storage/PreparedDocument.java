package com.kavra.search.engine.storage;

import com.kavra.search.engine.buffer.DocumentTokens;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.column.MutableColumn;
import com.kavra.search.model.document.FieldValue;
import java.util.List;

/**
 * A valid document in the form that a buffer chunk stores. Adding it cannot fail, so a document is
 * never half added.
 *
 * @param columnValues the values of each numeric, date or boolean field that the document has
 */
record PreparedDocument(
    byte[] sourceRecord, List<List<FieldValue>> columnValues, DocumentTokens tokens) {

  /** A value is flat, and so updatable in place, only if a patch would replace exactly it. */
  static boolean isFlat(List<FieldValue> fieldValues) {
    return fieldValues.size() == 1 && fieldValues.getFirst().hasPlainPath();
  }

  void addColumnValues(LeafColumns columns, int document) {
    for (List<FieldValue> values : columnValues) {
      MutableColumn column = columns.getOrCreateColumn(values.getFirst().field().ordinal());
      if (isFlat(values)) {
        column.addFlatValue(document, values.getFirst().number());
      } else {
        long[] numbers = values.stream().mapToLong(FieldValue::number).toArray();
        column.addOverflowValues(document, numbers, numbers.length);
      }
    }
  }
}
