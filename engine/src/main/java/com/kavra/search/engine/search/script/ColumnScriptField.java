package com.kavra.search.engine.search.script;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.script.ScriptField;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A numeric, date or boolean field. {@code column} is null if no document of the leaf has it. */
record ColumnScriptField(FieldMapping field, @Nullable NumericColumn column)
    implements ScriptField {
  @Override
  public List<Object> listValues(int document) {
    return column == null
        ? List.of()
        : Lists.transform(Longs.asList(column.getValues(document)), this::decodeValue);
  }

  @Override
  public void gatherValues(int[] documents, int count, long[] valueCounts, long[] firstValues) {
    if (column == null) {
      Arrays.fill(valueCounts, 0, count, 0);
      return;
    }
    column.gather(documents, count, firstValues);
    Arrays.fill(valueCounts, 0, count, 1);
    boolean isMultiValued = column.isMultiValued();
    for (int i = 0; i < count; i++) {
      if (firstValues[i] == NumericColumn.ABSENT) {
        valueCounts[i] = isMultiValued ? column.getValueCount(documents[i]) : 0;
        firstValues[i] = valueCounts[i] == 0 ? 0 : column.getValue(documents[i], 0);
      }
    }
    if (field.type().isDecimal()) {
      for (int i = 0; i < count; i++) {
        firstValues[i] = Double.doubleToRawLongBits(field.decodeValue(firstValues[i]));
      }
    }
  }

  private Object decodeValue(long encoded) {
    return field.getNumericHandler().toScriptValue(field, encoded);
  }
}
